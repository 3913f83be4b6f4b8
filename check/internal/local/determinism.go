package local

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// A Graph caches the result of each step, so it assumes that handlers are deterministic. This file tests that
// in three ways: steps are repeated, each state is computed a second time before it is expanded, and random
// runs without the cache are compared with what the Graph predicts.

// defaultRepeats suffices for map order: Go walks a map of two entries in the other
// order one time in eight, and a hundred walks miss that once in 600,000 times.
const defaultRepeats = 100

// repeatCounts decides how often to repeat a step. The first steps of a search, and the first step of each
// kind, are repeated c.most times. The nth step of a kind is repeated c.most/n times. So a small system is
// tested hard throughout, and the cost in a large one grows only with the number of kinds.
type repeatCounts struct {
	most  int
	steps atomic.Int32
	kinds [1 << 14]atomic.Int32 // by hash
}

const (
	firstSteps = 256
	// Once a kind of step has used up its repeats, one in oneIn of its steps is still executed twice.
	oneIn = 64
)

// kind groups the steps that probably ran the same code.
type kind struct {
	node, input, effect, largestMap uint32
	touched                         bool
}

var seed = maphash.MakeSeed()

func (c *repeatCounts) of(k kind) int {
	count := &c.kinds[maphash.Comparable(seed, k)%uint64(len(c.kinds))]
	switch {
	case c.most <= 1:
		return 0
	case c.steps.Load() < firstSteps:
		c.steps.Add(1)
		count.Add(1)
		return c.most
	case int(count.Load()) < c.most:
		return c.most / int(count.Add(1))
	case rand.N(oneIn) == 0:
		return 1
	}
	return 0
}

// repeat fails unless the step that was just taken has the same result again and again.
func (t *Stepper) repeat(step Step, first Result) {
	k := kind{node: uint32(t.id), input: uint32(step.Input), effect: uint32(first.Effect), touched: first.Touched}
	if first.Touched {
		k.largestMap = uint32(t.stateKeys.LargestMap())
	}
	repeats := t.g.repeats.of(k)
	if repeats == 0 {
		return
	}
	calls, key := t.calls, t.stateKeys.Key(t.subject)
	defer func() { t.calls = calls }() // a report counts the work of the search alone
	if repeats == t.g.repeats.most && first.Touched {
		t.learn(step.Input, check.Effects{}) // slices and maps that are shared must be known before one is changed
	}
	for range repeats {
		again := t.resultOf(step, t.scan(step.Input)) // the first has learned what is shared
		difference := t.g.differentOutputs(first, again)
		if difference == "" && (again.Touched != first.Touched || again.Hash != first.Hash) {
			difference = t.stateKeys.Difference(key, t.subject)
		}
		if difference != "" {
			t.g.fail(cmp.Or(t.g.sharedUnchanged(), fmt.Errorf("%w: in one state of %s, %s has two results, which differ in %s",
				check.ErrNondeterministic, t.g.name(t.id), t.g.describe(t.id, step.Input), difference)))
			return
		}
	}
}

// differentOutputs says how two results differ in what they did outside the node, if they do.
func (g *Graph) differentOutputs(a, b Result) string {
	if a.Effect == b.Effect && (a.Objection == nil) == (b.Objection == nil) {
		return ""
	}
	return fmt.Sprintf("what it does: %s, or %s", g.outputsText(a), g.outputsText(b))
}

func (g *Graph) outputsText(r Result) string {
	var texts []string
	for _, o := range g.Outputs(r.Effect) {
		switch info := g.Output(o); info.Kind {
		case Message:
			texts = append(texts, fmt.Sprintf("sends %s to %s", info.Message.Delivery().Message, g.System.Nodes[info.Message.To]))
		case Events:
			texts = append(texts, "shows "+snapshot.Text(info.Events))
		case Goal:
			texts = append(texts, "reaches "+info.Goal+info.Mark)
		case Panic:
			texts = append(texts, "breaks "+info.Panic.Error())
		}
	}
	if r.Objection != nil {
		texts = append(texts, "objects that "+r.Objection.Detail)
	}
	return cmp.Or(strings.Join(texts, " and "), "nothing")
}

