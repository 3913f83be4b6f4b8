// Package sets names sets of small numbers by number. A hundred million states
// can then each hold a set in four bytes, and an operation on two sets is done
// once, however often it is asked for. It is safe for concurrent use.
//
// A set is stored as the words of a bitmap that are not zero, so it pays to give
// things that go together numbers that are close together.
package sets

import (
	"iter"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/verdict-project/verdict/check/internal/table"
)

// Set is the number of a set in one Store.
type Set uint32

// Empty is the empty set, in any Store.
const Empty Set = 0

// Store holds each set once.
type Store struct {
	sets          table.Index[string, []word]
	unions, meets *Cache
}

// word holds the members from 64*at on.
type word struct{ at, bits uint64 }

// scratch is the number of words that fit on the stack while a set is made.
const scratch = 128

// NewStore returns a store that suits about size users of sets.
func NewStore(size int) *Store {
	s := &Store{unions: NewCache(size), meets: NewCache(size / 16)}
	s.intern(nil)
	return s
}

// intern makes a copy, so that its callers' words can stay on the stack.
func (s *Store) intern(words []word) Set {
	copied := append([]word(nil), words...)
	return Set(s.sets.Intern(keyOf(copied), func(_ uint32, kept *[]word) { *kept = copied }))
}

// keyOf shares the memory of words.
func keyOf(words []word) string {
	return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*int(unsafe.Sizeof(word{})))
}

func (s *Store) words(a Set) []word { return *s.sets.At(uint32(a)) }

// Of returns the set with those members.
func (s *Store) Of(members table.Bits) Set {
	words := make([]word, 0, scratch)
	for at, bits := range members {
		if bits != 0 {
			words = append(words, word{uint64(at), bits})
		}
	}
	return s.intern(words)
}

// All yields a set's members in rising order.
func (s *Store) All(a Set) iter.Seq[uint32] { return s.Outside(a, nil) }

// Outside yields the members of a that b lacks.
func (s *Store) Outside(a Set, b table.Bits) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, w := range s.words(a) {
			for rest := w.bits &^ b.Word(int(w.at)); rest != 0; rest &= rest - 1 {
				if !yield(uint32(w.at)*64 + uint32(bits.TrailingZeros64(rest))) {
					return
				}
			}
		}
	}
}

// Touches reports whether a and b have a member in common.
func (s *Store) Touches(a Set, b table.Bits) bool {
	return slices.ContainsFunc(s.words(a), func(w word) bool { return w.bits&b.Word(int(w.at)) != 0 })
}

// Within returns the members of a that are in any of the others.
func (s *Store) Within(a Set, others []table.Bits) Set {
	out := make([]word, 0, scratch)
	for _, w := range s.words(a) {
		var either uint64
		for _, other := range others {
			either |= other.Word(int(w.at))
		}
		if w.bits &= either; w.bits != 0 {
			out = append(out, w)
		}
	}
	return s.internOr(out, a, a)
}

// Union returns the members of either set.
func (s *Store) Union(a, b Set) Set {
	if a, b = min(a, b), max(a, b); a == b || a == Empty {
		return b
	}
	return s.unions.Get(uint32(a), uint32(b), func() Set {
		x, y, out := s.words(a), s.words(b), make([]word, 0, 2*scratch)
		for len(x) > 0 && len(y) > 0 {
			switch {
			case x[0].at < y[0].at:
				out, x = append(out, x[0]), x[1:]
			case x[0].at > y[0].at:
				out, y = append(out, y[0]), y[1:]
			default:
				out, x, y = append(out, word{x[0].at, x[0].bits | y[0].bits}), x[1:], y[1:]
			}
		}
		return s.internOr(append(append(out, x...), y...), a, b)
	})
}

// Meet returns the members of both sets.
func (s *Store) Meet(a, b Set) Set {
	if a, b = min(a, b), max(a, b); a == b || a == Empty {
		return a
	}
	return s.meets.Get(uint32(a), uint32(b), func() Set {
		y, out := s.words(b), make([]word, 0, 8)
		for _, w := range s.words(a) {
			for len(y) > 0 && y[0].at < w.at {
				y = y[1:]
			}
			if len(y) > 0 && y[0].at == w.at && y[0].bits&w.bits != 0 {
				out = append(out, word{w.at, y[0].bits & w.bits})
			}
		}
		return s.internOr(out, a, b)
	})
}

// internOr spares the shared table when the result is a or b, as it mostly is.
func (s *Store) internOr(words []word, a, b Set) Set {
	switch keyOf(words) {
	case keyOf(s.words(a)):
		return a
	case keyOf(s.words(b)):
		return b
	}
	return s.intern(words)
}
