package iblt_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// compare sketches two sets that share some hashes, sends one at the given width,
// and reports whether their difference could be read. A wrong one fails the test.
func compare(t *testing.T, rng *rand.Rand, w iblt.Width, onlyOurs, onlyTheirs int) bool {
	t.Helper()
	ours, theirs, want := iblt.New(iblt.Full), iblt.New(iblt.Full), map[iblt.Digest]bool{}
	draw := func() iblt.Digest { return iblt.Digest{rng.Uint64(), rng.Uint64()} }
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
	got, read := ours.Fold(w).Against(iblt.Read(&sent))
	if read && (!maps.Equal(got.Ours, want) || len(got.Theirs) != onlyTheirs) {
		t.Fatalf("read a difference of %d and %d as one of %d and %d", onlyOurs, onlyTheirs, len(got.Ours), len(got.Theirs))
	}
	return read
}

func TestADifferenceIsReadRightOrNotAtAll(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		w := iblt.Narrow << rng.IntN(5)
		compare(t, rng, w, rng.IntN(w.Capacity()), rng.IntN(w.Capacity()))
	}
}

func TestTheWidthForADifferenceNearlyAlwaysReadsIt(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	for _, size := range []int{0, 1, 12, 48, 150, 300} {
		failed := 0
		for range 500 {
			if !compare(t, rng, iblt.WidthFor(size), size-size/3, size/3) {
				failed++
			}
		}
		if failed > 15 {
			t.Errorf("%d of 500 differences of %d could not be read", failed, size)
		}
	}
}

// Sums are linear, so whoever could choose hashes could make some cancel.
func TestHashesThatCancelInEveryCellAreNotTakenForNoDifference(t *testing.T) {
	ours, theirs := iblt.New(iblt.Full), iblt.New(iblt.Full)
	ours.Add(iblt.Digest{0, 1})
	ours.Add(iblt.Digest{0, 40})
	theirs.Add(iblt.Digest{0, 20})
	theirs.Add(iblt.Digest{0, 21})
	if got, read := ours.Against(theirs); read {
		t.Errorf("read %+v", got)
	}
}

// Hashes are stored, so the way for large records must give what the way for small ones would.
func TestAHashIsTheSameFunctionAtEverySize(t *testing.T) {
	record := bytes.Repeat([]byte("0123456"), 10_000)
	for _, slot := range []string{"a", strings.Repeat("n", 512)} {
		for _, size := range []int{0, 509, 510, 511, len(record)} {
			sum := sha256.Sum256(append(wire.AppendString(nil, slot), record[:size]...))
			want := iblt.Digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
			if got := iblt.Hash(slot, record[:size]); got != want {
				t.Errorf("a name of %d bytes and a record of %d: got %x, want %x", len(slot), size, got, want)
			}
		}
	}
}

func BenchmarkHash(b *testing.B) {
	for _, size := range []int{100, 4 << 10, 64 << 10} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			record := make([]byte, size)
			b.ReportAllocs()
			for b.Loop() {
				iblt.Hash("payment/42/capture", record)
			}
		})
	}
}