// repeatActions returns an error unless asking for a node's actions leaves it as it
// was, and gives the same ones again and again, in any order.
func (t *Stepper) repeatActions(first []check.Action) error {
	if t.dirty {
		key := t.stateKeys.Key(t.subject)
		t.undo()
		if field := t.stateKeys.Difference(key, t.subject); field != "" {
			return fmt.Errorf("%w: the Actions method of %s changes %s", check.ErrInvalid, t.g.name(t.id), field)
		}
	}
	names := uint32(0)
	for _, action := range first {
		names += uint32(maphash.String(seed, action.Name))
	}
	repeats := t.g.repeats.of(kind{node: uint32(t.id), input: names})
	if repeats > 0 {
		first = slices.Clone(first) // the node may use the slice again
	}
	for range repeats {
		again, err := t.g.System.Offered(t.id, t.subject.(check.Node))
		if t.dirty = true; err != nil {
			return err
		} else if !sameMembers(first, again) {
			return fmt.Errorf("%w: in one state, %s offers the actions %v, or %v", check.ErrNondeterministic, t.g.name(t.id), first, again)
		}
	}
	return nil
}

func sameMembers[T comparable](a, b []T) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(member T) bool { return !slices.Contains(b, member) })
}

// Confirm fails unless the state being visited has the hash that it had when it was first reached.
func (t *Stepper) Confirm(want snapshot.Hash) {
	if t.undo(); t.stateKeys.Sum(t.subject) != want {
		t.g.fail(cmp.Or(t.g.sharedUnchanged(), fmt.Errorf("%w: %s", check.ErrNondeterministic, t.divergence())))
	}
}

// divergence looks for the step of the path, and the field, that is not always the same.
func (t *Stepper) divergence() string {
	for range defaultRepeats {
		a, b := t.afresh(nil), t.afresh(nil)
		for _, in := range t.path {
			t.run(a, in)
			t.run(b, in)
			if field := t.stateKeys.Difference(t.stateKeys.Key(a), b); field != "" {
				return fmt.Sprintf("in one state of %s, %s has two results, which differ in %s", t.g.name(t.id), t.g.describe(t.id, in), field)
			}
		}
	}
	steps := []string{"the start"}
	for _, in := range t.path {
		steps = append(steps, t.g.describe(t.id, in))
	}
	return fmt.Sprintf("%s is not always in the same state after %s", t.g.name(t.id), strings.Join(steps, ", then "))
}

// plainSteps is the length of each of the random runs.
const plainSteps = 40

// compareWithPlainRuns returns an error unless so many random runs of whole systems, with
// nothing undone, do at each step what a graph says. That exposes state which keys leave
// out, such as a global that one node writes and another reads.
func compareWithPlainRuns(system *check.System, runs int) (err error) {
	g, invalid := newGraph(system, 1, false, func(cause error) { err = cmp.Or(err, cause) })
	if invalid != nil {
		return invalid
	}
	random, keys, offered := rand.New(rand.NewPCG(1, 1)), g.scope.NewEncoder(), map[State][]check.Action{}
	for ; runs > 0 && err == nil; runs-- {
		r := plainRun{Graph: g, keys: keys, offered: offered}
		for id := range g.steppers {
			r.subjects, r.states = append(r.subjects, g.newSubject(id)), append(r.states, State(id))
		}
		for steps := 0; steps < plainSteps && err == nil && r.step(random); steps++ {
		}
	}
	return err
}

type plainRun struct {
	*Graph
	keys *snapshot.Encoder
	// offered has the actions that each state offered in earlier runs.
	offered map[State][]check.Action
	// subjects are the real nodes and monitor. States and monitor are what the graph takes them to be.
	subjects []any
	states   []State
	monitor  Monitor
	spent    Spent
	// sent has every message, and pending those not yet delivered.
	sent, pending []Output
}

// step takes a random step, and reports whether the run can go on.
func (r *plainRun) step(random *rand.Rand) bool {
	id, in, ok := r.choose(random)
	if !ok {
		return false
	}
	from := r.states[id]
	effects := r.run(r.subjects[id], id, in, func() bool { return r.keys.Sum(r.subjects[id]) == r.Hash(from) })
	if err := r.sharedUnchanged(); err != nil {
		r.fail(fmt.Errorf("%w (after %s at %s)", err, r.describe(id, in), r.name(id)))
		return false
	}
	to, effect := r.remembered(from, in)
	difference := r.differentOutputs(Result{Effect: effect}, Result{Effect: r.Record(Step{from, in}, effects)})
	if difference == "" && effects.Panic == nil && r.keys.Sum(r.subjects[id]) != r.Hash(to) {
		difference = cmp.Or(r.keys.Difference(r.keys.Key(r.rebuild(to)), r.subjects[id]), "its state")
	}
	if difference != "" {
		r.repeats.most = defaultRepeats // which name the field, if the step itself is at fault
		r.Take(Step{from, in})
		r.disagree(id, r.describe(id, in), difference)
		return false
	}
	r.states[id] = to
	return r.emit(effect)
}

