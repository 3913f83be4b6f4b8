package iblt

import (
	"math"
	"math/big"

	"golang.org/x/sys/cpu"
)

// Each round of SHA-256 waits for the last, so the processor can do those of a second input meanwhile. The library takes one input.
var hasPairs = cpu.X86.HasAVX2 && hasSHA()

// roundConstants are those of SHA-256: the fractions of the cube roots of the first primes.
var roundConstants = func() (k [64]uint32) {
	for i, n := 0, int64(2); i < len(k); n++ {
		if big.NewInt(n).ProbablyPrime(0) { // which is exact for small numbers
			k[i], i = uint32(uint64(math.Cbrt(float64(n))*(1<<32))), i+1
		}
	}
	return k
}()

// hashPair hashes two padded inputs of one length.
//
//go:noescape
func hashPair(toA, toB *Digest, a, b *byte, bytes int, constants *[64]uint32)

func hasSHA() bool

// hashTogether hashes two padded inputs, and reports whether it could.
func hashTogether(toA, toB *Digest, a, b []byte) bool {
	can := hasPairs && len(a) == len(b)
	if can {
		hashPair(toA, toB, &a[0], &b[0], len(a), &roundConstants)
	}
	return can
}
