package store

import (
	"math/rand/v2"
	"time"
)

// clockSampleGap makes sampling cost next to nothing, and still shows each of some dozens of clocks about once a second.
const clockSampleGap = 20 * time.Millisecond

// sampleClock shows s.clocks one of a commit's new votes. The caller holds s.writing.
func (s *Store) sampleClock(updates []Update) {
	now := time.Now()
	if len(updates) == 0 || now.Sub(s.clockSampled) < clockSampleGap || s.dir.opts.OnlyOwnClock != nil && s.dir.opts.OnlyOwnClock() {
		return
	}
	batch, proposed := &updates[rand.N(len(updates))].Batch, uint64(0)
	if count := len(batch.InRuns) + len(batch.Writes); count == 0 {
		return
	} else if i := rand.N(count); i >= len(batch.InRuns) {
		if record := &batch.Writes[i-len(batch.InRuns)].Now; !record.Decided {
			proposed = record.Proposal.At
		}
	} else if w := batch.InRuns[i]; w.IsNew() {
		proposed = w.Slot.Vote().Proposal.At
	}
	if proposed != 0 {
		s.clockSampled = now
		s.clocks.Note(proposed, now)
	}
}
