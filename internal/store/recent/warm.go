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
				prefetch.Start(e, 1)
			} else {
				prefetch.Start(&t.chunks[e.chunk].bytes[e.offset], usualRecord)
			}
			return depth == 1
		}
	}
	return false
}

// WarmAll prefetches the records of a table of the usual size.
func (t *Table) WarmAll() {
	for i := range min(len(t.chunks), 8) {
		chunk := t.chunks[i].bytes
		prefetch.Start(unsafe.SliceData(chunk), uintptr(len(chunk)))
	}
}

// warmEntries prefetches the records of those of some entries that are still their slots' last.
func (t *Table) warmEntries(entries []entry) {
	prefetch.Start(unsafe.SliceData(entries), uintptr(len(entries))*unsafe.Sizeof(entry{}))
	for i := range entries {
		if e := &entries[i]; e.traits&superseded == 0 {
			prefetch.Start(&t.chunks[e.chunk].bytes[e.offset], usualRecord)
		}
	}
}

// Place returns where a look-up of a slot begins to read, or nil.
func (t *Table) Place(hash uint32) *uint64 {
	if len(t.index) == 0 {
		return nil
	}
	return &t.index[hash&uint32(len(t.index)-1)]
}

// WarmFront prefetches the fields that a write uses.
func (t *Table) WarmFront() { prefetch.Start(t, unsafe.Offsetof(t.summedAll)) }

// WarmWrites follows WarmFront, and prefetches what applying some writes will touch.
func (t *Table) WarmWrites(hints []Hint) {
	kept := uintptr(0)
	for _, h := range hints {
		if h.Last > 0 {
			prefetch.Start(&t.entries[h.Last-1], 1)
		}
		if h.Skip == 0 {
			prefetch.Start(t.Place(h.Hash), 1)
			kept += usualRecord
		}
	}
	const most = 8 // lines in a row, after which the processor goes on by itself
	if room := t.entries[len(t.entries):cap(t.entries)]; len(room) > 0 {
		prefetch.Start(&room[0], min(uintptr(len(hints))*unsafe.Sizeof(entry{}), most*64))
	}
	if room := t.tail[len(t.tail):cap(t.tail)]; len(room) > 0 && kept > 0 {
		prefetch.Start(&room[0], min(kept, most*64))
	}
}
