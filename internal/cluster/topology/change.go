package topology

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/moves"
)

// An operator's change takes effect in one version of the map, which also enrols the learners that it calls for. Later
// versions grant and finish their seats, each group at its own pace. So the map alone says what is left to do, any node can
// carry on, and no change waits for another.

// Change is what an operator asks for. It adds a node, removes one, or does both to replace one. Or it gives the whole
// list of nodes, or changes a home rule or the time after which a node is healed.
type Change struct {
	Add    Node   // unless it has no Name
	Remove string // a node's name, or empty
	Nodes  []Node // unless it is nil; their ids do not matter
	// Seen, unless it is zero, is the last id that the author of Nodes knew of. A node that has joined since is not removed, so a
	// request that arrives late cannot undo a later one.
	Seen uint32
	// Home, if SetsHome, is the new rule for its prefix. With no zone it removes the old one.
	Home      HomeRule
	SetsHome  bool
	HealAfter HealAfter // unless it is zero
	// Await, unless it is nil, changes nothing. It follows a change of Nodes, which added the nodes that it names.
	// To repeat that change instead would undo any other that was made meanwhile.
	Await []string
	// DryRun asks what the change would do.
	DryRun bool
}

// AwaitsAll reports whether the change is done only once no seat moves.
func (c Change) AwaitsAll() bool { return c.Nodes != nil || c.Await != nil }

// Subjects names what the change is about. Rivals adds the subjects of the other changes that it could undo.
func (c Change) Subjects() (own, rivals []string) {
	const wholeList, someNode = "all nodes", "some node"
	if c.SetsHome {
		own = append(own, "home "+c.Home.Prefix)
	}
	if c.HealAfter != 0 {
		own = append(own, "heal after")
	}
	for _, name := range []string{c.Add.Name, c.Remove} {
		if name != "" {
			own = append(own, "node "+name)
		}
	}
	switch {
	case c.Nodes != nil:
		return append(slices.Clip(own), wholeList), append(own, wholeList, someNode)
	case c.Add.Name != "" || c.Remove != "":
		return append(slices.Clip(own), someNode), append(own, wholeList)
	}
	return own, own
}

// Undoes reports whether the map, which is from after a change began, has something else in that change's place.
func (m *Map) Undoes(c Change) bool {
	var zone string
	if i := slices.IndexFunc(m.HomeRules, func(r HomeRule) bool { return r.Prefix == c.Home.Prefix }); i >= 0 {
		zone = m.HomeRules[i].Zone
	}
	added, member := m.NodeNamed(c.Add.Name)
	return c.SetsHome && zone != c.Home.Zone || c.HealAfter != 0 && c.HealAfter != m.HealAfter ||
		c.Add.Name != "" && (!member || added.Leaving || added.Spare != c.Add.Spare)
}

// LogFields describes the change, as keys and values for a structured log.
func (c Change) LogFields() []any {
	fields := []any{"add", c.Add.Name, "remove", c.Remove}
	if c.Add.Spare {
		fields = append(fields, "spare", true)
	}
	if c.Nodes != nil {
		listed := ListRequest(c.Nodes, new(Map))
		fields = append(fields, "nodes", strings.Join(listed.Nodes, " "), "spares", strings.Join(listed.Spares, " "))
	}
	if c.SetsHome {
		fields = append(fields, "home_prefix", c.Home.Prefix, "home_zone", c.Home.Zone)
	}
	if c.HealAfter != 0 {
		fields = append(fields, "heal_after", c.HealAfter.String())
	}
	if c.DryRun {
		fields = append(fields, "dry_run", true)
	}
	return fields
}

// ChangeRequest is a Change as an operator writes it, and as it is sent to a node.
type ChangeRequest struct {
	Add       string    `json:"add,omitempty"`    // NAME=HOST:PORT[@ZONE]
	Spare     bool      `json:"spare,omitempty"`  // of Add
	Remove    string    `json:"remove,omitempty"` // NAME
	Nodes     []string  `json:"nodes,omitzero"`   // each like Add
	Spares    []string  `json:"spares,omitempty"` // the rest of that list
	Seen      uint32    `json:"seen,omitempty"`
	Home      *HomeRule `json:"home,omitempty"`
	HealAfter HealAfter `json:"heal_after,omitzero"`
	Await     []string  `json:"await,omitzero"`
	DryRun    bool      `json:"dry_run,omitempty"`
}

// ListRequest returns the request to go from a map to a list of nodes.
func ListRequest(nodes []Node, from *Map) ChangeRequest {
	r := ChangeRequest{Nodes: []string{}, Seen: from.nextID() - 1}
	for _, n := range nodes {
		if n.Spare {
			r.Spares = append(r.Spares, n.String())
		} else {
			r.Nodes = append(r.Nodes, n.String())
		}
	}
	return r
}

// ErrNoChange says what a ChangeRequest may hold.
var ErrNoChange = errors.New(`send {"add": "NAME=HOST:PORT@ZONE", "remove": "NAME"}, either half of that, {"nodes": ["NAME=HOST:PORT@ZONE", ...]}, ` +
	`{"heal_after": "5m"}, or {"home": {"prefix": "PREFIX", "zone": "ZONE"}}`)

// Parse returns the change that is asked for.
func (r ChangeRequest) Parse() (change Change, err error) {
	change = Change{Remove: r.Remove, SetsHome: r.Home != nil, HealAfter: r.HealAfter, Seen: r.Seen, Await: r.Await, DryRun: r.DryRun}
	single, list := r.Add != "" || r.Remove != "", r.Nodes != nil
	if changes := single || list || r.Home != nil || r.HealAfter != 0; changes == (r.Await != nil) ||
		single && list || r.Spare && r.Add == "" || r.Spares != nil && !list {
		return Change{}, ErrNoChange
	}
	if change.SetsHome {
		change.Home = *r.Home
	}
	if r.Add != "" {
		change.Add, err = ParseNode(r.Add)
		change.Add.Spare = r.Spare
	}
	if list {
		change.Nodes, err = ParseNodes(r.Nodes, r.Spares)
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
	if change.AwaitsAll() {
		return m.Moves(), !m.Moving() && len(m.Absent(change)) == 0
	}
	added, _ := m.NodeNamed(change.Add.Name)
	removed, present := m.NodeNamed(change.Remove)
	inHome := func(id uint32) bool {
		n, _ := m.Node(id)
		return n.Zone == change.Home.Zone
	}
	concerns := func(s Seat) bool {
		arrives := s.Names(added.ID) && (s.Incumbent().Node != added.ID || added.inReserve())
		comesHome := change.Home.Zone != "" && !inHome(s.Incumbent().Node) && (inHome(s.Node) || inHome(s.Learner.Node))
		return arrives || comesHome || s.Names(removed.ID)
	}
	awaited = slices.DeleteFunc(m.Moves(), func(move Move) bool {
		seats := m.Groups[move.Group]
		return !concerns(seats[move.Seat]) && (move.To != seats[move.Seat].Holder() || !slices.ContainsFunc(seats, concerns))
	})
	return awaited, len(awaited) == 0 && !present && len(m.Absent(change)) == 0
}

// Absent returns the nodes that a change has added, and that healing has stopped waiting for. They get their share once they start.
func (m *Map) Absent(change Change) (ids []uint32) {
	for _, n := range m.Nodes {
		if n.Away && !n.Spare && (n.Name == change.Add.Name || slices.Contains(change.Await, n.Name)) {
			ids = append(ids, n.ID)
		}
	}
	return ids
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
