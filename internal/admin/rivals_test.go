package admin

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

func TestTheFirstRivalIsFoundAcrossRunsOfAnySize(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		slots := rivals{perRun: rapid.IntRange(1, 9).Draw(r, "per run")}
		var lines []Decision
		var want [2]int
		for i := range rapid.IntRange(0, 30).Draw(r, "lines") {
			d := Decision{Slot: fmt.Sprint(rapid.IntRange(0, 99).Draw(r, "slot")), Proposal: paxos.Proposal{Value: fmt.Sprint(rapid.Bool().Draw(r, "value"))}}
			for j, earlier := range lines {
				if earlier.Slot == d.Slot && earlier != d && want[1] == 0 {
					want = [2]int{j + 1, i + 1}
				}
			}
			if lines = append(lines, d); slots.add(i+1, d) != nil {
				r.Fatal("not added")
			}
		}
		if first, second, err := slots.find(t.Context()); err != nil || want != [2]int{first, second} {
			r.Fatalf("found %d and %d, want %v: %v", first, second, want, err)
		}
	})
}
