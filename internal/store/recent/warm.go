package recent

import (
	"unsafe"

	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// usualRecord is how many bytes of a slot and its record are prefetched.
const usualRecord = 160

// Warm takes one step of store.Warm, and reports whether there is another.
func (t *Table) Warm(hash uint32, depth int) bool {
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

// WarmAll prefetches the records of a table of the usual size.
func (t *Table) WarmAll() {
	for _, chunk := range t.chunks[:min(len(t.chunks), 8)] {
		prefetch.Start(unsafe.SliceData(chunk), uintptr(len(chunk)))
	}
}

// warmEntries prefetches the records of those of some entries that are still their slots' last.
func (t *Table) warmEntries(entries []entry) {
	prefetch.Start(unsafe.SliceData(entries), uintptr(len(entries))*unsafe.Sizeof(entry{}))
	for i := range entries {
		if e := &entries[i]; e.traits&superseded == 0 {
			prefetch.Start(&t.chunks[e.chunk][e.offset], usualRecord)
		}
	}
}

// Target is about where applying a write will touch memory. The sync lies between, and other work empties the cache.
type Target struct {
	young *Table
	place *uint64
	entry *entry
	bytes *byte
}

// TargetOf returns that of a write whose slot's last entry has index i, or -1. It leaves out the bytes unless they are used.
func (t *Table) TargetOf(hash uint32, i int, usesBytes bool) Target {
	if t.slots == 0 {
		return Target{}
	}
	place := &t.index[hash&uint32(len(t.index)-1)]
	if i < 0 {
		return Target{t, place, &t.entries[len(t.entries)-1], &t.tail[len(t.tail)-1]}
	}
	e := &t.entries[i]
	if !usesBytes {
		return Target{t, place, e, nil}
	}
	return Target{t, place, e, &t.chunks[e.chunk][e.offset]}
}

// Warm prefetches all of it.
func (t *Target) Warm() {
	prefetch.Start(t.young, unsafe.Sizeof(Table{}))
	prefetch.Start(t.place, 16)
	prefetch.Start(t.entry, 2*unsafe.Sizeof(entry{}))
	prefetch.Start(t.bytes, usualRecord)
}
