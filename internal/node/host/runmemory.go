package host

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Runs would be two fifths of a node's garbage, so the memory of one that has ended serves another. It ends with its last hold.
// Each of these has one:
//
//   - openRuns.byID, while it has the run;
//   - a goroutine that makes the run, has decoded it, or has found it in that table;
//   - each slot that has entered a replica, until the flusher has told the replica that the slot's decision in the run is durable,
//     or its read is answered in the run.
//
// A slot that leaves its run, or whose replica stops, never gives its hold back, and the run is left to the collector.
// So a hold that is forgotten costs only garbage.
//
// What has ended is overwritten at once, in service as in tests, so that a use without a hold shows (journal/reusing-runs.md).

// makersHolds is what a run has while it is made: one for its maker, and one for each slot that might join.
const makersHolds = 1 + replica.MaxRunSlots

// runMemory is the part of an openRun that says when and where its memory is given back.
type runMemory struct {
	holds atomic.Int32
	pool  *sync.Pool
	text  []byte // the message of another home's run, of which the names that its slots lend are parts
}

// spareRuns has a pool for each power of two, so that a small run does not hold on to the memory of a large one.
type spareRuns [17]sync.Pool

// get returns an empty run for some size, with so many holds.
func (s *spareRuns) get(size int, holds int32) *openRun {
	pool := &s[min(bits.Len(uint(size)), len(s)-1)]
	run, _ := pool.Get().(*openRun)
	if run == nil {
		run = &openRun{runMemory: runMemory{pool: pool}}
	}
	run.holds.Store(holds)
	return run
}

// runToMake returns an empty run of this node's, for up to so many slots, with makersHolds.
func (h *host) runToMake(slots int) *openRun {
	run := h.runs.made.get(slots, makersHolds)
	if run.homePart == nil {
		run.homePart = &homePart{timer: mesh.Timer{Expired: func(out *mesh.Batch) { h.lookAtRun(out, run) }}}
	}
	return run
}

// decodeRun returns another home's run with a hold, even if its message is malformed.
func (h *host) decodeRun(from uint32, message []byte) (*openRun, error) {
	run := h.runs.received.get(len(message), 1)
	run.text = append(run.text[:0], message...)
	return run, run.Decode(from, run, message, unsafe.String(unsafe.SliceData(run.text), len(run.text)))
}

func runOf(s *replica.RunSlot) *openRun { return s.Note().(*openRun) }

// hold adds a hold. The caller must have one, or the lock of the runs while the run is kept.
func (run *openRun) hold() { run.holds.Add(1) }

// release gives back some holds.
func (run *openRun) release(holds int) {
	if left := run.holds.Add(-int32(holds)); left > 0 {
		return
	} else if left < 0 {
		panic("a run was released more often than it was held")
	}
	if run.homePart != nil { // its timer may be expiring, and is left as it is
		clear(run.askers[:len(run.Slots)])
		run.left, run.timed = replica.SlotSet{}, 0
	}
	run.Erase()
	clear(run.text)
	run.marked = replica.SlotSet{}
	run.delivered.Store(false)
	run.pool.Put(run)
}
