package cases

import (
	"math"
	"slices"

	"github.com/verdict-project/verdict/check/internal/deduce"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// patience is how many cases of one ending may look real, and yield no run,
// before it is given up.
const patience = 64

// refuter takes one ending of an outline apart.
type refuter struct {
	*search
	// reached reports whether a real run has made the rest pointless.
	reached func() bool
	misses  int
}

// refute returns the splits which show that no run in an outline goes on with one of
// a node's effects, or false. It runs the real handlers through any that seems to.
func (s *search) refute(o *deduce.Outline, node int, effects table.Bits, reached func() bool) (*deduce.Split, bool) {
	r := refuter{search: s, reached: reached}
	c := o.Ending(s.ctx, s.graph, node, effects)
	if c != nil {
		for id, paths := range c.Paths {
			c.Paths[id] = paths.Merged(alike(paths))
		}
	}
	return r.split(c, table.BitsOf(o.Leads))
}

// split refutes a case, in all of whose runs the certain messages are sent.
func (r *refuter) split(c *deduce.Case, certain table.Bits) (*deduce.Split, bool) {
	if r.note(func() { r.cases++ }); c == nil {
		return nil, true
	}
	if r.misses == patience || r.ctx.Err() != nil || r.reached() {
		return nil, false
	}
	doubts := sketchDoubts(c, certain)
	if doubts == nil {
		r.misses++
		r.seekWitness(c, certain)
		if doubts = anyDoubt(c, certain); doubts == nil {
			return nil, false
		}
	}
	message, having := mostTelling(c, doubts)
	more := slices.Clone(certain)
	more.Add(uint32(message))
	// The second half is worth trying even if the first is in doubt: it may hold a run.
	first, refuted := r.split(having, more)
	second, too := r.split(c.Lacking(message), certain)
	return &deduce.Split{Message: r.graph.Output(message).Hash[:], Having: first, Lacking: second}, refuted && too
}

// mostTelling returns the message that leaves the least of a case if it is sent, and
// what it leaves.
func mostTelling(c *deduce.Case, messages []local.Output) (best local.Output, left *deduce.Case) {
	least := math.Inf(1)
	for _, message := range messages {
		having := c.Having(message)
		if having == nil {
			return message, nil
		}
		size := 1.0
		for _, paths := range having.Paths {
			size *= float64(paths.Size() + 1)
		}
		if size < least {
			best, left, least = message, having, size
		}
	}
	return best, left
}

// anyDoubt returns one message that some path takes in, and that is not certain.
func anyDoubt(c *deduce.Case, certain table.Bits) []local.Output {
	for node, paths := range c.Paths {
		for v := range paths.Vertices {
			for _, arc := range paths.Arcs(uint32(v)) {
				if _, message := c.Graph.Input(node, arc.Input); arc.Delivery && !certain.Has(uint32(message)) {
					return []local.Output{message}
				}
			}
		}
	}
	return nil
}
