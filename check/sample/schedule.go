package sample

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/verdict-project/verdict/check"
)

const maxSteps = 2000

// schedule is one random run. Every step that is ready has a priority, and the
// highest goes next. A step of low priority therefore waits long, which is how
// messages come to be overtaken or, as far as safety can tell, lost.
type schedule struct {
	run    *check.Run
	random *rand.Rand
	order  order

	ready []candidate
	// faults are the moments at which each budget is to be spent.
	faults     []fault
	duplicates float64 // the chance that a step repeats an old delivery
	sent       []check.Step

	steps     []check.Step
	goals     []string
	violation *check.Violation
}

type candidate struct {
	check.Step
	priority float64
}

type fault struct {
	budget string
	at     int
}

var forced = os.Getenv("SAMPLE_ORDER")

// play runs the nth schedule of a seed.
func play(sys *check.System, seed uint64, n int64, length int) *schedule {
	if forced == "" {
		return playPhases(sys, seed, n)
	}
	s := &schedule{run: sys.Start(), random: rand.New(rand.NewPCG(seed, uint64(n)))}
	s.order = newOrder(s.random, length)
	s.duplicates = []float64{0, 0.03, 0.15}[s.random.IntN(3)]
	for _, budget := range slices.Sorted(maps.Keys(sys.Budgets)) {
		for range min(sys.Budgets[budget], maxSteps) {
			s.faults = append(s.faults, fault{budget, s.random.IntN(length)})
		}
	}
	slices.SortStableFunc(s.faults, func(a, b fault) int { return a.at - b.at })
	for node := range sys.Nodes {
		s.offerActions(node)
	}
	for s.violation == nil && len(s.steps) < maxSteps {
		step, ok := s.choose()
		if !ok {
			break
		}
		s.take(step)
	}
	return s
}

func (s *schedule) choose() (check.Step, bool) {
	for i, f := range s.faults {
		if f.at > len(s.steps) && len(s.ready) > 0 {
			break
		}
		if step, ok := s.spend(f.budget); ok {
			s.faults = slices.Delete(s.faults, i, i+1)
			return step, true
		}
	}
	if len(s.sent) > 0 && s.random.Float64() < s.duplicates {
		return s.sent[s.random.IntN(len(s.sent))], true
	}
	if len(s.ready) == 0 {
		return check.Step{}, false
	}
	i := s.order.pick(s.ready, len(s.steps))
	step := s.ready[i].Step
	s.ready = slices.Delete(s.ready, i, i+1)
	return step, true
}

// spend picks an action that uses the budget. Half the time it prefers the node
// that moved last, whose work is the likeliest to be half done.
func (s *schedule) spend(budget string) (check.Step, bool) {
	var all, recent []check.Step
	for id, node := range s.run.Nodes {
		for _, action := range node.Actions() {
			if step := (check.Step{Node: id, Action: action.Name}); action.Budget == budget {
				all = append(all, step)
				if len(s.steps) > 0 && s.steps[len(s.steps)-1].Node == id {
					recent = append(recent, step)
				}
			}
		}
	}
	if len(recent) > 0 && s.random.IntN(2) == 0 {
		all = recent
	}
	if len(all) == 0 {
		return check.Step{}, false
	}
	return all[s.random.IntN(len(all))], true
}

func (s *schedule) take(step check.Step) {
	effects, err := s.run.Do(step)
	s.steps, s.goals = append(s.steps, step), append(s.goals, effects.Goals...)
	if violation, ok := errors.AsType[*check.Violation](err); ok {
		s.violation, violation.Steps = violation, s.steps
		return
	}
	for _, m := range effects.Sent {
		if delivery := m.Delivery(); !slices.Contains(s.sent, delivery) {
			s.sent = append(s.sent, delivery)
			s.offer(delivery)
		} else if s.random.IntN(2) == 0 {
			s.offer(delivery) // only sometimes, so that an exchange of resends dies out
		}
	}
	s.offerActions(step.Node)
}

// offerActions brings the node's free actions in ready up to date.
func (s *schedule) offerActions(node int) {
	actions := s.run.Nodes[node].Actions()
	s.ready = slices.DeleteFunc(s.ready, func(c candidate) bool {
		return c.Node == node && c.Action != "" && !slices.Contains(actions, check.Action{Name: c.Action})
	})
	for _, action := range actions {
		if action.Budget == "" {
			s.offer(check.Step{Node: node, Action: action.Name})
		}
	}
}

func (s *schedule) offer(step check.Step) {
	if !slices.ContainsFunc(s.ready, func(c candidate) bool { return c.Step == step }) {
		s.ready = append(s.ready, candidate{step, s.random.Float64()})
	}
}
