package recent

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestRecordsAreSortedAsTheirNamesAre(t *testing.T) {
	random, sorted := rand.New(rand.NewPCG(1, 2)), Sorter{Spend: func(int) {}}
	prefixes := []string{"", "a", "payment/", "payment/2025-03-14/", strings.Repeat("é", 200)}
	for _, size := range []int{0, 1, fewNames, fewNames + 1, 255, 256, 257, 3 * spendWords, 40} {
		for _, alphabet := range []string{"\x00", "\x00\x01\xff", "0123456789abcdef"} {
			var names, got []string
			sorted.Records = sorted.Records[:0]
			for range size {
				name := []byte(prefixes[random.IntN(len(prefixes))])
				for range random.IntN(20) {
					name = append(name, alphabet[random.IntN(len(alphabet))])
				}
				names, sorted.Records = append(names, string(name)), append(sorted.Records, Held{Slot: string(name)})
			}
			for record := range sorted.InOrder {
				got = append(got, record.Slot)
			}
			if slices.Sort(names); !slices.Equal(got, names) {
				t.Errorf("%d names of the letters %q are out of order", size, alphabet)
			}
		}
	}
}
