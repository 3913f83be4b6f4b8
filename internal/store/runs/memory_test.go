package runs

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPiecesOfMemoryNeverOverlapAndAreAllGivenBack(t *testing.T) {
	random, before := rand.New(rand.NewPCG(1, 0)), len(arenas.all)
	var held []memory
	for range 5000 {
		m := allocate(1 + random.Int64N(1<<(12+random.IntN(12))))
		for _, other := range held {
			if m.arena != nil && m.arena == other.arena && m.at < other.at+len(other.bytes) && other.at < m.at+len(m.bytes) {
				t.Fatalf("%d bytes at %d overlap %d at %d", len(m.bytes), m.at, len(other.bytes), other.at)
			}
		}
		if held = append(held, m); len(held) > 200 {
			i := random.IntN(len(held))
			held[i].free()
			held = slices.Delete(held, i, i+1)
		}
	}
	if used := len(arenas.all) - before; used > 4 {
		t.Errorf("about 140 MB take %d arenas", used)
	}
	for _, m := range held {
		m.free()
	}
	if len(arenas.all) != before {
		t.Errorf("%d arenas are left", len(arenas.all)-before)
	}
}
