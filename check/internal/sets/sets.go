// Package sets names sets of small numbers by number. A hundred million states
// can then each hold a set in four bytes, and an operation on two sets is done
// once, however often it is asked for. It is safe for concurrent use.
package sets

import (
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
	members       table.Index[string, []uint32]
	unions, meets *Cache
}

// NewStore returns a store that suits about size users of sets.
func NewStore(size int) *Store {
	s := &Store{unions: NewCache(size), meets: NewCache(size)}
	s.Of(nil)
	return s
}

// Of returns the set with those members. It sorts them, and does not keep the slice.
func (s *Store) Of(members []uint32) Set {
	if !slices.IsSorted(members) {
		slices.Sort(members)
	}
	members = slices.Compact(members)
	if id, ok := s.members.Find(keyOf(members)); ok {
		return Set(id)
	}
	members = slices.Clone(members)
	return Set(s.members.Intern(keyOf(members), func(_ uint32, kept *[]uint32) { *kept = members }))
}

// keyOf shares the memory of members.
func keyOf(members []uint32) string {
	return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(members))), 4*len(members))
}

// Members returns a set's members in rising order. They must not be changed.
func (s *Store) Members(a Set) []uint32 { return *s.members.At(uint32(a)) }

// Where returns the members of a that keep accepts.
func (s *Store) Where(a Set, keep func(member uint32) bool) Set {
	all := s.Members(a)
	kept := make([]uint32, 0, 256)
	for _, member := range all {
		if keep(member) {
			kept = append(kept, member)
		}
	}
	if len(kept) == len(all) {
		return a
	}
	return s.Of(kept)
}

// Union returns the members of either set.
func (s *Store) Union(a, b Set) Set {
	if a, b = min(a, b), max(a, b); a == b || a == Empty {
		return b
	}
	return s.unions.Get(uint32(a), uint32(b), func() Set { return s.combine(a, b, true) })
}

// Meet returns the members of both sets.
func (s *Store) Meet(a, b Set) Set {
	if a, b = min(a, b), max(a, b); a == b || a == Empty {
		return a
	}
	return s.meets.Get(uint32(a), uint32(b), func() Set { return s.combine(a, b, false) })
}

// combine keeps the members of both sets, and with either those of just one too.
func (s *Store) combine(a, b Set, either bool) Set {
	x, y, out := s.Members(a), s.Members(b), make([]uint32, 0, 512)
	for len(x) > 0 && len(y) > 0 {
		first, second := x[0], y[0]
		if either || first == second {
			out = append(out, min(first, second))
		}
		if first <= second {
			x = x[1:]
		}
		if second <= first {
			y = y[1:]
		}
	}
	if either {
		out = append(append(out, x...), y...)
	}
	switch len(out) {
	case len(s.Members(a)):
		return a
	case len(s.Members(b)):
		return b
	}
	return s.Of(out)
}
