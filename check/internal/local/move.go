package local

import "github.com/verdict-project/verdict/check"

// Move is an input at a node.
type Move struct {
	Node  int32
	Input Input
}

// Steps names moves as a [check.Run] takes them.
func (g *Graph) Steps(path []Move) (steps []check.Step) {
	for _, m := range path {
		if action, message := g.Input(int(m.Node), m.Input); action != "" {
			steps = append(steps, check.Step{Node: int(m.Node), Action: action})
		} else {
			steps = append(steps, g.Output(message).Message.Delivery())
		}
	}
	return steps
}
