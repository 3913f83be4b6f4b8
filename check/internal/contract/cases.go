package contract

import (
	"context"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/machine"
	"github.com/verdict-project/verdict/check/internal/sets"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Doubt is a violation that could not be ruled out. It need not be real.
type Doubt struct{ Reason string }

func (d *Doubt) Error() string { return d.Reason }

// argument shows by cases that no run breaks a promise.
type argument struct {
	graph *local.Graph
	facts table.Index[fact, fact]
	parts []*part
	// cases lists the facts that have one.
	cases []uint32
}

// Argue returns nil only if no run that is made of the machines' edges breaks a
// promise, and else a *Doubt. It also returns the number of cases that it took.
//
// There is a case for each fact that can be the first of a run, among others. The nodes that a
// case rests on are confined to the paths on which they do their part, and then
// all say all that they might. In Paxos that holds a quorum to its votes, so no
// higher ballot comes to another value. A lower one still does; but in that one's
// own case this one cannot happen, so no run has both, and the next round leaves
// it out. It ends when the monitor accepts, in any order, all that each case has.
func Argue(ctx context.Context, machines []*machine.Machine) (int, error) {
	a := &argument{graph: machines[0].Graph}
	store := sets.NewStore(machines[0].States())
	for _, m := range machines {
		a.parts = append(a.parts, newPart(ctx, m, store, &a.facts))
	}
	a.findCases(ctx)
	var within []confinement
	for _, p := range a.parts {
		within = append(within, p.confine(ctx, a.cases))
	}
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	for allowed := table.FullMatrix(a.facts.Len(), len(a.cases)); ; {
		possible := a.possible(ctx, len(a.cases), within, allowed)
		if ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
		for f := range uint32(a.facts.Len()) {
			possible.Row(f).Keep(allowed.Row(f))
		}
		narrowed := a.exclude(possible, allowed)
		if doubt := a.judge(possible); doubt == nil || !narrowed {
			return len(a.cases), doubt
		}
	}
}

// findCases finds the facts that can happen before any other has. They are those
// that are possible where nobody is confined, and nobody goes on from any fact.
// It adds those that send something, which only a case of their own can rule out.
func (a *argument) findCases(ctx context.Context) {
	only := table.BitsOf([]uint32{0})
	anywhere := slices.Repeat([]confinement{func(machine.State) table.Bits { return only }}, len(a.parts))
	first := a.possible(ctx, 1, anywhere, table.NewMatrix(a.facts.Len(), 1))
	for f := range uint32(a.facts.Len()) {
		if first.Row(f).Has(0) || len(a.graph.Outputs(a.facts.At(f).effect)) > 1 {
			a.cases = append(a.cases, f)
		}
	}
}

// exclude uses that no run has both of two facts if either is impossible in the
// other's case, or in its own. It reports whether that forbids what was possible.
func (a *argument) exclude(possible, allowed table.Matrix) (narrowed bool) {
	for i, f := range a.cases {
		for j, g := range a.cases {
			if !possible.Row(g).Has(uint32(i)) || !possible.Row(f).Has(uint32(i)) {
				narrowed = narrowed || possible.Row(f).Has(uint32(j))
				allowed.Row(f).Remove(uint32(j))
			}
		}
	}
	return narrowed
}

// judge shows the monitor each case's own fact, and then its possible ones in every order.
func (a *argument) judge(possible table.Matrix) error {
	later := make([]table.Bits, len(a.cases))
	for f := range uint32(a.facts.Len()) {
		o := a.judged(f)
		for c := range possible.Row(f).All() {
			later[c].Add(uint32(o))
		}
	}
	for c, f := range a.cases {
		if possible.Row(f).Has(uint32(c)) {
			if doubt := a.inAnyOrder(a.judged(f), slices.Collect(later[c].All())); doubt != nil {
				return doubt
			}
		}
	}
	return nil
}

// judged returns a fact's events, or its panic. A step cannot have both.
func (a *argument) judged(f uint32) local.Output {
	outputs := a.graph.Outputs(a.facts.At(f).effect)
	return outputs[slices.IndexFunc(outputs, func(o local.Output) bool { return a.graph.Output(o).Kind != local.Message })]
}

func (a *argument) inAnyOrder(first local.Output, later []uint32) error {
	const patience = 256 // a monitor that counts has no end of states
	start, violation := a.graph.Judge(0, first)
	monitors := []local.Monitor{start}
	for i := 0; i < len(monitors)*len(later) && violation == nil; i++ {
		var next local.Monitor
		if next, violation = a.graph.Judge(monitors[i/len(later)], local.Output(later[i%len(later)])); !slices.Contains(monitors, next) {
			monitors = append(monitors, next)
		}
		if len(monitors) > patience {
			return &Doubt{"the monitor has too many states if events repeat in any order"}
		}
	}
	if violation != nil {
		return &Doubt{fmt.Sprintf("it cannot rule out a violation of %v", violation)}
	}
	return nil
}
