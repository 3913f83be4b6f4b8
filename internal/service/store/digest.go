package store

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A group's digest is the sum of its records' hashes, so it is kept up without
// reading the others and does not depend on the order of writes. Replicas
// compare digests, so the hash is part of the protocol. It is SHA-256 because
// clients choose the input, and a record that hashed to zero would not be copied.

// hashRecord hashes a slot and its encoded record.
func hashRecord(slot string, record []byte) replica.Digest {
	var small [512]byte
	sum := sha256.Sum256(append(wire.AppendString(small[:0], slot), record...))
	return replica.Digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

func plus(a, b replica.Digest) replica.Digest {
	low, carry := bits.Add64(a[0], b[0], 0)
	return replica.Digest{low, a[1] + b[1] + carry}
}

func minus(a, b replica.Digest) replica.Digest {
	low, borrow := bits.Sub64(a[0], b[0], 0)
	return replica.Digest{low, a[1] - b[1] - borrow}
}

func appendDigest(b []byte, d replica.Digest) []byte {
	return wire.AppendWord(wire.AppendWord(b, d[0]), d[1])
}

func readDigest(r *wire.Reader) replica.Digest { return replica.Digest{r.Word(), r.Word()} }
