package claim

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/chain"
)

// A row is a numbered series of slots, each of which shows that all before it have failed: a name's intents, or a claim's attempts
// that have yielded. So only its last slot matters. A call that passed the others one by one would be slower with each failure, and
// in the end no call would be in time.
type row struct {
	slot   func(index uint32) string
	last   uint32     // the latest that is known to be in the row,
	found  chain.Slot // and what that holds
	beyond uint32     // the first that is known not to be, or 0
	probes []uint32   // the indexes to read next
}

// strides are how far past its last slot a row is first probed. Three rounds find the end of a row of 500.
var strides = []uint32{1, 2, 3, 4, 5, 6, 7, 8, 12, 16, 24, 32, 64, 128, 512, 4096}

// maxProbes bounds the reads of one round. The slots that are found do not depend on it, even in a row with gaps.
const maxProbes = 2 * MaxNames

// seek takes each row to its last slot for which belongs holds.
func seek(s Slots, belongs func(chain.Slot) bool, rows ...*row) error {
	for {
		if rows = slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return r.beyond == r.last+1 }); len(rows) == 0 {
			return nil
		}
		var ops []chain.Op
		counts := make([]int, len(rows))
		for i, r := range rows {
			r.plan()
			counts[i] = min(len(r.probes), maxProbes/len(rows))
			for _, index := range r.probes[:counts[i]] {
				ops = append(ops, chain.Op{Slot: r.slot(index)})
			}
		}
		found, err := s.Do(ops...)
		if err != nil {
			return err
		}
		for i, r := range rows {
			r.take(found[:counts[i]], belongs)
			found = found[counts[i]:]
		}
	}
}

func (r *row) plan() {
	if len(r.probes) > 0 {
		return
	}
	parts := uint32(len(strides)) + 1
	for i, stride := range strides {
		if r.beyond != 0 {
			stride = uint32(i+1) * ((r.beyond - r.last + parts - 1) / parts)
		}
		if r.beyond == 0 || r.last+stride < r.beyond {
			r.probes = append(r.probes, r.last+stride)
		}
	}
}

func (r *row) take(found []chain.Slot, belongs func(chain.Slot) bool) {
	for _, slot := range found {
		if !belongs(slot) {
			r.beyond, r.probes = r.probes[0], nil
			return
		}
		r.last, r.found, r.probes = r.probes[0], slot, r.probes[1:]
	}
}
