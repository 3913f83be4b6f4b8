package recovery

import (
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Lost disks can leave gaps in a log of the clients' once, as an export can, and a recovery fills them in the same
// slots as an import does (package oncelog). An import may yet bring the real records, so the plan only names the
// logs, and leaves the gap fillers to the nodes (admin/recoveredgaps.go).
//
// No proposal can win in a log that the plan seals, so there the plan writes the gap fillers itself. It cannot know which of
// those slots some disk still holds. So such a gap filler is not a decision, but a vote whose ballot is below every real
// one. When the survivors are merged, any real vote or decision replaces it. Otherwise the seal completes it.

// findLogs adds the end of each long log to the plan.
func (p *Plan) findLogs(surveys []*Survey) {
	logs := oncelog.LongLogs{}
	for _, s := range surveys {
		for slot, record := range s.LogEnds {
			logs.NoteEnd(slot, record.Merge(p.Kept[slot]), s.LogSizes[slot])
		}
	}
	logs.NoteRetired(p.Retired)
	p.LogEnds, p.LogSizes = logs.Ends()
}

// closed returns the markers under which no import can restore a decision.
func (p *Plan) closed() *seal.Markers {
	if p.Choices.SealLater {
		return nil
	}
	return stream.SetOf(p.Sealed, seal.Sealed)
}

// openLogs returns the logs that the nodes are to fill. A survey keeps no early record, so the nodes also look whether
// a retired slot of which the plan knows no log has one.
func (p *Plan) openLogs() (logs []retention.LogEnd) {
	closed := p.closed()
	for _, slot := range slices.Sorted(maps.Keys(p.LogEnds)) {
		if closed.Stage(slot) == seal.Open {
			logs = append(logs, retention.LogEnd{Slot: slot, Size: p.LogSizes[slot]})
		}
	}
	known := oncelog.LongLogs{}
	for slot, record := range p.LogEnds {
		known.Add(slot, record, p.LogSizes[slot])
	}
	doubtful, _ := known.NoteRetired(p.Retired).Ends()
	for _, slot := range slices.Sorted(maps.Keys(doubtful)) {
		logs = append(logs, retention.LogEnd{Slot: slot})
	}
	return logs
}

// GapFillers returns the votes that keep the gaps in the sealed logs short. Layout is the plan's map. The plan's file leaves
// them out, since one log may have 62,499.
func (p *Plan) GapFillers(layout *topology.Map) Records {
	logs, fillers, closed := oncelog.LongLogs{}, Records{}, p.closed()
	for slot, record := range p.LogEnds {
		if closed.Stage(slot) != seal.Open {
			logs.Add(slot, record, p.LogSizes[slot])
		}
	}
	ballot := lowestBallot(layout.Version)
	for slot, proposal := range logs.GapFillers() {
		fillers[slot] = paxos.Record{Promised: ballot, Voted: ballot, Proposal: proposal}
	}
	return fillers
}

// lowestBallot is below every real ballot, which has a round or an era. The map's version orders those of successive recoveries.
func lowestBallot(version uint32) paxos.Ballot { return paxos.Ballot{Boot: uint64(version)} }
