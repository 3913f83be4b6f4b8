package store

import (
	"hash/maphash"
	"sync/atomic"
)

// slotFilter is a Bloom filter of the store's slots, so that a new one is looked
// up without Pebble. Writes add to it, and the first scrub after Open adds the
// slots that were there before. Its size is fixed at 8 MiB; beyond ten million
// slots or so it fills up, and more and more look-ups go to Pebble again.
type slotFilter [1 << 20]atomic.Uint64

// place returns a slot's word, and its four bits in that word.
func (f *slotFilter) place(group uint32, slot string) (word *atomic.Uint64, bits uint64) {
	h := maphash.String(slotSeed, slot) ^ maphash.Comparable(slotSeed, group)
	for range 4 {
		bits, h = bits|1<<(h%64), h/64
	}
	return &f[h%uint64(len(f))], bits
}

// add must come before the slot is written.
func (f *slotFilter) add(group uint32, slot string) {
	word, bits := f.place(group, slot)
	word.Or(bits)
}

// lacks reports that the slot was never added.
func (f *slotFilter) lacks(group uint32, slot string) bool {
	word, bits := f.place(group, slot)
	return word.Load()&bits != bits
}
