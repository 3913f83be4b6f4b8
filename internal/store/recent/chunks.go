package recent

import (
	"math"
	"slices"
)

// A table's slots and records lie in chunks, as a frame has them. A group's lie side by side, because memory is ten times as
// quick to read in order.
//
// The table is the one owner of those bytes, and Recycle gives them to the next table to overwrite. They would otherwise be a
// fifth of a node's garbage. So bytes leave a table in only three ways:
//
//   - They are read while Recycle cannot be called.
//   - They are read between Pin and Unpin.
//   - They come from handOut, and may be kept for good.

const (
	// chunkBytes is the most that is allocated at once for small records.
	chunkBytes = 16 << 10
	// copiedBytes is the most that handOut copies, and copiesBytes the most that it allocates at once.
	copiedBytes, copiesBytes = 512, 4 << 10
)

// Poison has Recycle overwrite the chunks at once, so that a test notices whoever still refers to one.
var Poison bool

type chunk struct {
	bytes []byte
	lent  bool // somebody may keep a part of it, so it is never used again
}

// keep copies an encoded slot and record, and returns their place.
func (t *Table) keep(b []byte) (chunk uint32, offset uint16) {
	if len(b) > cap(t.tail)-len(t.tail) || len(t.tail) > math.MaxUint16 {
		t.addChunk(len(b))
	}
	t.tail = append(t.tail, b...)
	return uint32(len(t.chunks) - 1), uint16(len(t.tail) - len(b))
}

// addChunk makes the tail an empty chunk of at least some size.
func (t *Table) addChunk(least int) {
	if last := len(t.spareChunks) - 1; last >= 0 && least <= len(t.spareChunks[last]) {
		t.tail, t.spareChunks[last], t.spareChunks = t.spareChunks[last][:0], nil, t.spareChunks[:last]
	} else {
		t.tail = slices.Grow([]byte(nil), max(least, min(max(2*cap(t.tail), 16*t.expected), chunkBytes)))
	}
	t.chunks = append(t.chunks, chunk{bytes: t.tail[:cap(t.tail)]})
}

// handOut returns a part of an entry's bytes, in memory that is never written again.
func (t *Table) handOut(e *entry, part []byte) []byte {
	if len(part) > copiedBytes {
		t.chunks[e.chunk].lent = true
		return part
	}
	if len(part) > cap(t.copies)-len(t.copies) {
		t.copies = make([]byte, 0, max(len(part), min(2*cap(t.copies), copiesBytes)))
	}
	t.copies = append(t.copies, part...)
	return t.copies[len(t.copies)-len(part):]
}

// Pin keeps the table's bytes as they are until Unpin, which may follow Recycle.
func (t *Table) Pin() { t.pins.Add(1) }

// Unpin needs no lock.
func (t *Table) Unpin() { t.pins.Add(-1) }

// freeChunks gives up the chunks that nobody refers to. They are no more than the table has used, and one.
func (t *Table) freeChunks() [][]byte {
	free := t.spareChunks
	if t.pins.Load() > 0 {
		return free
	}
	for _, c := range slices.Backward(t.chunks) {
		if !c.lent && len(c.bytes) <= chunkBytes {
			free = append(free, c.bytes)
			for i := 0; Poison && i < len(c.bytes); i++ {
				c.bytes[i] = '#'
			}
		}
	}
	return slices.Delete(free, 0, max(0, len(free)-len(t.chunks)-1))
}
