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
	Role    Role
	Process Process
	Disk    diskfault.Condition
	Links   []netfault.Link // to each node
}

// State is the faults in force on each node. A State is never changed.
type State []Node

// Healthy returns the state of so many running members with nothing wrong,
// followed by the nodes that the given faults will bring in.
func Healthy(members int, faults []workload.Fault) State {
	s := make(State, members)
	for _, f := range faults {
		s = append(s, slices.Repeat(State{{Role: Outside, Process: Down}}, len(newcomers(f)))...)
	}
	for i := range s {
		s[i].Links = make([]netfault.Link, len(s))
	}
	return s
}

// Members returns the numbers of the nodes that are not outside the cluster.
func (s State) Members() (nodes []int) {
	for i, n := range s {
		if n.Role != Outside {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// Impaired counts the members that cannot vote: those that do not run, whose disks
// take no writes, or that are cut off from more than half of the others.
func (s State) Impaired() (count int) {
	members := s.Members()
	for _, i := range members {
		cut := 0
		for _, j := range members {
			if s[i].Links[j].Cut || s[j].Links[i].Cut {
				cut++
			}
		}
		if n := s[i]; n.Process != Running || n.Disk.Stalled || n.Disk.Full || 2*cut > len(members)-1 {
			count++
		}
	}
	return count
}

// After returns the state that a valid fault leaves.
func (s State) After(f workload.Fault) State {
	next := slices.Clone(s)
	for i := range next {
		next[i].Links = slices.Clone(next[i].Links)
	}
	v := verbs[f.Do]
	for i := range next {
		if v.node != nil && (len(f.Nodes.Numbers) == 0 || slices.Contains(f.Nodes.Numbers, i)) {
			v.node(&next[i], f)
		}
	}
	for _, i := range newcomers(f) {
		next[i].Role, next[i].Process = Joining, Running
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
