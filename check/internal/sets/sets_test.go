package sets_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check/internal/sets"
	"github.com/verdict-project/verdict/check/internal/table"
)

// The programs of the cross-check have too few stages to fill one word, or a cache.
func TestSetsOfManyWordsAgreeWithPlainLists(t *testing.T) {
	const universe = 700
	random, store := rand.New(rand.NewPCG(1, 2)), sets.NewStore(0)
	var pool []table.Bits
	for range 60 {
		var members table.Bits
		for range random.IntN(4) {
			for i, start := uint32(0), random.Uint32N(universe-90); i < 90; i += 1 + random.Uint32N(3) {
				members.Add(start + i)
			}
		}
		pool = append(pool, members)
	}
	where := func(keep func(uint32) bool) (members []uint32) {
		for i := range uint32(universe) {
			if keep(i) {
				members = append(members, i)
			}
		}
		return members
	}
	for range 10_000 {
		a, b := pool[random.IntN(len(pool))], pool[random.IntN(len(pool))]
		x, y := store.Of(a), store.Of(b)
		both := where(func(i uint32) bool { return a.Has(i) && b.Has(i) })
		either := where(func(i uint32) bool { return a.Has(i) || b.Has(i) })
		switch {
		case !slices.Equal(slices.Collect(store.All(store.Union(x, y))), either):
			t.Fatalf("the union of %v and %v", a, b)
		case store.Meet(x, y) != store.Of(table.BitsOf(both)) || store.Within(x, []table.Bits{nil, b}) != store.Meet(x, y):
			t.Fatalf("what %v and %v share", a, b)
		case store.Touches(x, b) != (len(both) > 0):
			t.Fatalf("whether %v touches %v", a, b)
		case !slices.Equal(slices.Collect(store.Outside(x, b)), where(func(i uint32) bool { return a.Has(i) && !b.Has(i) })):
			t.Fatalf("%v without %v", a, b)
		}
	}
}
