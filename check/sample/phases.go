package sample

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"

	"github.com/verdict-project/verdict/check"
)

func knob(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

var (
	kCut    = knob("CUT", 0.03)
	kLose   = knob("LOSE", 0.3)
	kStall  = knob("STALL", 0.08)
	kDup    = knob("DUP", 0.02)
	kSpend  = knob("SPEND", 0.75)
	kDrop   = knob("DROP", 0.1)
	kTail   = knob("TAIL", 3)
	kRecent = knob("RECENT", 0.5)
	kLate   = knob("LATE", 1)
)

// phased is one random run, in phases.
type phased struct {
	*schedule
	actions [][]check.Action // by node
	spun    []check.Step
	pending []check.Step
	aside   []check.Step

	side    []int
	stalled map[check.Step]bool

	cut, lose, stall, dup, drop, late float64
	weight                            map[string]float64
}

func playPhases(sys *check.System, seed uint64, n int64) *schedule {
	s := &phased{schedule: &schedule{run: sys.Start(), random: rand.New(rand.NewPCG(seed, uint64(n)))}, stalled: map[check.Step]bool{}}
	vary := func(mean float64) float64 { return 2 * mean * s.random.Float64() }
	s.cut, s.lose, s.stall, s.dup, s.drop, s.late = vary(kCut), vary(kLose), vary(kStall), vary(kDup), vary(kDrop), vary(kLate)
	s.weight = map[string]float64{}
	s.side = make([]int, len(sys.Nodes))
	for _, node := range s.run.Nodes {
		s.actions = append(s.actions, node.Actions())
	}
	for idle, phases := 0, 0; idle < int(kTail) && s.going() && phases < 200; phases++ {
		s.change()
		if step, ok := s.fault(); !ok {
			idle++
		} else if s.chance(kSpend) {
			s.do(step)
		}
		for s.going() && !s.chance(s.cut) {
			step, ok := s.next()
			if !ok {
				break
			}
			s.do(step)
		}
	}
	return s.schedule
}

func (s *phased) going() bool           { return s.violation == nil && len(s.steps) < maxSteps }
func (s *phased) chance(p float64) bool { return s.random.Float64() < p }

func (s *phased) change() {
	if s.chance(0.3) {
		return
	}
	clear(s.stalled)
	clear(s.side)
	if s.chance(0.8) {
		for _, node := range s.random.Perm(len(s.side))[:1+s.random.IntN(max(1, len(s.side)/2))] {
			s.side[node] = 1
		}
	}
	s.pending = slices.DeleteFunc(s.pending, func(m check.Step) bool {
		lost := s.chance(s.lose)
		if lost {
			s.aside = append(s.aside, m)
		}
		return lost
	})
	for len(s.aside) > 0 && s.chance(s.late/(1+s.late)) {
		i := s.random.IntN(len(s.aside))
		s.pending, s.aside = append(s.pending, s.aside[i]), slices.Delete(s.aside, i, i+1)
	}
	s.spun = s.spun[:0]
}

func (s *phased) fault() (check.Step, bool) {
	var best check.Step
	score := -1.0
	recent := len(s.steps) > 0 && s.chance(kRecent)
	var budgets []string
	for _, actions := range s.actions {
		for _, a := range actions {
			if a.Budget != "" && s.run.Left[a.Budget] > 0 && !slices.Contains(budgets, a.Budget) {
				for range s.run.Left[a.Budget] {
					budgets = append(budgets, a.Budget)
				}
			}
		}
	}
	if len(budgets) == 0 {
		return best, false
	}
	budget := budgets[s.random.IntN(len(budgets))]
	for id, actions := range s.actions {
		for _, a := range actions {
			if a.Budget == budget {
				x := s.random.Float64()
				if recent && s.steps[len(s.steps)-1].Node == id {
					x++
				}
				if x > score {
					best, score = check.Step{Node: id, Action: a.Name}, x
				}
			}
		}
	}
	return best, true
}

func (s *phased) next() (check.Step, bool) {
	if len(s.sent) > 0 && s.chance(s.dup) {
		return s.sent[len(s.sent)-1-s.random.IntN(1+s.random.IntN(len(s.sent)))], true
	}
	var ready []check.Step
	for _, m := range s.pending {
		if s.side[m.From] == s.side[m.Node] {
			ready = append(ready, m)
		}
	}
	for id, actions := range s.actions {
		for _, a := range actions {
			step := check.Step{Node: id, Action: a.Name}
			if a.Budget != "" || slices.Contains(s.spun, step) {
				continue
			}
			stalled, drawn := s.stalled[step]
			if !drawn {
				stalled = s.chance(s.stall)
				s.stalled[step] = stalled
			}
			if !stalled {
				ready = append(ready, step)
			}
		}
	}
	if len(ready) == 0 {
		return check.Step{}, false
	}
	return ready[s.random.IntN(len(ready))], true
}

func (s *phased) do(step check.Step) {
	effects, err := s.run.Do(step)
	s.steps, s.goals = append(s.steps, step), append(s.goals, effects.Goals...)
	if violation, ok := errors.AsType[*check.Violation](err); ok {
		s.violation, violation.Steps = violation, s.steps
		return
	}
	s.pending = slices.DeleteFunc(s.pending, func(m check.Step) bool { return m == step })
	for _, m := range effects.Sent {
		delivery := m.Delivery()
		if !slices.Contains(s.sent, delivery) {
			s.sent = append(s.sent, delivery)
		}
		if s.chance(s.drop) {
			s.aside = append(s.aside, delivery)
		} else if !slices.Contains(s.pending, delivery) {
			s.pending = append(s.pending, delivery)
		}
	}
	s.actions[step.Node] = s.run.Nodes[step.Node].Actions()
	if step.Action != "" && slices.Contains(s.actions[step.Node], check.Action{Name: step.Action}) {
		s.spun = append(s.spun, step)
	} else {
		s.spun = slices.DeleteFunc(s.spun, func(a check.Step) bool { return a.Node == step.Node && s.chance(0.3) })
	}
}
