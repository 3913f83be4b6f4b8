package iblt

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Batch gives what Hash would for several records, in under two thirds of the time. For a short input, the library spends as long on
// buffering and padding as on SHA-256 itself. So a batch pads its inputs, and reads the state that their blocks lead to.
type Batch struct {
	sha           hasher
	blocks, state []byte
	ends          []int
}

type hasher interface {
	hash.Hash
	encoding.BinaryAppender
}

// BatchBytes is a good size for a batch, since it fits into the processor's nearest cache.
const BatchBytes = 8 << 10

// NewBatch returns an empty one.
func NewBatch() *Batch {
	return &Batch{sha: sha256.New().(hasher), blocks: make([]byte, 0, 2*BatchBytes), ends: make([]int, 0, BatchBytes/sha256.BlockSize)}
}

// Add adds the record that has two parts, and returns it in one piece, which is valid until the next Add after Hashes.
func (b *Batch) Add(slot string, head, rest []byte) (record []byte) {
	var zeros [sha256.BlockSize]byte
	start := len(b.blocks)
	m := append(append(wire.AppendString(b.blocks, slot), head...), rest...)
	record, size := m[len(m)-len(head)-len(rest):], len(m)-start
	m = append(append(m, 0x80), zeros[:]...)[:start+(size+8)/sha256.BlockSize*sha256.BlockSize+sha256.BlockSize-8]
	b.blocks = binary.BigEndian.AppendUint64(m, 8*uint64(size))
	b.ends = append(b.ends, len(b.blocks))
	return record
}

// Bytes returns the memory that the records take.
func (b *Batch) Bytes() int { return len(b.blocks) }

// Hashes appends the records' hashes, and empties the batch.
func (b *Batch) Hashes(to []Digest) []Digest {
	const magicBytes = 4 // before the state, in the encoding that package hash keeps compatible
	// The state leaves out a last block that is not whole. The encoding fills that block with zeros, for which a build with
	// the race detector allocates, unless they are few. So each input is followed by most of a block, of any bytes.
	const beyond = sha256.BlockSize - 1
	start, blocks := 0, slices.Grow(b.blocks, beyond)
	for i := 0; i < len(b.ends); i++ {
		end := b.ends[i]
		var pair [2]Digest
		if i+1 < len(b.ends) && hashTogether(&pair[0], &pair[1], blocks[start:end], blocks[end:b.ends[i+1]]) {
			to, start, i = append(to, pair[:]...), b.ends[i+1], i+1
			continue
		}
		b.sha.Reset()
		b.sha.Write(blocks[start : end+beyond])
		b.state, _ = b.sha.AppendBinary(b.state[:0]) // which never fails
		to, start = append(to, digestOf(b.state[magicBytes:])), end
	}
	b.blocks, b.ends = b.blocks[:0], b.ends[:0]
	return to
}
