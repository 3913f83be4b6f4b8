package runs

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/FastFilter/xorfilter"
)

// wideFuse returns the wide filter that formats 5 and 6 stored.
func wideFuse(t *testing.T, hashes []uint64) []byte {
	built, err := xorfilter.NewBinaryFuse[uint16](slices.Clone(hashes))
	if err != nil {
		t.Fatal(err)
	}
	b := order.AppendUint32(order.AppendUint32(order.AppendUint64(nil, built.Seed), built.SegmentLength), built.SegmentCount)
	b, _ = binary.Append(order.AppendUint32(b, 2), order, built.Fingerprints)
	return b
}

func TestAWideFilterOfAnyFormatPassesItsSlotsAndFewOthersWholeOrHalved(t *testing.T) {
	const tries = 200_000
	random := rand.New(rand.NewPCG(1, 0))
	for _, slots := range []int{1, 42, 43, 1000, 50_000} {
		hashes := make([]uint64, slots)
		for i := range hashes {
			hashes[i] = random.Uint64()
		}
		for format, content := range map[int][]byte{6: wideFuse(t, hashes), 7: appendBloom(nil, hashes, func() {})} {
			var whole filter
			if !whole.decode(content) {
				t.Fatalf("the filter of %d slots in format %d is not read", slots, format)
			}
			half := whole.half()
			for f, most := range map[*filter]int{&whole: tries / 5000, &half: tries / 200} {
				passed := 0
				for range tries {
					if f.passesAll([]uint64{random.Uint64()}) {
						passed++
					}
				}
				if own := f.passesAll(hashes); !own || passed > most {
					t.Errorf("format %d, %d slots, halved %t: its own pass: %t; so do %d of %d others", format, slots, f.halved, own, passed, tries)
				}
			}
			half.memory.free()
		}
	}
}
