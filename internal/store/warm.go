package store

import (
	"unsafe"

	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// A Hint names a slot that is about to be recalled.
type Hint struct {
	group *Group
	hash  uint32
}

// Hint returns the hint for one of the group's slots.
func (g *Group) Hint(slot string) Hint {
	prefetch.Start(g, 1)
	prefetch.Start(&g.mu, 1)
	prefetch.Start(&g.young, unsafe.Sizeof(g.young))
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
	const usualRecord = 128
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
				prefetch.Start(&t.frames[e.frame][e.offset], usualRecord)
			}
			return depth == 1
		}
	}
	return false
}
