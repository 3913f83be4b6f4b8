package recovery

import (
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/retention"
)

// records returns all that the plan itself adds to the survivors.
func (p *Plan) records(layout *topology.Map) Records {
	handover := retention.Handover{Unsealed: p.LacksSeals, Logs: p.openLogs()}
	if !p.Choices.SealLater {
		handover.Sealed, handover.Imposed = p.Sealed, slices.Clone(p.Unfinished)
		logs := slices.Collect(maps.Keys(p.LogEnds))
		for i, imposed := range handover.Imposed {
			handover.Imposed[i].Filled = slices.ContainsFunc(logs, imposed.Span.Contains)
		}
	}
	if p.LacksSeals {
		handover.Deferred = p.Sealed
	}
	all := p.GapFillers(layout)
	maps.Copy(all, p.voids())
	maps.Copy(all, p.Kept)
	for slot, value := range handover.Slots(layout.Cluster) {
		all[slot] = paxos.Decision(paxos.Proposal{Key: "recovery", Value: string(value)})
	}
	return all
}

// placeRecords sees that each of the plan's own records has a survivor to hold it.
func (p *Plan) placeRecords(layout *topology.Map) {
	for slot := range p.records(layout) {
		group := layout.Locate(slot).Group
		if !slices.ContainsFunc(p.Disks, func(d Disk) bool { return slices.Contains(d.Groups, group) }) {
			p.Disks[0].Groups = append(p.Disks[0].Groups, group)
			slices.Sort(p.Disks[0].Groups)
		}
	}
}
