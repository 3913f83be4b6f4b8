package iblt_test

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/store/iblt"
)

func TestASetHashIsTheSumPlaceByPlaceOfWhatItsMembersAreStretchedTo(t *testing.T) {
	stretcher, err := aes.NewCipher([]byte("verdict set hash"))
	if err != nil {
		t.Fatal(err)
	}
	var hash iblt.SetHash
	var want [1024]uint16
	for i := range uint64(30) {
		h, sign := iblt.Digest{i, 7}, uint16(1)
		if i%3 == 0 {
			hash.Remove(h)
			sign = -sign
		} else {
			hash.Add(h)
		}
		numbers := make([]byte, 2*len(want))
		cipher.NewCTR(stretcher, h.Append(nil)).XORKeyStream(numbers, numbers)
		for j := range want {
			want[j] += sign * binary.LittleEndian.Uint16(numbers[2*j:])
		}
	}
	if encoded, _ := binary.Append(nil, binary.LittleEndian, want); !slices.Equal(hash.Append(nil), encoded) {
		t.Error("it is not")
	}
	// Stores keep set hashes and replicas exchange checks, so this must never change.
	if got := fmt.Sprintf("%x", hash.Check()); got != "1e4dc3cd820bd40725443736f053e33746751be4f67688144b4c763ac37e3086" {
		t.Errorf("the check is %s", got)
	}
}

// A counter that is about to carry out of its low 64 bits takes the portable code on every processor.
func TestEveryCounterIsStretchedAsTheLibraryDoesIt(t *testing.T) {
	stretcher, err := aes.NewCipher([]byte("verdict set hash"))
	if err != nil {
		t.Fatal(err)
	}
	rng := rand.New(rand.NewPCG(4, 4))
	for i := range uint64(300) {
		for _, low := range []uint64{rng.Uint64(), 1<<32 - i, -i} {
			h, want := iblt.Digest{rng.Uint64(), bits.ReverseBytes64(low)}, make([]byte, 2048)
			cipher.NewCTR(stretcher, h.Append(nil)).XORKeyStream(want, want)
			var hash iblt.SetHash
			if hash.Add(h); !slices.Equal(hash.Append(nil), want) {
				t.Fatalf("%x is stretched to something else", h)
			}
			if hash.Remove(h); hash != (iblt.SetHash{}) {
				t.Fatalf("%x is not taken out again", h)
			}
		}
	}
}

func TestTheSumsOfARangeAreAddedAndTakenOutWithoutItsMembers(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 5))
	whole, parts := newSums(), [2]*sums{newSums(), newSums()}
	for i := range 1000 {
		h := iblt.Digest{rng.Uint64(), rng.Uint64()}
		whole.add(h)
		parts[i%2].add(h)
	}
	sketch, hash := slices.Clone(whole.sketch), whole.hash
	sketch.Minus(parts[0].sketch)
	if hash.Minus(&parts[0].hash); hash != parts[1].hash || !slices.Equal(sketch, parts[1].sketch) {
		t.Error("what is left differs from the rest")
	}
	sketch.Plus(parts[0].sketch)
	if hash.Plus(&parts[0].hash); hash != whole.hash || !slices.Equal(sketch, whole.sketch) {
		t.Error("the parts do not add up to the whole")
	}
}

type sums struct {
	sketch iblt.Sketch
	hash   iblt.SetHash
}

func newSums() *sums { return &sums{sketch: iblt.New(iblt.Full)} }

func (s *sums) add(h iblt.Digest) {
	s.sketch.Add(h)
	s.hash.Add(h)
}

// BenchmarkRecord hashes and sums decisions of 100 bytes, 64 of a group at a time, among 200 groups.
func BenchmarkRecord(b *testing.B) {
	var groups [200]*sums
	for i := range groups {
		groups[i] = newSums()
	}
	slot, record := string(make([]byte, 40)), make([]byte, 60)
	for i := uint64(0); b.Loop(); i++ {
		binary.LittleEndian.PutUint64(record, i)
		groups[i/64%200].add(iblt.Hash(slot, record))
	}
}

func BenchmarkSetHash(b *testing.B) {
	var hash iblt.SetHash
	for i := uint64(0); b.Loop(); i++ {
		hash.Add(iblt.Digest{i, i})
	}
}
