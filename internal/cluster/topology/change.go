package topology

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/core/moves"
)

// An operator's change takes effect in one version of the map, which also enrols the learners that it calls for. Later
// versions grant and finish their seats, each group at its own pace. So the map alone says what is left to do, any node can
// carry on, and no change waits for another.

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

// Move is a seat on its way to a node, which is its learner or its new holder.
type Move struct {
	Group uint32
	Seat  int
	To    moves.Tenure
}

// Moves returns those that are under way.
func (m *Map) Moves() (all []Move) {
	for group, seats := range m.Groups {
		for i, seat := range seats {
			if seat.Moving() {
				all = append(all, Move{uint32(group), i, seat.Holder()})
			}
			if seat.Learner.Node != 0 {
				all = append(all, Move{uint32(group), i, seat.Learner})
			}
		}
	}
	return all
}

// Moving reports whether any move is under way, or a node has yet to leave.
func (m *Map) Moving() bool {
	return len(m.Moves()) > 0 || slices.ContainsFunc(m.Nodes, func(n Node) bool { return n.Leaving })
}

// Seated reports whether the node is known to have voted in a seat that it still has a replica for.
func (m *Map) Seated(node uint32) bool {
	return slices.ContainsFunc(m.Groups, func(seats []Seat) bool {
		return slices.ContainsFunc(seats, func(s Seat) bool { return s.Incumbent().Node == node })
	})
}

// Awaited returns the moves that a change which has begun still waits for, and whether it is done. They are
// those of the seats that concern it, and any grant that holds one of those up.
func (m *Map) Awaited(change Change) (awaited []Move, done bool) {
	added, _ := m.NodeNamed(change.Add.Name)
	removed, present := m.NodeNamed(change.Remove)
	inHome := func(id uint32) bool {
		n, _ := m.Node(id)
		return n.Zone == change.Home.Zone
	}
	concerns := func(s Seat) bool {
		arrives := s.Names(added.ID) && s.Incumbent().Node != added.ID
		comesHome := change.Home.Zone != "" && !inHome(s.Incumbent().Node) && (inHome(s.Node) || inHome(s.Learner.Node))
		return arrives || comesHome || s.Names(removed.ID)
	}
	awaited = slices.DeleteFunc(m.Moves(), func(move Move) bool {
		seats := m.Groups[move.Group]
		return !concerns(seats[move.Seat]) && (move.To != seats[move.Seat].Holder() || !slices.ContainsFunc(seats, concerns))
	})
	return awaited, len(awaited) == 0 && !present
}

// Begin returns the decision that begins a change, without its steps: see Plan. It returns false if the change has been
// made or begun already.
func (m *Map) Begin(change Change) (_ Decision, needed bool, _ error) {
	next, err := m.Apply(Decision{Change: change})
	if err != nil {
		return Decision{}, false, fmt.Errorf("%w: %w", ErrMistaken, err)
	}
	same := slices.Equal(staying(next.Nodes), staying(m.Nodes)) && slices.Equal(next.HomeRules, m.HomeRules)
	return Decision{Change: change}, !same, nil
}

// change makes an operator's change in place.
func (m *Map) change(change Change) error {
	err := errors.Join(m.remove(change.Remove), m.add(change.Add))
	if size, left := len(m.Groups[0]), len(staying(m.Nodes)); err == nil && left < size {
		err = fmt.Errorf("each group needs %d nodes, and %d would be left; use `verdict node replace`", size, left)
	}
	if err != nil {
		return err
	}
	if change.SetsHome {
		m.setHome(change.Home)
	}
	return errors.Join(checkNodes(m.Nodes), m.checkHomes(len(m.Groups[0])))
}

// successor returns a copy of m with the next version, to be edited. It shares each group's seats with m.
func (m *Map) successor() *Map {
	next := *m
	next.Version++
	next.Nodes, next.Removed, next.Groups = slices.Clone(m.Nodes), slices.Clone(m.Removed), slices.Clone(m.Groups)
	next.Rehomed, next.homes = maps.Clone(m.Rehomed), slices.Clone(m.homes)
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

// dropLeavers removes the leaving nodes that run no replica any more.
func (m *Map) dropLeavers() {
	needed := make([]bool, m.nextID())
	for _, seats := range m.Groups {
		for _, s := range seats {
			needed[s.Node], needed[s.From], needed[s.Skipped.Node], needed[s.Learner.Node] = true, true, true, true
		}
	}
	m.Nodes = slices.DeleteFunc(m.Nodes, func(n Node) bool {
		gone := n.Leaving && !needed[n.ID]
		if gone {
			m.Removed = append(m.Removed, n.Name)
		}
		return gone
	})
}
