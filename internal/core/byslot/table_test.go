package byslot_test

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/core/byslot"
)

func TestATableBehavesLikeAMapAsItFillsAndEmpties(t *testing.T) {
	var table byslot.Table[int]
	want, chance := map[string]int{}, rand.New(rand.NewPCG(1, 2))
	for step := 1; step < 40_000; step++ {
		n := chance.IntN(1 + step/100)
		slot := strings.Repeat("x", n%20) + strconv.Itoa(n) + strings.Repeat("y", n%11)
		if got := table.Get(slot); got != want[slot] || table.Len() != len(want) {
			t.Fatalf("step %d: %q has %d among %d, want %d among %d", step, slot, got, table.Len(), want[slot], len(want))
		}
		if chance.IntN(3) == 0 {
			table.Delete(slot)
			delete(want, slot)
		} else if want[slot] == 0 {
			table.Add(slot, step)
			want[slot] = step
		}
		if step%1000 != 0 {
			continue
		}
		seen := map[string]int{}
		for slot, value := range table.All {
			seen[slot] = value
			table.Delete(slot)
		}
		if !maps.Equal(seen, want) {
			t.Fatalf("step %d: a loop that deletes saw %v, want %v", step, seen, want)
		}
		clear(want)
	}
}
