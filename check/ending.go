package check

import "slices"

// Ending is one way in which the faults may stop. It tests progress, which no
// finite search of safety can: from some state that a search has reached, Play
// runs the system on under a fair schedule of its own making, and objects if what
// should then happen does not. Package exhaust plays every ending from every state, and
// package sample plays one after each run.
type Ending struct {
	// Name says what is assumed, such as which nodes stay connected.
	Name string
	// Nodes, if set, are the only ones that Play looks at.
	Nodes []int
	// Play must depend on nothing but the states of the nodes, so it can use no
	// budget and no message that was sent before it began. It takes steps with [Run.Do], in
	// an order that its network would allow, tells a reader what they need to know, and
	// returns the promise that was broken, if any.
	Play func(run *Run, tell func(line string)) *Violation
}

// Step returns the step that plays the ending.
func (e Ending) Step() Step { return Step{Node: Everyone, Action: e.Name} }

// Resume returns a run of nodes in any state, for an [Ending] to be played on.
// It has no monitor, no budget and no message in flight.
func Resume(nodes []Node) *Run { return &Run{Nodes: nodes, sent: map[Step]Message{}} }

// Everyone is the Node of a [Step] that plays the [Ending] named by its Action.
// No step can follow that one.
const Everyone = -1

func (r *Run) end(name string) (effects Effects, err error) {
	i := slices.IndexFunc(r.endings, func(e Ending) bool { return e.Name == name })
	if i < 0 {
		return effects, ErrNotEnabled
	}
	r.network = Duplicating // Play chooses its own deliveries
	violation := r.endings[i].Play(r, func(line string) { effects.Events = append(effects.Events, line) })
	if r.ended = true; violation != nil {
		return effects, violation
	}
	return effects, nil
}
