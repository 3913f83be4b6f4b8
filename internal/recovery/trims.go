package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A recovery keeps the rule of [admin.Trims]: a trim goes only as far as the last batch that some disk holds. One that goes further
// is taken back in every group of every disk. In the chain's own group it would leave the chain without a head. In any other,
// exports and backups would read it, and leave out the chain's new entries.
//
// A disk may hold the batch without the trim, or the trim without the batch. So a survey names the last batch of every chain.

// lastBatches has the slot of each chain's last batch, by the chain's name.
type lastBatches map[string]string

// note counts a vote too, which wins once the survivors are merged.
func (l lastBatches) note(entry replica.Entry) {
	if name, is := chain.Of(entry.Slot); is && entry.Slot > l[name] && holdsProposal(entry) && admin.IsTrimmable(entry.Slot) {
		slot := strings.Clone(entry.Slot)
		l[slot[:len(name)]] = slot
	}
}

func holdsProposal(entry replica.Entry) bool {
	return entry.Record.Decided || entry.Record.Proposal.Value != ""
}

// outside leaves out the retired ones, which a salvage finds and does not write.
func (l lastBatches) outside(markers *seal.Markers) []string {
	slots := []string{}
	for _, slot := range l {
		if markers.Stage(slot) != seal.Retired {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return slots
}

// cutTrims sets [Plan.Untrimmed], and takes those out of the plan's other spans. A trim that had only been sealed has deleted nothing, and is not cut.
func (p *Plan) cutTrims(surveys []*Survey) error {
	all := slices.Concat(p.Retired, p.Sealed)
	all = slices.DeleteFunc(all, func(span stream.Span) bool { return span.Kind == seal.KindSlot }) // on a disk, such a marker was ordered
	trims := admin.TrimsAmong(all)
	for _, s := range surveys {
		if s.LastBatches == nil && len(s.Groups) > 0 && len(trims) > 0 {
			return fmt.Errorf("the survey of node %s is of an earlier release, and does not say how far its trimmed chains go: survey that directory again with this one", s.Node)
		}
		for _, slot := range s.LastBatches {
			trims.Note(slot)
		}
	}
	p.Untrimmed = slices.DeleteFunc(all, func(span stream.Span) bool { return !trims.Overreaches(span) })
	p.Retired, p.Sealed = trims.Cut(p.Retired), slices.DeleteFunc(p.Sealed, trims.Overreaches)
	return nil
}
