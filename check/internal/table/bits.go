package table

import (
	"iter"
	"math/bits"
	"slices"
)

// Bits is a set of small numbers. It is not safe for concurrent change.
type Bits []uint64

// Has reports whether i is in the set.
func (b Bits) Has(i uint32) bool { return int(i/64) < len(b) && b[i/64]&(1<<(i%64)) != 0 }

// Add puts i in the set.
func (b *Bits) Add(i uint32) {
	if int(i/64) >= len(*b) {
		*b = append(*b, make(Bits, int(i/64)+1-len(*b))...)
	}
	(*b)[i/64] |= 1 << (i % 64)
}

// AddAll puts the members of other in the set.
func (b *Bits) AddAll(other Bits) {
	*b = append(*b, make(Bits, max(len(other)-len(*b), 0))...)
	for i, word := range other {
		(*b)[i] |= word
	}
}

// Within reports whether b is a subset of other.
func (b Bits) Within(other Bits) bool {
	for i, word := range b {
		if i < len(other) {
			word &^= other[i]
		}
		if word != 0 {
			return false
		}
	}
	return true
}

// Meets reports whether the two sets have a member in common.
func (b Bits) Meets(other Bits) bool {
	for i := range min(len(b), len(other)) {
		if b[i]&other[i] != 0 {
			return true
		}
	}
	return false
}

// With returns a copy of b that also holds i.
func (b Bits) With(i uint32) Bits {
	next := make(Bits, max(len(b), int(i/64)+1))
	copy(next, b)
	next.Add(i)
	return next
}

// Union changes neither set, and may return one of them.
func (b Bits) Union(other Bits) Bits {
	if len(b) < len(other) {
		b, other = other, b
	}
	if other.Within(b) {
		return b
	}
	next := slices.Clone(b)
	next.AddAll(other)
	return next
}

// Minus returns a copy of b without the members of other.
func (b Bits) Minus(other Bits) Bits {
	next := slices.Clone(b)
	for i := range min(len(b), len(other)) {
		next[i] &^= other[i]
	}
	return next
}

// All yields the members in rising order.
func (b Bits) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// BitsOf returns the set of the given numbers.
func BitsOf[T ~uint32](members []T) (b Bits) {
	for _, i := range members {
		b.Add(uint32(i))
	}
	return b
}