func (r *plainRun) disagree(id int, input, difference string) {
	r.fail(cmp.Or(r.sharedUnchanged(), fmt.Errorf("%w: in states of %s whose compared fields are equal, %s has two results, which differ in %s",
		check.ErrNondeterministic, r.name(id), input, difference)))
}

// remembered returns what the graph has for a step, executing it only the first time.
func (r *plainRun) remembered(from State, in Input) (State, Effect) {
	var inbox []Input
	if action, _ := r.Input(r.Node(from), in); action == "" {
		inbox = append(inbox, in)
	}
	edges, _ := r.Edges(from, BitsOf(inbox), 0)
	if i := slices.IndexFunc(edges, func(e Edge) bool { return e.Input == in }); i >= 0 {
		return edges[i].To, edges[i].Effect
	}
	return from, NoEffect
}

// choose mostly delivers something new, so that a short run gets far.
func (r *plainRun) choose(random *rand.Rand) (id int, in Input, ok bool) {
	deliver := func(message Output) (int, Input, bool) {
		return r.Output(message).Message.To, r.Output(message).Input, true
	}
	if draw := random.IntN(8); draw < 4 && len(r.pending) > 0 {
		i := r.Next(r.pending, random.IntN(len(r.pending)))
		message := r.pending[i]
		r.pending = slices.Delete(r.pending, i, i+1)
		return deliver(message)
	} else if draw == 4 && len(r.sent) > 0 {
		return deliver(r.sent[random.IntN(len(r.sent))])
	}
	for _, id := range random.Perm(len(r.System.Nodes)) {
		if offers := r.offers(id); len(offers) > 0 {
			offer := offers[random.IntN(len(offers))]
			r.spent += offer.Budget.One()
			return id, offer.Input, true
		}
	}
	if len(r.sent) > 0 {
		return deliver(r.sent[random.IntN(len(r.sent))])
	}
	return 0, 0, false
}

// offers returns the actions of a real node that the budgets allow.
func (r *plainRun) offers(id int) []Offer {
	actions, err := r.System.Offered(id, r.subjects[id].(check.Node))
	if err != nil {
		r.fail(err)
		return nil
	}
	if first, known := r.offered[r.states[id]]; !known {
		r.offered[r.states[id]] = slices.Clone(actions)
		r.Edges(r.states[id], nil, 0) // it names the field, if asking changes the node
	} else if !sameMembers(first, actions) {
		r.disagree(id, "Actions", fmt.Sprintf("what is offered: %v, or %v", first, actions))
	}
	return slices.DeleteFunc(r.offersOf(id, actions), func(o Offer) bool { return !(r.spent + o.Budget.One()).Within(r.Limit) })
}

// emit carries out an effect, and reports whether it broke no promise.
func (r *plainRun) emit(effect Effect) bool {
	id := len(r.System.Nodes)
	for _, o := range r.Outputs(effect) {
		switch r.Output(o).Kind {
		case Panic:
			return false
		case Message:
			if !slices.Contains(r.sent, o) {
				r.sent, r.pending = append(r.sent, o), append(r.pending, o)
			}
		case Events:
			objection := r.run(r.subjects[id], id, Input(o), nil).Panic
			next, remembered := r.Judge(r.monitor, o)
			difference := r.differentOutputs(Result{Objection: remembered}, Result{Objection: objection})
			if difference == "" && objection == nil && r.keys.Sum(r.subjects[id]) != r.monitors.At(uint32(next)).hash {
				difference = "its state"
			}
			if difference != "" {
				r.disagree(id, r.describe(id, Input(o)), difference)
			}
			if r.monitor = next; objection != nil || difference != "" {
				return false
			}
		case Goal:
		}
	}
	return true
}
