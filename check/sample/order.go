package sample

import (
	"math/rand/v2"

	"github.com/verdict-project/verdict/check"
)

// order chooses which of the steps that are ready goes next.
type order interface {
	pick(ready []candidate, now int) int
}

// newOrder draws one run's way of choosing. Each finds bugs that another is slow to.
func newOrder(random *rand.Rand, length int) order {
	kind := []string{"pct", "pos", "age", "walk"}[random.IntN(4)]
	if forced != "" {
		kind = forced
	}
	switch kind {
	case "pct":
		return &lanes{random: random, changes: float64(1+random.IntN(6)) / float64(length), priority: map[lane]float64{}}
	case "pos":
		return racing{random}
	case "age":
		return fixed{}
	}
	return walk{random}
}

func highest(ready []candidate) int {
	best := 0
	for i := range ready {
		if ready[i].priority > ready[best].priority {
			best = i
		}
	}
	return best
}

// lanes is PCT (Burckhardt et al. 2010), with each link of the network and each
// kind of action as a thread: lanes have fixed priorities, and at a few random
// moments the one that is running drops below all others.
type lanes struct {
	random   *rand.Rand
	changes  float64 // the chance of that, at each step
	priority map[lane]float64
}

type lane struct {
	node, from int
	action     string
}

func laneOf(step check.Step) lane { return lane{step.Node, step.From, step.Action} }

func (l *lanes) pick(ready []candidate, now int) int {
	for i, c := range ready {
		if _, known := l.priority[laneOf(c.Step)]; !known {
			l.priority[laneOf(c.Step)] = l.random.Float64()
		}
		ready[i].priority = l.priority[laneOf(c.Step)]
	}
	best := highest(ready)
	if l.random.Float64() < l.changes {
		l.priority[laneOf(ready[best].Step)] = -float64(now)
	}
	return best
}

// racing is partial-order sampling (Yuan et al. 2018): a step keeps its priority
// until one that races with it is taken.
type racing struct{ random *rand.Rand }

func (r racing) pick(ready []candidate, _ int) int {
	best := highest(ready)
	for i := range ready {
		if ready[i].Node == ready[best].Node {
			ready[i].priority = r.random.Float64()
		}
	}
	return best
}

// fixed leaves each step the priority that it drew, so delays have a long tail.
type fixed struct{}

func (fixed) pick(ready []candidate, _ int) int { return highest(ready) }

// walk chooses uniformly.
type walk struct{ random *rand.Rand }

func (w walk) pick(ready []candidate, _ int) int { return w.random.IntN(len(ready)) }
