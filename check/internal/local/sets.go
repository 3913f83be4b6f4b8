package local

import (
	"iter"
	"math/bits"
	"slices"
)

// Spent holds a count for each budget, packed so that two can be added or
// compared in one instruction.
type Spent uint64

const (
	// MostBudgets is the number of budgets that fit, and MostSpent the greatest
	// limit that one may have.
	MostBudgets = 10
	MostSpent   = 30

	laneBits = 6
	// guards has the top bit of each lane, which no count reaches.
	guards Spent = 0o40404040404040404040
)

// Budget is the number of a budget, or Free.
type Budget uint8

// Free is the Budget of a step that costs nothing.
const Free Budget = MostBudgets

// One returns the cost of a step that spends from b.
func (b Budget) One() Spent { return 1 << (laneBits * b % 64) & (1<<(laneBits*Free) - 1) }

// Of returns the count for one budget.
func (s Spent) Of(b Budget) int { return int(s >> (laneBits * b) % (1 << laneBits)) }

// Within reports whether no count of s is above that of limit.
func (s Spent) Within(limit Spent) bool { return ((limit|guards)-s)&guards == guards }

// Valid reports whether s could have come from adding up costs.
func (s Spent) Valid() bool { return s&guards == 0 && s < guards }

// Max returns the greater of each count.
func (s Spent) Max(other Spent) (greater Spent) {
	for b := range Free {
		greater += b.One() * Spent(max(s.Of(b), other.Of(b)))
	}
	return greater
}

// Min returns the lesser of each count.
func (s Spent) Min(other Spent) Spent {
	if s.Within(other) {
		return s
	}
	return s + other - s.Max(other)
}

// Point is a state of a node, with what the node has spent to get there.
type Point struct {
	State State
	Spent Spent
}

// Set is a set of points, in the order in which they were added. A point covers every point with the same
// state and more spent, since that one can take no step that it cannot. The zero Set is empty. It is not safe
// for concurrent use.
type Set struct {
	Points []Point
	// slots is a hash table of places in Points, plus one.
	slots []int32
}

// Reset empties the set, and keeps its memory.
func (s *Set) Reset() {
	s.Points = s.Points[:0]
	s.slots = s.slots[:min(len(s.slots), 64)]
	clear(s.slots)
}

// Find yields the places in Points of the points with that state.
func (s *Set) Find(state State) iter.Seq[int] {
	return func(yield func(int) bool) {
		if len(s.slots) == 0 {
			return
		}
		for i := s.home(state); s.slots[i] != 0; i = (i + 1) & (len(s.slots) - 1) {
			if at := int(s.slots[i] - 1); s.Points[at].State == state && !yield(at) {
				return
			}
		}
	}
}

// Covers reports whether the set has a point with p's state that has spent no more.
func (s *Set) Covers(p Point) bool {
	for at := range s.Find(p.State) {
		if s.Points[at].Spent.Within(p.Spent) {
			return true
		}
	}
	return false
}

// Add adds p unless it is covered, and reports whether it did.
func (s *Set) Add(p Point) bool {
	if s.Covers(p) {
		return false
	}
	if 2*len(s.Points) >= len(s.slots) {
		size := max(4*len(s.slots), 64)
		s.slots = append(s.slots[:0], make([]int32, size)...)
		for at := range s.Points {
			s.place(at)
		}
	}
	s.Points = append(s.Points, p)
	s.place(len(s.Points) - 1)
	return true
}

// Cheapest returns the index of a point that covers p, or -1. Which point that is does not depend on the order
// in which they were added.
func (s *Set) Cheapest(p Point) int {
	best := -1
	for at := range s.Find(p.State) {
		if spent := s.Points[at].Spent; spent.Within(p.Spent) && (best < 0 || spent < s.Points[best].Spent) {
			best = at
		}
	}
	return best
}

func (s *Set) place(at int) {
	i := s.home(s.Points[at].State)
	for s.slots[i] != 0 {
		i = (i + 1) & (len(s.slots) - 1)
	}
	s.slots[i] = int32(at + 1)
}

func (s *Set) home(state State) int {
	return int(uint64(state)*0x9e3779b97f4a7c15>>32) & (len(s.slots) - 1)
}

// Clone returns a copy of the set.
func (s *Set) Clone() Set { return Set{slices.Clone(s.Points), slices.Clone(s.slots)} }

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

// ByEffect holds a value for some effects. It is quicker than a map, and takes four bytes for each
// effect that there is. The zero ByEffect is empty. It is not safe for concurrent use.
type ByEffect[T any] struct {
	// Effects lists those that have a value.
	Effects []Effect
	values  []T
	places  []int32 // in values, plus one
}

// At returns the value for an effect, which is valid until the next call. If it is fresh, the caller must set
// it: it may be left over from before the last Reset, so that its memory can be used again.
func (m *ByEffect[T]) At(e Effect) (value *T, fresh bool) {
	if int(e) < len(m.places) && m.places[e] != 0 {
		return &m.values[m.places[e]-1], false
	}
	m.places = append(m.places, make([]int32, max(int(e)+1-len(m.places), 0))...)
	if m.Effects = append(m.Effects, e); len(m.values) < len(m.Effects) {
		m.values = append(m.values, *new(T))
	}
	m.places[e] = int32(len(m.Effects))
	return &m.values[len(m.Effects)-1], true
}

// Reset empties m, and keeps its memory.
func (m *ByEffect[T]) Reset() {
	for _, e := range m.Effects {
		m.places[e] = 0
	}
	m.Effects = m.Effects[:0]
}
