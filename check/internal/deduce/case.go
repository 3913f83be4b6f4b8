package deduce

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// Case is a set of runs. In each of them every node takes one of its Paths, but
// not every choice of paths is a run. A nil Case has no run.
type Case struct {
	Graph *local.Graph
	Paths []*Paths
}

// Having returns the runs of c in which a message is sent.
func (c *Case) Having(message local.Output) *Case {
	sender, paths := c.Graph.Maker(message), slices.Clone(c.Paths)
	paths[sender] = paths[sender].having(c.Graph, message, 0)
	return (&Case{c.Graph, paths}).narrow()
}

// Lacking returns the runs of c in which a message is not sent.
func (c *Case) Lacking(message local.Output) *Case {
	sender, paths, sends := c.Graph.Maker(message), slices.Clone(c.Paths), effectsWith(c.Graph, message)
	paths[sender] = paths[sender].Only(nil, func(arc Arc) bool { return !sends(arc.Effect) })
	return (&Case{c.Graph, paths}).narrow()
}
