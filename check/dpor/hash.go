package dpor

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// set is a set of messages, by id. It is never changed once made.
type set []uint64

func (s set) has(id int) bool { return id/64 < len(s) && s[id/64]&(1<<(id%64)) != 0 }

func (s set) with(id int) set {
	next := make(set, max(len(s), id/64+1))
	copy(next, s)
	next[id/64] |= 1 << (id % 64)
	return next
}

func (s set) within(other set) bool {
	for i, word := range s {
		if i < len(other) {
			word &^= other[i]
		}
		if word != 0 {
			return false
		}
	}
	return true
}

func (s set) meets(other set) bool {
	for i := range min(len(s), len(other)) {
		if s[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

func (s set) union(other set) set {
	if len(s) < len(other) {
		s, other = other, s
	}
	if other.within(s) {
		return s
	}
	next := slices.Clone(s)
	for i, word := range other {
		next[i] |= word
	}
	return next
}

func (s set) minus(other set) set {
	next := slices.Clone(s)
	for i := range min(len(s), len(other)) {
		next[i] &^= other[i]
	}
	return next
}

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(i*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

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

// cost holds a count for each budget, in six bits each.
type cost uint64

const (
	maxBudgets = 10
	maxBudget  = 30 // so that one more still leaves the top bit clear
)

func unit(budget int) cost { return 1 << (6 * budget) }

// within compares every count at once: a count that borrows loses its top bit.
func (c cost) within(limit cost) bool {
	const tops = 0o40404040404040404040
	return (limit|tops-c)&tops == tops
}
