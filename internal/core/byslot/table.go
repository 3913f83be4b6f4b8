// Package byslot has the table in which a replica and its node keep what they know of the slots in flight.
package byslot

import "math/bits"

// few entries are quicker to find by their tags, which fill four cache lines, than through a map.
const few = 64

// Table maps slots' names to values. The zero Table is empty.
//
// A node has hundreds of groups, each with a handful of slots in flight, and comes back to a group only after its
// memory has left the processor's cache. So a Table is laid out to touch little memory: looking for a slot that it
// lacks mostly reads one word, and otherwise four bytes for each entry. It allocates nothing once it has grown.
//
// Entries are numbered from 0 in the order in which they were added, until one is deleted.
type Table[V any] struct {
	present uint64 // has the bit of each tag
	tags    []uint32
	entries []entry[V]
	index   map[string]int // nil unless there have been more than few since the table was last empty
}

type entry[V any] struct {
	slot  string
	value V
}

// New returns an empty Table that is equal to one that has been used and emptied. To the model checker, which tells a
// nil slice from an empty one, the two are then one state.
func New[V any]() Table[V] { return Table[V]{tags: []uint32{}, entries: []entry[V]{}} }

// Tag hashes a name. Names with equal tags cost only a comparison, of which there are few. The last 32 bytes are read as
// four words that may overlap, because the end of a loop over names of mixed lengths cannot be predicted.
func Tag(slot string) uint32 {
	h := uint64(len(slot))
	if len(slot) < 8 {
		for i := range len(slot) {
			h = h<<8 | uint64(slot[i])
		}
		return uint32(fold(h, 0) >> 32)
	}
	for ; len(slot) > 32; slot = slot[16:] {
		h = fold(word(slot), word(slot[8:])^h)
	}
	last := len(slot) - 8
	h = fold(word(slot), word(slot[min(8, last):])^h) + fold(word(slot[last:]), word(slot[max(last-8, 0):]))
	return uint32(h >> 32)
}

// fold mixes two words by one multiplication.
func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0xbf58476d1ce4e5b9, b^0x9e3779b97f4a7c15)
	return high ^ low
}

func bitOf(tag uint32) uint64 { return 1 << (tag >> 26) }

func word(s string) uint64 {
	_ = s[7]
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 | uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}

// Len returns the number of entries.
func (t *Table[V]) Len() int { return len(t.tags) }

// Find returns the number of the slot's entry, or -1.
func (t *Table[V]) Find(slot string) int {
	if len(t.tags) == 0 {
		return -1
	}
	if t.index != nil {
		if i, ok := t.index[slot]; ok {
			return i
		}
		return -1
	}
	tag := Tag(slot)
	if t.present&bitOf(tag) == 0 {
		return -1
	}
	for i, other := range t.tags {
		if other == tag && t.entries[i].slot == slot {
			return i
		}
	}
	return -1
}

// MayHave is false only if no name in the table has the tag.
func (t *Table[V]) MayHave(tag uint32) bool { return t.present&bitOf(tag) != 0 }

// At returns the value of an entry. The pointer is valid until an entry is added or deleted.
func (t *Table[V]) At(i int) *V { return &t.entries[i].value }

// Get returns the slot's value, or the zero value.
func (t *Table[V]) Get(slot string) (value V) {
	if i := t.Find(slot); i >= 0 {
		return t.entries[i].value
	}
	return value
}

// Add adds an entry for a slot that has none.
func (t *Table[V]) Add(slot string, value V) {
	tag := Tag(slot)
	t.present |= bitOf(tag)
	t.tags, t.entries = append(t.tags, tag), append(t.entries, entry[V]{slot, value})
	if t.index == nil && len(t.tags) > few {
		t.index = make(map[string]int, 4*few)
	}
	for i := len(t.index); t.index != nil && i < len(t.entries); i++ {
		t.index[t.entries[i].slot] = i
	}
}

// Delete removes the slot's entry, if it has one. The last entry takes its number.
func (t *Table[V]) Delete(slot string) {
	i, last := t.Find(slot), len(t.tags)-1
	if i < 0 {
		return
	}
	if t.index != nil {
		t.index[t.entries[last].slot] = i
		delete(t.index, slot)
	}
	t.tags[i], t.entries[i] = t.tags[last], t.entries[last]
	t.entries[last] = entry[V]{}
	if t.tags, t.entries = t.tags[:last], t.entries[:last]; last == 0 {
		t.Clear()
	} else if t.index == nil {
		var present uint64
		for _, tag := range t.tags {
			present |= bitOf(tag)
		}
		t.present = present
	}
}

// Clear removes every entry. It keeps the table's memory, unless a burst has made that large.
func (t *Table[V]) Clear() {
	if t.index != nil {
		*t = New[V]()
		return
	}
	clear(t.entries)
	t.present, t.tags, t.entries = 0, t.tags[:0], t.entries[:0]
}

// All yields the entries from the last to the first. The loop may delete the entry that it was given, and no other.
func (t *Table[V]) All(yield func(string, V) bool) {
	for i := len(t.entries) - 1; i >= 0 && yield(t.entries[i].slot, t.entries[i].value); i-- {
	}
}

// Slots returns a new list of the slots.
func (t *Table[V]) Slots() (slots []string) {
	for i := range t.entries {
		slots = append(slots, t.entries[i].slot)
	}
	return slots
}
