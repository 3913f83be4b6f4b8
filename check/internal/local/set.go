package local

import (
	"iter"
	"slices"
)

// Point is a state of a node, with what the node has spent to get there.
type Point struct {
	State State
	Spent Spent
}

// Set is a set of points in the order in which they were added. A point stands
// for the same state with more spent as well, since that can do nothing more.
// The zero Set is empty. It is not safe for concurrent use.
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

// Covers reports whether some point in the set stands for p.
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

// Cheapest returns the place of a point that stands for p, or -1. Which point that
// is does not depend on the order in which they were added.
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
