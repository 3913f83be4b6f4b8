package local

import "fmt"

// Describe returns a state as its node prints it.
func (g *Graph) Describe(s State) string { return fmt.Sprintf("%+v", g.newTrial(s).original) }
