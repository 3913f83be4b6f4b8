package iblt

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Digest is the hash of a record, or the sum of the hashes of a set of them. A sum
// is kept up without reading the others, and does not depend on the order of writes.
type Digest [2]uint64

// Hash hashes a slot and its encoded record. It is SHA-256 because clients choose
// the input, and replicas take records with equal hashes for equal.
func Hash(slot string, record []byte) Digest {
	var small [512]byte
	sum := sha256.Sum256(append(wire.AppendString(small[:0], slot), record...))
	return Digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// Plus returns d + other.
func (d Digest) Plus(other Digest) Digest {
	low, carry := bits.Add64(d[0], other[0], 0)
	return Digest{low, d[1] + other[1] + carry}
}

// Minus returns d - other.
func (d Digest) Minus(other Digest) Digest {
	low, borrow := bits.Sub64(d[0], other[0], 0)
	return Digest{low, d[1] - other[1] - borrow}
}

// Append appends the digest's encoding to b.
func (d Digest) Append(b []byte) []byte { return wire.AppendWord(wire.AppendWord(b, d[0]), d[1]) }

// ReadDigest decodes what Digest.Append wrote.
func ReadDigest(r *wire.Reader) Digest { return Digest{r.Word(), r.Word()} }
