package fault

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/lab/diskfault"
	"github.com/verdict-project/verdict/internal/lab/netfault"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Process is what a node's process has last been told to do.
type Process uint8

// The states of a Process.
const (
	Running Process = iota
	Paused
	Down
)

// Node is the faults in force on one node.
type Node struct {
	Process Process
	Disk    diskfault.Condition
	Links   []netfault.Link // to each node
}

// State is the faults in force on each node. A State is never changed.
type State []Node

// Healthy returns the state of running nodes with nothing wrong.
func Healthy(nodes int) State {
	s := make(State, nodes)
	for i := range s {
		s[i].Links = make([]netfault.Link, nodes)
	}
	return s
}

// After returns the state that a valid fault leaves.
func (s State) After(f workload.Fault) State {
	next := slices.Clone(s)
	for i := range next {
		next[i].Links = slices.Clone(next[i].Links)
	}
	v := verbs[f.Do]
	for _, i := range f.Nodes.Numbers {
		if v.node != nil {
			v.node(&next[i], f)
		}
	}
	for from := range next {
		for to := range next {
			if v.link != nil && from != to && v.route(f, from, to) {
				v.link(&next[from].Links[to], f)
			}
		}
	}
	return next
}

// The ways in which a fault picks links.

// outward: from its nodes to those of To, or else to the rest.
func outward(f workload.Fault, from, to int) bool {
	if len(f.To) > 0 {
		return slices.Contains(f.Nodes.Numbers, from) && slices.Contains(f.To, to)
	}
	return slices.Contains(f.Nodes.Numbers, from) && !slices.Contains(f.Nodes.Numbers, to)
}

func bothWays(f workload.Fault, from, to int) bool {
	return outward(f, from, to) || outward(f, to, from)
}

// touching is bothWays, except that no nodes stands for every link.
func touching(f workload.Fault, from, to int) bool {
	return len(f.Nodes.Numbers) == 0 || bothWays(f, from, to)
}

func millis(f workload.Fault) time.Duration {
	return time.Duration(f.Ms * float64(time.Millisecond))
}
