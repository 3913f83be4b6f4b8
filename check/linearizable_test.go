package check_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/check"
)

// queue is a specification whose state is a slice. An input of 0 removes, and any other adds.
func queue(items []int, input any) ([]int, any) {
	switch {
	case input != 0:
		return append(items, input.(int)), nil
	case len(items) == 0:
		return items, 0
	}
	first := items[0]
	return slices.Delete(items, 0, 1), first
}

// span is an operation of a history. It has not ended if to is 0.
type span struct {
	from, to      int
	input, output any
}

// linearizes tries every order of the operations, straight from the definition.
func linearizes(items []int, rest []*span) bool {
	if !slices.ContainsFunc(rest, func(s *span) bool { return s.to != 0 }) {
		return true
	}
	for i, first := range rest {
		next, output := queue(slices.Clone(items), first.input)
		if !slices.ContainsFunc(rest, func(s *span) bool { return s.to != 0 && s.to < first.from }) &&
			(first.to == 0 || output == first.output) && linearizes(next, slices.Concat(rest[:i], rest[i+1:])) {
			return true
		}
	}
	return false
}

func TestTheLinearizabilityMonitorObjectsJustWhenNoOrderFits(t *testing.T) {
	random, verdicts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 2000 {
		monitor, fits := check.Linearizable(nil, queue)(), true
		var history []*span
		var open [3]*span
		for now := 1; now <= 12 && fits; now++ {
			var event any
			client := random.IntN(len(open))
			if s := open[client]; s == nil {
				open[client] = &span{from: now, input: max(random.IntN(4)-1, 0)}
				history, event = append(history, open[client]), check.Call{ID: client % 2, Input: open[client].input}
			} else {
				if s.to, open[client] = now, nil; s.input == 0 {
					s.output = random.IntN(3)
				}
				event = check.Return{ID: client % 2, Output: s.output}
			}
			if fits = monitor.Observe(client/2, event) == nil; fits != linearizes(nil, history) {
				t.Fatalf("at event %d, the monitor says %v", now, fits)
			}
		}
		verdicts[fits]++
	}
	if verdicts[true] < 100 || verdicts[false] < 100 {
		t.Errorf("the histories are too much alike: %v", verdicts)
	}
}

func TestAHistoryThatIsNotWellFormedIsAViolation(t *testing.T) {
	read := check.Call{Input: check.Read{}}
	for _, events := range [][]any{{check.Return{}}, {read, read}} {
		if check.Judge(check.Register(0)(), 0, events) == nil {
			t.Errorf("%v was accepted", events)
		}
	}
}
