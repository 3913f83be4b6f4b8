// Package proof is the verifier. It decides whether a set of states holds the
// start, is closed under every step, and has no step that breaks a promise. If
// so, by induction, no run within the budgets breaks one.
//
// It shares with the search only the handlers and package local, which runs
// them. It does not know how the set was found, nor of any reduction: whatever
// a search left out has to be in the set, or the set is not closed.
package proof

import (
	"fmt"
	"math"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Proof is a set of states, as a union of boxes.
//
// A box is a view for each node, and then a state of the monitor. A state of the
// system is in the box if the monitor is in that state, each node is in its
// view, and each message ever sent is in the Inbox of its receiver's view.
type Proof struct {
	Graph *local.Graph
	// Folded says whether any step is silent. If not, a view is just its roots.
	Folded bool
	// Views may have gaps, to which nothing refers.
	Views []*View
	// Boxes begins with the one that holds the start.
	Boxes *table.Rows[uint32]
	Kinds *table.Rows[Kind]
	// Next lists, from First[box] on, what the box's Kind says.
	First, Next *table.Rows[uint32]
}

// Kind says why no step from a box leaves the set.
type Kind uint8

const (
	// Expanded: Next lists the box that holds the result of each exit that the
	// budgets allow, by node and then by exit.
	Expanded Kind = iota
	// Sealed: Next lists a view for each node. Those hold all that can follow.
	Sealed
	// Covered: Next lists a box that holds this one, and is not itself Covered.
	Covered
)

// View is a set of states of one node: those that silent steps lead to from
// Roots, each with at least as much spent as it takes to get there. A step is
// silent if it is an action or delivers from Inbox, and all its outputs are Muted.
type View struct {
	Roots []local.Point
	// Spent is no more than any root has spent. No step goes beyond Limit, so a
	// box can use the view only if the others leave the node no more than that.
	Spent, Limit local.Spent
	Inbox        table.Bits
	Muted        []local.Output // sorted
	// Exits must account for every step that is not silent. Only a view in a box
	// needs them.
	Exits []Exit
	// Covers lists, in order, views whose roots are among the states of this one.
	Covers []uint32
}

// Exit claims that steps with Effect lead into the view To.
type Exit struct {
	Effect local.Effect
	Spent  local.Spent
	To     uint32
}

// Nowhere is the To of an exit that no box can afford.
const Nowhere = math.MaxUint32

// Flaw is a reason why a proof does not hold.
type Flaw struct {
	// Views are those that are at fault.
	Views  []uint32
	Reason string
}

func (f *Flaw) Error() string { return f.Reason }

func flaw(views []uint32, format string, args ...any) *Flaw {
	return &Flaw{views, fmt.Sprintf(format, args...)}
}

// describe names some outputs for a person.
func (p *Proof) describe(outputs ...local.Output) string {
	if len(outputs) == 0 {
		return "a step"
	}
	switch o, names := p.Graph.Output(outputs[0]), p.Graph.System.Nodes; o.Kind {
	case local.Message:
		return fmt.Sprintf("sending %q to %s", o.Message.Delivery().Message, names[o.Message.To])
	case local.Events:
		return fmt.Sprintf("the events %+v", o.Events)
	case local.Goal:
		return fmt.Sprintf("reaching the goal %q", o.Goal)
	default:
		return fmt.Sprintf("the panic %q", o.Panic.Detail)
	}
}
