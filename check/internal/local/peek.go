package local

import "github.com/verdict-project/verdict/check"

// Peek returns a node in state s, which must not be changed.
func (g *Graph) Peek(s State) check.Node {
	if kept := g.states.At(uint32(s)).kept; kept != nil {
		return kept
	}
	return g.Rebuild(s)
}

// Rebuild returns a node in state s that shares nothing with any other.
func (g *Graph) Rebuild(s State) check.Node { return (&trial{Graph: g}).rebuild(s) }
