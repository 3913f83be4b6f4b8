package merge

import (
	"cmp"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// targets is the graph of silent steps among the points that some steps lead to.
type targets struct {
	local.Set
	// The successors of point i are next[first[i]:first[i+1]].
	first, next      []int32
	entered, covered []bool
}

// sources returns, in a canonical order, those of the steps' targets that silent
// steps do not lead to from the others. That is where the states of a flush go: a
// reply sent with further requests already taken in, or half counted, adds nothing
// to the same reply sent first.
func (w *walk) sources(steps []step) (sources []local.Point) {
	t := w.linkTargets(steps)
	byContent := func(a, b local.Point) int {
		return cmp.Or(cmp.Compare(a.Spent, b.Spent), w.graph.Compare(a.State, b.State))
	}
	take := func(at int32) {
		sources = append(sources, t.Points[at])
		t.cover(at)
	}
	var rest []int32
	for at := range int32(len(t.Points)) {
		if t.entered[at] {
			rest = append(rest, at)
		} else {
			take(at)
		}
	}
	// What is still not covered lies on or beyond a cycle.
	rest = slices.DeleteFunc(rest, func(at int32) bool { return t.covered[at] })
	slices.SortFunc(rest, func(a, b int32) int { return byContent(t.Points[a], t.Points[b]) })
	for _, at := range rest {
		if !t.covered[at] {
			take(at)
		}
	}
	slices.SortFunc(sources, byContent)
	return sources
}

func (t *targets) cover(at int32) {
	if !t.covered[at] {
		t.covered[at] = true
		for _, to := range t.next[t.first[at]:t.first[at+1]] {
			t.cover(to)
		}
	}
}

func (w *walk) linkTargets(steps []step) *targets {
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.to.Spent, b.to.Spent) })
	t := &w.targets
	t.Reset()
	for _, s := range steps {
		t.Add(s.to)
	}
	t.first, t.next = append(t.first[:0], 0), t.next[:0]
	t.entered = append(t.entered[:0], make([]bool, len(t.Points))...)
	t.covered = append(t.covered[:0], t.entered...)
	for _, from := range t.Points {
		if w.uses(Fold) && len(t.Points) > 1 {
			w.linkFrom(from)
		}
		t.first = append(t.first, int32(len(t.next)))
	}
	return t
}

func (w *walk) linkFrom(from local.Point) {
	t := &w.targets
	edges, _ := w.edges(from.State, w.inbox, from.Spent)
	for _, e := range edges {
		to, ok := w.follow(from, e)
		if !ok || e.To == from.State {
			continue
		}
		for at := range t.Find(to.State) {
			if to.Spent.Within(t.Points[at].Spent) && w.isSilent(e.Effect) {
				t.next, t.entered[at] = append(t.next, int32(at)), true
			}
		}
	}
}
