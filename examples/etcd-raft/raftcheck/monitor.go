package raftcheck

import (
	"fmt"

	"github.com/verdict-project/verdict/check"
)

type (
	leads   struct{ term uint64 }
	applies struct {
		index uint64
		entry string
	}
	readBegan  struct{ request string }
	readServed struct {
		request string
		index   uint64
	}
)

func (e leads) String() string     { return fmt.Sprintf("leads term %d", e.term) }
func (e applies) String() string   { return fmt.Sprintf("applies %s at index %d", e.entry, e.index) }
func (e readBegan) String() string { return fmt.Sprintf("read %s begins", e.request) }
func (e readServed) String() string {
	return fmt.Sprintf("serves read %s at index %d", e.request, e.index)
}

// monitor holds Raft to the promises of its paper.
type monitor struct {
	leaders map[uint64]int
	applied map[uint64]string
	highest uint64
	// floors holds, for each read, the highest index applied anywhere when it began.
	floors map[string]uint64
}

func newMonitor() check.Monitor {
	return &monitor{leaders: map[uint64]int{}, applied: map[uint64]string{}, floors: map[string]uint64{}}
}

func (m *monitor) Observe(node int, event any) error {
	switch e := event.(type) {
	case leads:
		if other, ok := m.leaders[e.term]; ok && other != node {
			return broken("one leader in a term", "%s %v, and so does %s", nodeNames[node], e, nodeNames[other])
		}
		m.leaders[e.term] = node
	case applies:
		if other, ok := m.applied[e.index]; ok && other != e.entry {
			return broken("one entry at an index", "%s %v, where %s was applied before", nodeNames[node], e, other)
		}
		m.applied[e.index], m.highest = e.entry, max(m.highest, e.index)
	case readBegan:
		m.floors[e.request] = m.highest
	case readServed:
		if floor := m.floors[e.request]; e.index < floor {
			return broken("linearizable reads", "%s %v, but index %d was applied before that read began", nodeNames[node], e, floor)
		}
	}
	return nil
}

func broken(promise, format string, args ...any) error {
	return &check.Violation{Property: promise, Detail: fmt.Sprintf(format, args...)}
}
