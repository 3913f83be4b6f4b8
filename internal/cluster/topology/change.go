package topology

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A change of members takes at least two versions. The first, from Begin,
// records the change and starts handing seats over. Each later one, from
// EndMoves, notes that those hand-overs have ended and starts any that had to
// wait. So the map alone says what is left to do, and any node can carry on.

// Change adds a node, removes one, or does both to replace one. Or it changes a home rule.
type Change struct {
	Add    Node   // unless it has no Name
	Remove string // a node's name, or empty
	// Home, if SetsHome, is the new rule for its prefix. With no zone it removes the old one.
	Home     HomeRule
	SetsHome bool
}

// LogFields describes the change, as keys and values for a structured log.
func (c Change) LogFields() []any {
	fields := []any{"add", c.Add.Name, "remove", c.Remove}
	if c.SetsHome {
		fields = append(fields, "home_prefix", c.Home.Prefix, "home_zone", c.Home.Zone)
	}
	return fields
}

// ChangeRequest is a Change as an operator writes it, and as it is sent to a node.
type ChangeRequest struct {
	Add    string    `json:"add,omitempty"`    // NAME=HOST:PORT[@ZONE]
	Remove string    `json:"remove,omitempty"` // NAME
	Home   *HomeRule `json:"home,omitempty"`
}

// Parse returns the change that is asked for.
func (r ChangeRequest) Parse() (change Change, err error) {
	if change.SetsHome = r.Home != nil; change.SetsHome {
		change.Home = *r.Home
	}
	if change.Remove = r.Remove; r.Add != "" {
		change.Add, err = ParseNode(r.Add)
	}
	return change, err
}

// ErrMistaken marks a Change that cannot be made, however long one waits.
var ErrMistaken = errors.New("cannot change the map")

// Moving reports whether any seat is being handed over.
func (m *Map) Moving() bool { return len(m.Arrivals()) > 0 }

// Arrivals returns, for each node that is taking seats over, their groups.
func (m *Map) Arrivals() map[uint32][]uint32 {
	arrivals := map[uint32][]uint32{}
	for group, seats := range m.Groups {
		for _, seat := range seats {
			if seat.Moving() {
				arrivals[seat.Node] = append(arrivals[seat.Node], uint32(group))
			}
		}
	}
	return arrivals
}

// Begin returns the next version, which makes the change; or m itself if the
// change has been made or begun already.
//
// If m is Moving, only seats of the removed node move, although their groups
// may be handing another seat over. That is for a node that is down: its seats
// have no vote to lose, and the other hand-overs may be waiting for them.
func (m *Map) Begin(change Change) (*Map, error) {
	next := m.successor()
	err := errors.Join(next.remove(change.Remove), next.add(change.Add))
	if size, left := len(m.Groups[0]), len(staying(next.Nodes)); err == nil && left < size {
		err = fmt.Errorf("each group needs %d nodes, and %d would be left; use `verdict node replace`", size, left)
	}
	if change.SetsHome {
		next.setHome(change.Home)
	}
	if err == nil {
		err = errors.Join(checkNodes(next.Nodes), next.checkHomes(len(m.Groups[0])))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMistaken, err)
	}
	if slices.Equal(next.Nodes, m.Nodes) && slices.Equal(next.HomeRules, m.HomeRules) {
		return m, nil
	}
	if p := newPlanner(next); m.Moving() {
		lost, _ := m.NodeNamed(change.Remove)
		p.rescue(lost.ID)
	} else {
		p.plan()
	}
	next.dropLeavers(m)
	next.assignHomes()
	return next, nil
}

// Awaited is Arrivals without the nodes that are leaving. Such a node was removed while it took seats over, when
// no other could take them yet. It may never come, so the next version does not wait for it.
func (m *Map) Awaited() map[uint32][]uint32 {
	arrivals := m.Arrivals()
	maps.DeleteFunc(arrivals, func(id uint32, _ []uint32) bool {
		n, _ := m.Node(id)
		return n.Leaving
	})
	return arrivals
}

// EndMoves returns the version that follows once every Awaited node votes.
func (m *Map) EndMoves() *Map {
	next := m.successor()
	for _, seats := range next.Groups {
		for i := range seats {
			if holder, _ := m.Node(seats[i].Node); !holder.Leaving {
				seats[i].From, seats[i].FromTerm = 0, 0
			}
		}
	}
	newPlanner(next).plan()
	next.dropLeavers(m)
	next.assignHomes()
	return next
}

// successor returns a copy of m with the next version, to be edited.
func (m *Map) successor() *Map {
	next := *m
	next.Version++
	if len(m.HomeRules) > 0 {
		next.HomesVersion = next.Version // a seat may pass to another zone
	}
	next.Nodes, next.Removed, next.Groups = slices.Clone(m.Nodes), slices.Clone(m.Removed), slices.Clone(m.Groups)
	for group, seats := range m.Groups {
		next.Groups[group] = slices.Clone(seats)
	}
	return &next
}

func (m *Map) nextID() uint32 { return uint32(len(m.Nodes) + len(m.Removed) + 1) }

func (m *Map) add(n Node) error {
	known, exists := m.NodeNamed(n.Name)
	switch {
	case n.Name == "":
	case known.Leaving || slices.Contains(m.Removed, n.Name):
		return fmt.Errorf("a node named %s has left or is leaving, and names are not used twice; choose another, such as %[1]s-2", n.Name)
	case !exists:
		n.ID = m.nextID()
		m.Nodes = append(m.Nodes, n)
	case known.String() != n.String():
		return fmt.Errorf("there is a node %s already; choose another name", known)
	}
	return nil
}

func (m *Map) remove(name string) error {
	if i := slices.IndexFunc(m.Nodes, func(n Node) bool { return n.Name == name }); i >= 0 {
		m.Nodes[i].Leaving = true
	} else if name != "" && !slices.Contains(m.Removed, name) {
		return fmt.Errorf("no node is named %q; `verdict node map` lists them", name)
	}
	return nil
}

// dropLeavers removes the leaving nodes that have handed everything over. It keeps them while a hand-over of the
// previous version goes on. One of them may have claimed that seat, which no map shows, and the group may need its disk.
func (m *Map) dropLeavers(previous *Map) {
	for group, seats := range m.Groups {
		for i, seat := range seats {
			if was := previous.Groups[group][i]; was.Moving() && seat.Moving() && was.Incumbent() == seat.Incumbent() {
				return
			}
		}
	}
	m.Nodes = slices.DeleteFunc(m.Nodes, func(n Node) bool {
		gone := n.Leaving && len(m.GroupsOf(n.ID)) == 0
		if gone {
			m.Removed = append(m.Removed, n.Name)
		}
		return gone
	})
}
