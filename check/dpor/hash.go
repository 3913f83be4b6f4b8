package dpor

import (
	"encoding/binary"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// hash identifies a value by its content, in 128 bits. That of a set is the sum
// of its members', so it does not depend on the order in which they were met.
type hash [2]uint64

func hashOf(v any) hash {
	sum := snapshot.Sum(v)
	return hash{binary.LittleEndian.Uint64(sum[:8]), binary.LittleEndian.Uint64(sum[8:])}
}

func (h hash) plus(other hash) hash { return hash{h[0] + other[0], h[1] + other[1]} }

// then returns the hash of the ordered pair of h and next.
func (h hash) then(next hash) hash {
	a := scramble(scramble(h[0]+0x9e3779b97f4a7c15) + next[0])
	b := scramble(scramble(h[1]+0xd1b54a32d192ed03) + next[1] + a)
	return hash{a + b, b}
}

// scramble is the bijection that ends SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
