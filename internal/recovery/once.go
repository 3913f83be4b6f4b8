package recovery

import (
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Lost disks can leave gaps in a log of the clients' once, as an export can, and a recovery bridges them in the same
// slots as an import does (admin/oncegaps.go). The plan cannot know which of those slots some disk still holds. So a
// bridge is not a decision, but a vote whose ballot is below every real one. When the survivors are merged, any real
// vote or decision replaces the bridge. Otherwise the first read finds the vote, and completes it.

// bridgeGaps adds the end of each log to the plan, and sees that each bridge has a survivor to hold it.
func (p *Plan) bridgeGaps(layout *topology.Map, surveys []*Survey) {
	logs := admin.LongLogs{}
	for _, s := range surveys {
		for slot, record := range s.LogEnds {
			logs.NoteEnd(slot, record.Merge(p.Kept[slot]), s.LogSizes[slot])
		}
	}
	p.LogEnds, p.LogSizes = logs.Ends()
	for slot := range logs.Bridges() {
		group := layout.Locate(slot).Group
		if !slices.ContainsFunc(p.Disks, func(d Disk) bool { return slices.Contains(d.Groups, group) }) {
			p.Disks[0].Groups = append(p.Disks[0].Groups, group)
			slices.Sort(p.Disks[0].Groups)
		}
	}
}

// Bridges returns the votes that keep the gaps in the logs short. Layout is the plan's map. The plan's file leaves
// them out, since one log may have 62,499.
func (p *Plan) Bridges(layout *topology.Map) Records {
	logs, bridges := admin.LongLogs{}, Records{}
	for slot, record := range p.LogEnds {
		logs.NoteEnd(slot, record, p.LogSizes[slot])
	}
	// A real ballot has a round or an era. The version orders the bridges of successive recoveries.
	ballot := paxos.Ballot{Boot: uint64(layout.Version)}
	for slot, proposal := range logs.Bridges() {
		bridges[slot] = paxos.Record{Promised: ballot, Voted: ballot, Proposal: proposal}
	}
	return bridges
}

// records returns all that the plan itself adds to the survivors.
func (p *Plan) records(layout *topology.Map) Records {
	all := p.Bridges(layout)
	maps.Copy(all, p.Kept)
	return all
}
