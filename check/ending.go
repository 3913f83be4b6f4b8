package check

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
)

// Ending is one way in which the faults may stop. It tests progress, which no
// finite search of safety can: from some state that a search has reached, Play
// runs the system on under a fair schedule of its own making, and objects if what
// should then happen does not. The exhaustive search plays every ending from every state, and
// sampling plays one after each run.
type Ending struct {
	// Name says what is assumed, such as which nodes stay connected. It is not empty, and no other ending has it.
	Name string
	// Nodes, if set, are the only ones that Play looks at. To it, the others are nil.
	Nodes []int
	// Play must depend on nothing but the states of the nodes and the monitor, so its run has no
	// budget and no message that was sent before it began. It takes steps with [Run.Do], on
	// the system's network, tells a reader what they need to know, and returns the promise that
	// was broken, if any. One that a step breaks counts even if Play does not return it.
	Play func(run *Run, tell func(line string)) *Violation

	// ofLemma is set if it takes no step, and looks at all that was sent.
	ofLemma bool
}

// Step returns the step that plays the ending.
func (e Ending) Step() Step { return Step{Node: Everyone, Action: e.Name} }

// Everyone is the Node of a [Step] that plays the [Ending] named by its Action.
// No step can follow that one.
const Everyone = -1

func (r *Run) end(name string) (effects Effects, err error) {
	i := slices.IndexFunc(r.endings, func(e Ending) bool { return e.Name == name })
	if i < 0 {
		return effects, ErrNotEnabled
	}
	ending, rest := r.endings[i], r
	if !ending.ofLemma {
		rest = r.forEnding(ending.Nodes)
	}
	violation := ending.Play(rest, func(line string) { effects.Events = append(effects.Events, line) })
	r.ended = true
	if violation = cmp.Or(rest.invalid, rest.broken, violation); violation != nil {
		return effects, violation
	}
	return effects, nil
}

// forEnding returns the run as an ending may see it. A search plays an ending once for all
// the runs that leave its nodes and the monitor in the same states, so nothing else of this run may show.
func (r *Run) forEnding(nodes []int) *Run {
	rest := &Run{Nodes: slices.Clone(r.Nodes), Monitor: r.Monitor, sent: map[Step]Message{}, network: r.network, inEnding: true, sys: r.sys, scope: r.scope, twins: r.twins}
	for id := range rest.Nodes {
		if nodes != nil && !slices.Contains(nodes, id) {
			rest.Nodes[id] = nil
		}
	}
	return rest
}

// requireOwnName notes if a message of an ending prints as an earlier one does, which would be
// delivered in its place. A search tests the messages of all other steps itself.
func (r *Run) requireOwnName(earlier, m Message) {
	if !r.inEnding || r.invalid != nil || reflect.DeepEqual(earlier.Body, m.Body) {
		return
	}
	keys := r.scope.NewEncoder()
	if field := keys.Difference(keys.Key(earlier.Body), m.Body); field != "" {
		r.invalid = &Violation{Property: Checkable, Detail: fmt.Sprintf(
			"two messages of an ending both print as %q, but they differ in %s; give them a String method that tells them apart", m.Delivery().Message, field)}
	}
}

// requireFaithfulTwin notes if an ending has changed a node so that its twin gives other effects. The twin
// then cannot show whether a pointer in them is shared, and a sentinel might be copied.
func (r *Run) requireFaithfulTwin(effects, again Effects) {
	if !r.inEnding || r.invalid != nil || !r.scope.HasUnknown(effects) {
		return
	}
	keys := r.scope.NewEncoder()
	if field := keys.Difference(keys.Key(again), effects); field != "" {
		r.invalid = &Violation{Property: Checkable, Detail: fmt.Sprintf(
			"an ending has changed a node by hand, so the pointers that come with %s cannot be copied faithfully; make the change in an action", field)}
	}
}

// Argument is why a system should keep its promises. It is optional.
//
// A deep bug breaks a lemma many steps before it breaks a promise. Sampling looks
// at the lemmas after every step, and once one is broken, spends its runs on making
// that worse. If no broken promise comes of it, the outcome is [Doubtful].
type Argument struct {
	// Node and Message return what the lemmas need to know of one. Lemmas need both. Each is called
	// once for a state or a message, and must not change it.
	Node    func(Node) any
	Message func(Message) any
	// Lemmas are in the order of the argument: the last is nearest to the promises.
	Lemmas []Lemma
}

// Lemma is a claim about every state of the whole system.
type Lemma struct {
	// Name is not empty, and no other lemma has it.
	Name string
	// Check says what is wrong, if anything, given what the [Argument] made of each
	// node and of every message sent so far, the oldest step's first. It must be fast.
	Check func(nodes, sent []any) error
}

// Step returns the last step of a run that is to be held against the lemma.
func (l Lemma) Step() Step { return Step{Node: Everyone, Action: "see whether " + l.Name} }

// Judge returns the breach of the lemma, or nil if it holds.
func (l Lemma) Judge(nodes, sent []any) *Violation {
	if err := l.Check(nodes, sent); err != nil {
		return &Violation{Property: "the lemma that " + l.Name, Detail: err.Error()}
	}
	return nil
}

// endings lets a trace end with a look at a lemma.
func (a Argument) endings(others []Ending) []Ending {
	endings := slices.Clip(others)
	for _, lemma := range a.Lemmas {
		endings = append(endings, Ending{Name: lemma.Step().Action, ofLemma: true, Play: func(run *Run, _ func(string)) *Violation {
			var nodes, sent []any
			for _, node := range run.Nodes {
				nodes = append(nodes, a.Node(node))
			}
			for _, delivery := range run.deliveries {
				sent = append(sent, a.Message(run.sent[delivery]))
			}
			return lemma.Judge(nodes, sent)
		}})
	}
	return endings
}
