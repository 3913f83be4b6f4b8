package crosscheck

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// outcomes is all that can be seen of a system's runs.
type outcomes struct {
	goals    map[string]bool
	monitors map[string]check.Monitor // by key
	nodes    map[string]bool          // the keys of all nodes together
	broken   map[string]bool          // properties
}

// plainSearch is the reference: it takes every enabled step in every state, and
// skips only a state that equals an earlier one in every respect. It reports
// false if there are more states than the limit.
func plainSearch(sys *check.System, limit int) (outcomes, bool) {
	found := outcomes{nodes: map[string]bool{}, goals: map[string]bool{}, monitors: map[string]check.Monitor{}, broken: map[string]bool{}}
	seen := map[string]bool{}
	for queue := []*check.Run{sys.Start()}; len(queue) > 0; queue = queue[1:] {
		if len(seen) > limit {
			return found, false
		}
		run := queue[0]
		found.monitors[snapshot.Key(run.Monitor)] = run.Monitor
		found.nodes[snapshot.Key(run.Nodes)] = true
		for _, step := range run.Enabled() {
			next := snapshot.Clone(new(snapshot.Scope), run)
			effects, err := next.Do(step)
			if violation, ok := errors.AsType[*check.Violation](err); ok {
				found.broken[violation.Property] = true
				continue
			}
			for _, goal := range effects.Goals {
				found.goals[goal] = true
			}
			if key := keyOf(sys, next); !seen[key] {
				seen[key], queue = true, append(queue, next)
			}
		}
	}
	return found, true
}

func keyOf(sys *check.System, run *check.Run) string {
	inFlight := run.InFlight()
	slices.SortStableFunc(inFlight, func(a, b check.Step) int {
		if order := cmp.Or(a.From-b.From, a.Node-b.Node); order != 0 || sys.Network.Ordered() {
			return order
		}
		return cmp.Compare(a.Message, b.Message)
	})
	return snapshot.Key([]any{run.Nodes, run.Monitor, run.Left, fmt.Sprint(inFlight)})
}
