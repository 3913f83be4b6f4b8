package store

import (
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/prefetch"
	"github.com/verdict-project/verdict/internal/store/recent"
)

// groupFront is the part of a Group that every write touches.
const groupFront = unsafe.Offsetof(Group{}.saved)

// A Hint names a slot that is about to be recalled.
type Hint struct {
	group *Group
	hash  uint32
}

// Hint returns the hint for one of the group's slots.
func (g *Group) Hint(slot string) Hint {
	prefetch.Start(g, unsafe.Offsetof(g.queued))
	return Hint{g, recent.HashOf(slot)}
}

// HintBytes is Hint for a name that is still part of a message.
func (g *Group) HintBytes(slot []byte) Hint { return g.Hint(codec.TextOf(slot)) }

// Warm brings what Recall will read into the processor's cache: a slot's place in the index, its entry and its record.
// Each of those gives the address of the next, so there is a pass over all hints for each. It uses the hints up.
func Warm(hints []Hint) {
	for depth := 0; len(hints) > 0; depth++ {
		deeper := hints[:0]
		for _, h := range hints {
			h.group.mu.Lock()
			if depth == 0 {
				h.group.older.Warm(h.hash, 0) // where a new slot is looked for too
			}
			if h.group.young.Warm(h.hash, depth) {
				deeper = append(deeper, h)
			}
			h.group.mu.Unlock()
		}
		hints = deeper
	}
}

// warmWrites is about how many writes are prepared at once, so that all that they need stays in the nearest cache.
const warmWrites = 48

// warm is Warm for encoding the first few of some updates, and returns how many. The caller holds store.writing.
func (f *draft) warm(updates []Update) (count int) {
	for writes := 0; count < len(updates) && writes < warmWrites; count++ {
		u := &updates[count]
		prefetch.Start(u.Group, groupFront)
		prefetch.Start(unsafe.SliceData(u.Batch.Writes), uintptr(len(u.Batch.Writes))*unsafe.Sizeof(replica.Write{}))
		writes += len(u.Batch.Writes)
	}
	for _, u := range updates[:count] {
		prefetch.Start(u.Group.young, unsafe.Sizeof(recent.Table{}))
		for i := range u.Batch.Writes {
			w := &u.Batch.Writes[i]
			prefetch.Start(unsafe.StringData(w.Slot), uintptr(len(w.Slot)))
			prefetch.Start(unsafe.StringData(w.Now.Proposal.Value), 1)
		}
	}
	hints := f.hints[:0]
	for _, u := range updates[:count] {
		for i := range u.Batch.Writes {
			if w := &u.Batch.Writes[i]; w.Was.HasVote() {
				hints = append(hints, Hint{u.Group, recent.HashOf(w.Slot)})
			}
		}
	}
	for depth := range 3 {
		for _, h := range hints {
			h.group.young.Warm(h.hash, depth)
		}
	}
	f.hints = hints
	return count
}

// warmAhead is how many writes before its own turn a target is prefetched.
const warmAhead = 6

// target is about where applying a write will touch memory.
type target struct {
	group *Group
	young recent.Target
}

func (t *target) warm() {
	prefetch.Start(t.group, groupFront)
	t.young.Warm()
}
