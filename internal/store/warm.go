package store

import (
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// usualRecord is how many bytes of a slot and its record are prefetched.
const usualRecord = 160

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
	return Hint{g, hashOf(slot)}
}

// HintBytes is Hint for a name that is still part of a message.
func (g *Group) HintBytes(slot []byte) Hint { return g.Hint(textOf(slot)) }

// Warm brings what Recall will read into the processor's cache: a slot's place in the index, its entry and its record.
// Each of those gives the address of the next, so there is a pass over all hints for each. It uses the hints up.
func Warm(hints []Hint) {
	for depth := 0; len(hints) > 0; depth++ {
		deeper := hints[:0]
		for _, h := range hints {
			h.group.mu.Lock()
			if depth == 0 {
				h.group.older.warm(h.hash, 0) // where a new slot is looked for too
			}
			if h.group.young.warm(h.hash, depth) {
				deeper = append(deeper, h)
			}
			h.group.mu.Unlock()
		}
		hints = deeper
	}
}

// warm takes one step of Warm, and reports whether there is another.
func (t *recent) warm(hash uint32, depth int) bool {
	if t.slots == 0 {
		return false
	}
	mask := uint32(len(t.index) - 1)
	if depth == 0 {
		prefetch.Start(&t.index[hash&mask], 16)
		return true
	}
	for i := hash; t.index[i&mask] != 0; i++ {
		if at := t.index[i&mask]; uint32(at>>32) == hash {
			e := &t.entries[uint32(at)-1]
			if depth == 1 {
				prefetch.Start(&e.offset, 12)
			} else {
				prefetch.Start(&t.chunks[e.chunk][e.offset], usualRecord)
			}
			return depth == 1
		}
	}
	return false
}

// warmAll prefetches the records of a table of the usual size.
func (t *recent) warmAll() {
	for _, chunk := range t.chunks[:min(len(t.chunks), 8)] {
		prefetch.Start(unsafe.SliceData(chunk), uintptr(len(chunk)))
	}
}

// warmEntries prefetches the records of those of some entries that are still their slots' last.
func (t *recent) warmEntries(entries []entry) {
	prefetch.Start(unsafe.SliceData(entries), uintptr(len(entries))*unsafe.Sizeof(entry{}))
	for i := range entries {
		if e := &entries[i]; e.traits&superseded == 0 {
			prefetch.Start(&t.chunks[e.chunk][e.offset], usualRecord)
		}
	}
}

// warmWrites is about how many writes are prepared at once, so that all that they need stays in the nearest cache.
const warmWrites = 48

// warm is Warm for encoding the first few of some updates, and returns how many. The caller holds store.writing.
func (f *frame) warm(updates []Update) (count int) {
	for writes := 0; count < len(updates) && writes < warmWrites; count++ {
		u := &updates[count]
		prefetch.Start(u.Group, groupFront)
		prefetch.Start(unsafe.SliceData(u.Batch.Writes), uintptr(len(u.Batch.Writes))*unsafe.Sizeof(replica.Write{}))
		writes += len(u.Batch.Writes)
	}
	for _, u := range updates[:count] {
		prefetch.Start(u.Group.young, unsafe.Sizeof(recent{}))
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
				hints = append(hints, Hint{u.Group, hashOf(w.Slot)})
			}
		}
	}
	for depth := range 3 {
		for _, h := range hints {
			h.group.young.warm(h.hash, depth)
		}
	}
	f.hints = hints
	return count
}

// target is about where applying a write will touch memory. The sync lies between, and other work empties the cache.
type target struct {
	group *Group
	young *recent
	place *uint64
	entry *entry
	bytes *byte
}

// targetOf returns that of a write whose slot's last entry has index i, or -1.
func (g *Group) targetOf(hash uint32, i int) target {
	t := g.young
	if t.slots == 0 {
		return target{group: g}
	}
	place := &t.index[hash&uint32(len(t.index)-1)]
	if i < 0 {
		return target{g, t, place, &t.entries[len(t.entries)-1], &t.tail[len(t.tail)-1]}
	}
	e := &t.entries[i]
	return target{g, t, place, e, &t.chunks[e.chunk][e.offset]}
}

// warmAhead is how many writes before its own turn a target is prefetched.
const warmAhead = 6

func (t *target) warm() {
	prefetch.Start(t.group, groupFront)
	prefetch.Start(t.young, unsafe.Sizeof(recent{}))
	prefetch.Start(t.place, 16)
	prefetch.Start(t.entry, 2*unsafe.Sizeof(entry{}))
	prefetch.Start(t.bytes, usualRecord)
}
