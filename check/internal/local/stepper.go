package local

import (
	"fmt"
	"reflect"
	"slices"
	"unsafe"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Stepper runs the real handlers of one node, or the monitor, for one goroutine. Every
// search and verifier takes its steps through one, so here the rules of [check.Node] are tested.
//
// It never copies the node. It has a single one, which it takes to any state by undoing
// steps in place and executing others. Each state is thus exactly what a run from the
// start would have made, down to the sharing of memory.
type Stepper struct {
	g *Graph
	// id is that of the node, or one more than the last for the monitor.
	id int

	// subject is the node, or a *watcher. It has been given the inputs in path. here is a checkpoint of its
	// state after all of them, and marks[i] of its state after the first i*markEvery.
	subject any
	path    []Input
	marks   []*snapshot.Mark
	here    snapshot.Mark
	// linkedHash is the hash of that state, if the node is linked.
	linkedHash snapshot.Hash
	// dirty is set if a step has changed the subject since the checkpoint here.
	dirty  bool
	visits int

	stateKeys, effectKeys *snapshot.Encoder
	// effects remembers, by fingerprint, what has been recorded in the graph.
	effects map[snapshot.Hash]Effect
	calls   int64
	// Scratch space.
	wanted  []Input
	unknown []unsafe.Pointer
	outputs outputs
}

const (
	// markEvery is the number of inputs between two checkpoints on a path.
	markEvery = 8
	// renewEvery is after how many visits the node is built anew, so that state which undoing misses cannot
	// persist.
	renewEvery = 256
)

// watcher wraps a monitor, which may be nil or not a pointer, so that it can be checkpointed as a node is.
type watcher struct{ Monitor check.Monitor }

// outputs is [check.Effects] without the pointer to a panic, which is the checker's own.
type outputs struct {
	Sent         []check.Message
	Events       []any
	Goals, Marks []string
	Panic        [2]string
}

// Result is what came of a step.
type Result struct {
	// Touched is set if the step wrote to the node and did not fail. Hash is then that of its state.
	Touched bool
	Hash    snapshot.Hash
	// Effect is for a node, and Objection for the monitor.
	Effect    Effect
	Objection *check.Violation
}

// Offer is an action that a node can take.
type Offer struct {
	Input  Input
	Budget Budget
}

func (g *Graph) newStepper(id int) *Stepper {
	return &Stepper{g: g, id: id, stateKeys: g.scope.NewEncoder(), effectKeys: g.scope.NewEncoder(), effects: map[snapshot.Hash]Effect{}}
}

// start returns the hash of the first state of a node or the monitor. It also finds the shared objects that
// this state refers to.
func (g *Graph) start(id int) (snapshot.Hash, error) {
	t, first := g.newStepper(id), g.newSubject(id)
	if id < len(g.System.Nodes) {
		if node := g.System.NewNode(id); reflect.ValueOf(node).Kind() != reflect.Pointer || reflect.ValueOf(node).IsNil() {
			return snapshot.Hash{}, fmt.Errorf("%w: NewNode must return a pointer, and for %s it returns %#v", check.ErrInvalid, g.name(id), node)
		}
	}
	if w, ok := first.(*watcher); ok && w.Monitor == nil && g.System.NewMonitor != nil {
		return snapshot.Hash{}, fmt.Errorf("%w: NewMonitor returns nil", check.ErrInvalid)
	}
	g.scope.Learn(first, g.newSubject(id))
	key := t.stateKeys.Key(first)
	if err := t.opaque(); err != nil {
		return snapshot.Hash{}, err
	}
	for range g.repeats.most {
		if field := t.stateKeys.Difference(key, g.newSubject(id)); field != "" {
			return snapshot.Hash{}, fmt.Errorf("%w: %s does not always start with the same %s", check.ErrNondeterministic, t.g.name(t.id), field)
		}
	}
	return t.stateKeys.Sum(first), nil
}

// requireApart returns an error if the nodes and monitor of one run have memory in common. A
// search makes each of them on its own, and would not see one change what another reads.
func (g *Graph) requireApart() error {
	var subjects []any
	for id := range g.steppers {
		subjects = append(subjects, g.newSubject(id))
	}
	if field := g.scope.Common(subjects); field != "" {
		return fmt.Errorf("%w: %s leads to the memory of another node; nodes must use Env.Send, and tell the monitor by Env.Observe", check.ErrInvalid, field)
	}
	return nil
}

func (g *Graph) newSubject(id int) any {
	switch {
	case id == len(g.System.Nodes) && g.System.NewMonitor == nil:
		return &watcher{}
	case id == len(g.System.Nodes):
		return &watcher{g.System.NewMonitor()}
	case g.System.Network == check.Duplicating || g.queued:
		return g.System.NewNode(id)
	}
	return &linked{Node: g.System.NewNode(id)}
}

// run gives a node one input. For the monitor, an input is the Output of some events.
// Unchanged says whether the node is still as it was, and may be nil if that is known to be false.
func (g *Graph) run(subject any, id int, in Input, unchanged func() bool) (effects check.Effects) {
	if w, ok := subject.(*watcher); ok {
		shown := g.Output(Output(in))
		return check.Effects{Panic: check.Judge(w.Monitor, shown.Node, snapshot.Clone(&g.scope, shown.Events))}
	}
	link, _ := subject.(*linked)
	if action, output := g.Input(id, in); action != "" {
		effects = check.Act(bare(subject), id, action)
	} else if info := g.Output(output); link == nil || link.expects(g.System.Network, info) {
		message := info.Message
		if info.mutable {
			message.Body = snapshot.Clone(&g.scope, message.Body)
		}
		if effects = check.Deliver(bare(subject), message); link != nil {
			link.count(g.System.Network, info, effects, unchanged)
		}
	}
	if effects = effects.Addressed(len(g.System.Nodes)); link != nil {
		link.number(g.System.Network, effects.Sent)
	}
	return effects
}

func (t *Stepper) run(subject any, in Input) check.Effects {
	t.calls++
	return t.g.run(subject, t.id, in, nil)
}

// Visit takes the node to the state that some inputs lead to from the start.
func (t *Stepper) Visit(path []Input) {
	common := 0
	for common < min(len(path), len(t.path)) && path[common] == t.path[common] {
		common++
	}
	switch t.visits++; {
	case t.visits%renewEvery == 1:
		t.subject, t.path = t.g.newSubject(t.id), t.path[:0]
		t.mark()
	case common < len(t.path):
		t.marks[common/markEvery].Undo()
		t.path = t.path[:common-common%markEvery]
	case common == len(path):
		return
	default:
		t.undo()
	}
	for _, in := range path[len(t.path):] {
		t.run(t.subject, in)
		if t.path = append(t.path, in); len(t.path)%markEvery == 0 {
			t.mark()
		}
	}
	t.here.Set(&t.g.scope, t.subject)
	t.dirty = false
	if _, ok := t.subject.(*linked); ok {
		t.linkedHash = t.stateKeys.Sum(t.subject)
	}
}

func (t *Stepper) mark() {
	i := len(t.path) / markEvery
	if i == len(t.marks) {
		t.marks = append(t.marks, new(snapshot.Mark))
	}
	t.marks[i].Set(&t.g.scope, t.subject)
}

func (t *Stepper) undo() {
	if t.dirty {
		t.here.Undo()
		t.dirty = false
	}
}

// Done ends a visit, and tests that it changed nothing that nodes share.
func (t *Stepper) Done() {
	t.undo()
	t.g.calls.Add(t.calls)
	t.calls = 0
	if err := t.g.sharedUnchanged(); err != nil {
		t.g.fail(err)
	}
}

func (g *Graph) sharedUnchanged() error {
	if field := g.scope.Changed(); field != "" {
		return fmt.Errorf("%w: %s leads to memory that outlives a run or that nodes share, and it has changed; "+
			"make it anew in NewNode, or if no handler depends on it, tag it `check:\"-\"`", check.ErrInvalid, field)
	}
	return nil
}

// Actions returns those that the node offers.
func (t *Stepper) Actions() []Offer {
	t.undo()
	actions, err := t.g.System.Offered(t.id, t.subject.(check.Node))
	if t.dirty = t.here.Touched(); err == nil {
		err = t.repeatActions(actions)
	}
	if err != nil {
		t.g.fail(err)
		return nil
	}
	return t.g.offersOf(t.id, actions)
}

func (g *Graph) offersOf(id int, actions []check.Action) []Offer {
	offers := make([]Offer, len(actions))
	for i, action := range actions {
		offers[i] = Offer{g.Action(id, action.Name), Free}
		if action.Budget != "" {
			offers[i].Budget = Budget(slices.Index(g.Budgets, action.Budget))
		}
	}
	return offers
}

// Take gives the node an input in the state that it is visiting, where it also stays.
func (t *Stepper) Take(step Step) Result {
	result := t.execute(step)
	t.repeat(step, result)
	return result
}

// execute takes a step, and first learns of any shared objects that it leads to.
func (t *Stepper) execute(step Step) Result {
	effects := t.scan(step.Input)
	if len(t.unknown) > 0 {
		// If a second execution yields one of the same addresses, neither allocated it, and it may be a shared
		// object.
		first := slices.Clone(t.unknown)
		effects = t.scan(step.Input)
		if slices.ContainsFunc(t.unknown, func(at unsafe.Pointer) bool { return slices.Contains(first, at) }) {
			t.learn(step.Input, effects)
			effects = t.scan(step.Input)
		}
	}
	return t.resultOf(step, effects)
}

// scan executes a step once, and encodes the state and the effects that come of it.
func (t *Stepper) scan(in Input) check.Effects {
	t.undo()
	t.calls++
	effects := t.g.run(t.subject, t.id, in, t.unchanged)
	t.unknown = t.unknown[:0]
	if t.dirty = t.here.Touched(); t.dirty && effects.Panic == nil {
		t.stateKeys.Encode(t.subject)
		t.unknown = t.stateKeys.Unknown(t.unknown, &t.here, false)
	}
	if hasOutputs(effects) {
		t.outputs = outputsOf(effects)
		t.effectKeys.Encode(&t.outputs)
		t.unknown = slices.DeleteFunc(t.effectKeys.Unknown(t.unknown, &t.here, true), func(at unsafe.Pointer) bool { return at == unsafe.Pointer(&t.outputs) })
	}
	return effects
}

func hasOutputs(effects check.Effects) bool {
	return len(effects.Sent)+len(effects.Events)+len(effects.Goals)+len(effects.Marks) > 0 || effects.Panic != nil
}

// resultOf hashes what the last scan encoded.
func (t *Stepper) resultOf(step Step, effects check.Effects) (result Result) {
	if err := t.opaque(); err != nil {
		t.g.fail(fmt.Errorf("%w (after %s)", err, t.g.describe(t.id, step.Input)))
		return Result{}
	}
	if t.dirty && effects.Panic == nil {
		result.Touched, result.Hash = true, t.stateKeys.LastSum()
	}
	if t.id == len(t.g.System.Nodes) {
		result.Objection = effects.Panic
	} else if hasOutputs(effects) {
		fingerprint, known := t.effectKeys.LastSum(), false
		if result.Effect, known = t.effects[fingerprint]; !known {
			result.Effect = t.g.Record(step, effects)
			t.effects[fingerprint] = result.Effect
		}
	}
	return result
}

func (t *Stepper) unchanged() bool {
	return !t.here.Touched() || t.stateKeys.Sum(t.subject) == t.linkedHash
}

func outputsOf(effects check.Effects) outputs {
	o := outputs{Sent: effects.Sent, Events: effects.Events, Goals: effects.Goals, Marks: effects.Marks}
	if effects.Panic != nil {
		o.Panic = [2]string{effects.Panic.Property, effects.Panic.Detail}
	}
	return o
}

// afresh returns a new node that has been given some inputs.
func (t *Stepper) afresh(path []Input) any {
	subject := t.g.newSubject(t.id)
	for _, in := range path {
		t.run(subject, in)
	}
	return subject
}

// learn runs the last step again on a newly built node, and records as shared whatever both results point to.
func (t *Stepper) learn(in Input, effects check.Effects) {
	twin := t.afresh(t.path)
	again := t.run(twin, in)
	t.g.scope.Learn(t.subject, twin)
	t.g.scope.Learn(outputsOf(effects), outputsOf(again))
}

// opaque returns an error if the last keys left out something that could hold state.
func (t *Stepper) opaque() error {
	for _, keys := range [...]*snapshot.Encoder{t.stateKeys, t.effectKeys} {
		problem := keys.Problem
		if problem == "" {
			if problem = keys.Closure(); problem == "" {
				continue
			}
			problem += " is a closure, and the checker cannot see what it captures"
		}
		return fmt.Errorf("%w: in %s, %s; keep its state in fields, or if it has none that changes, tag it `check:\"-\"`", check.ErrInvalid, t.g.name(t.id), problem)
	}
	return nil
}

func (g *Graph) name(id int) string {
	if id == len(g.System.Nodes) {
		return "the monitor"
	}
	return g.System.Nodes[id]
}

// describe names an input for an error.
func (g *Graph) describe(id int, in Input) string {
	if id == len(g.System.Nodes) {
		return "the events " + snapshot.Text(g.Output(Output(in)).Events)
	}
	step := g.StepOf(id, in)
	if step.Action != "" {
		return fmt.Sprintf("the action %q", step.Action)
	}
	return fmt.Sprintf("the message %q from %s", step.Message, g.System.Nodes[step.From])
}
