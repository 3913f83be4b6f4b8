package runs

import (
	"encoding/binary"
	"iter"
	"sort"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// index finds the block in which a slot would be. It is used in memory as it lies on the disk.
//
// A block's separator is the shortest prefix of its first name that sorts after the previous block. The first block of
// a group has an empty one. An entry has a block's separator and size, and is coded like a record with that name and
// value. A chunk is up to chunkBlocks entries of one group, and the directory has the start of each chunk.
type index struct {
	first, last        string // the least and the greatest name, of any group
	records            int64
	filterAt, sampleAt int64

	directory []byte // for each chunk: its group, the offset of its first block, and of its first entry; then the ends
	entries   []byte
	memory    memory
}

const (
	chunkBlocks = 32
	chunkBytes  = 12
)

func (x *index) chunks() int           { return len(x.directory)/chunkBytes - 1 }
func (x *index) groupOf(i int) uint32  { return order.Uint32(x.directory[i*chunkBytes:]) }
func (x *index) blocksAt(i int) int64  { return int64(order.Uint32(x.directory[i*chunkBytes+4:])) }
func (x *index) entriesAt(i int) int64 { return int64(order.Uint32(x.directory[i*chunkBytes+8:])) }

// chunksOf returns the range of a group's chunks.
func (x *index) chunksOf(group uint32) (from, to int) {
	from = sort.Search(x.chunks(), func(i int) bool { return x.groupOf(i) >= group })
	return from, from + sort.Search(x.chunks()-from, func(i int) bool { return x.groupOf(from+i) > group })
}

// section returns the offsets between which a group's blocks lie. They are equal if there are none.
func (x *index) section(group uint32) (start, end int64) {
	from, to := x.chunksOf(group)
	return x.blocksAt(from), x.blocksAt(to)
}

// locate returns the offsets of the only block that can hold a slot. They are equal if the group has none.
// It decodes the entries with r.
func (x *index) locate(group uint32, slot string, r *records) (start, end int64) {
	from, to := x.chunksOf(group)
	if from == to {
		return 0, 0
	}
	enter := func(i int) { r.rest, r.slot = x.entries[x.entriesAt(i):x.entriesAt(i+1)], r.slot[:0] }
	from += sort.Search(to-from-1, func(i int) bool {
		enter(from + 1 + i)
		return r.next() && string(r.slot) > slot
	})
	end = x.blocksAt(from)
	for enter(from); r.next() && string(r.slot) <= slot; {
		size, _ := binary.Uvarint(r.value)
		start, end = end, end+int64(size)
	}
	r.rest, r.value = nil, nil // r may outlive the index's memory
	return start, end
}

// groups yields each group that has a block, in order.
func (x *index) groups() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i := range x.chunks() {
			if (i == 0 || x.groupOf(i) != x.groupOf(i-1)) && !yield(x.groupOf(i)) {
				return
			}
		}
	}
}

// decode reads the content of an index block that lies in x.memory.
func (x *index) decode(content []byte) bool {
	r := wire.NewReader(content)
	x.first, x.last = r.Text(), r.Text()
	x.records, x.filterAt, x.sampleAt = int64(r.Uint32()), int64(r.Uint32()), int64(r.Uint32())
	size := int(r.Uint32())
	if size < 2*chunkBytes || size > r.Len() {
		return false
	}
	rest := content[len(content)-r.Len():]
	x.directory, x.entries = rest[:size], rest[size:]
	return true
}

func (t *table) loadIndex() error {
	t.index.memory = allocate(t.indexBytes())
	content, err := t.readBlock(t.index.memory.bytes, t.indexAt, indexBlock)
	if err == nil && !t.index.decode(content) {
		return t.badBlock(t.indexAt)
	}
	return err
}

// indexBuilder collects the entries of a table that is being written.
type indexBuilder struct {
	directory, entries []byte
	previous           []byte // separator
	group              uint32
	inChunk            int
}

func (b *indexBuilder) add(group uint32, separator []byte, offset int64, size int) {
	if len(b.directory) == 0 || group != b.group || b.inChunk == chunkBlocks {
		b.beginChunk(group, offset)
	}
	var value [binary.MaxVarintLen64]byte
	b.entries = appendRecord(b.entries, sharedPrefix(b.previous, separator), separator, binary.AppendUvarint(value[:0], uint64(size)))
	b.previous = append(b.previous[:0], separator...)
	b.inChunk++
}

func (b *indexBuilder) beginChunk(group uint32, offset int64) {
	b.directory = order.AppendUint32(order.AppendUint32(order.AppendUint32(b.directory, group), uint32(offset)), uint32(len(b.entries)))
	b.group, b.inChunk, b.previous = group, 0, b.previous[:0]
}

// finish appends the content of the index block, with the bounds and counts of x.
func (b *indexBuilder) finish(to []byte, x *index) []byte {
	b.beginChunk(0, x.filterAt)
	to = wire.AppendString(wire.AppendString(to, x.first), x.last)
	for _, n := range []int64{x.records, x.filterAt, x.sampleAt, int64(len(b.directory))} {
		to = wire.AppendUint(to, uint64(n))
	}
	to = append(append(to, b.directory...), b.entries...)
	b.directory, b.entries = b.directory[:0], b.entries[:0]
	return to
}
