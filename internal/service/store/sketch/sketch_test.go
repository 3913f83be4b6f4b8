package sketch_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/store/sketch"
)

// compare sketches two sets that share some hashes, sends one at the given width,
// and reports whether their difference could be read. A wrong one fails the test.
func compare(t *testing.T, rng *rand.Rand, w sketch.Width, onlyOurs, onlyTheirs int) bool {
	t.Helper()
	ours, theirs, want := sketch.New(sketch.Full), sketch.New(sketch.Full), map[sketch.Digest]bool{}
	draw := func() sketch.Digest { return sketch.Digest{rng.Uint64(), rng.Uint64()} }
	for range 100 {
		shared, replaced := draw(), draw()
		ours.Add(replaced)
		ours.Add(shared)
		theirs.Add(shared)
		ours.Remove(replaced)
	}
	for range onlyOurs {
		h := draw()
		ours.Add(h)
		want[h] = true
	}
	for range onlyTheirs {
		theirs.Add(draw())
	}
	sent := wire.NewReader(theirs.Fold(w).Append(nil))
	got, read := ours.Fold(w).Against(sketch.Read(&sent))
	if read && (!maps.Equal(got.Ours, want) || got.Theirs != onlyTheirs) {
		t.Fatalf("read a difference of %d and %d as one of %d and %d", onlyOurs, onlyTheirs, len(got.Ours), got.Theirs)
	}
	return read
}

func TestADifferenceIsReadRightOrNotAtAll(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		w := sketch.Narrow << rng.IntN(5)
		compare(t, rng, w, rng.IntN(w.Capacity()), rng.IntN(w.Capacity()))
	}
}

func TestTheWidthForADifferenceNearlyAlwaysReadsIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for _, size := range []int{0, 1, 12, 48, 150, 300} {
		failed := 0
		for range 500 {
			if !compare(t, rng, sketch.WidthFor(size), size-size/3, size/3) {
				failed++
			}
		}
		if failed > 15 {
			t.Errorf("%d of 500 differences of %d could not be read", failed, size)
		}
	}
}

func TestEditsThatWaitGiveTheSketchOfTheSetThatTheyLeave(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	live := sketch.NewLive(sketch.New(sketch.Full))
	var held [300]sketch.Digest // by slot
	for range 100 {
		for range rng.IntN(200) {
			slot := &held[rng.IntN(1+rng.IntN(len(held)))]
			e := sketch.Edit{Was: *slot, Now: sketch.Digest{rng.Uint64(), rng.Uint64()}}
			live.Apply(e)
			*slot = e.Now
		}
		want := sketch.New(sketch.Full)
		for _, h := range held {
			if h != (sketch.Digest{}) {
				want.Add(h)
			}
		}
		if !slices.Equal(live.Sketch(), want) {
			t.Fatal("it differs from a sketch made afresh")
		}
	}
}

// Sums are linear, so whoever could choose hashes could make some cancel.
func TestHashesThatCancelInEveryCellAreNotTakenForNoDifference(t *testing.T) {
	ours, theirs := sketch.New(sketch.Full), sketch.New(sketch.Full)
	ours.Add(sketch.Digest{0, 1})
	ours.Add(sketch.Digest{0, 40})
	theirs.Add(sketch.Digest{0, 20})
	theirs.Add(sketch.Digest{0, 21})
	if got, read := ours.Against(theirs); read {
		t.Errorf("read %+v", got)
	}
}
