package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// ControlGroup decides every version of the map. It holds its share of the clients' slots too, and no other slot needs it.
const ControlGroup = 0

// The slots that decide the map are named by one of these and a version. No client can name them, as they start with a
// control character.
const (
	// DecisionPrefix is for a slot of the ControlGroup, which holds a Decision.
	DecisionPrefix = "\x00step/"
	// FilePrefix is for a version that follows a map which takes no steps. Its slot holds a whole cluster file.
	FilePrefix = "\x00map/"
)

// NextSlot names the slot that decides the next version.
func (m *Map) NextSlot() string {
	if m.TakesSteps() {
		return fmt.Sprint(DecisionPrefix, m.Version+1)
	}
	return fmt.Sprint(FilePrefix, m.Version+1)
}

// Decision leads from one version of the map to the next.
type Decision struct {
	// Nodes are those that join or differ, in order of id. Only one that joins has its name and address here.
	Nodes []Node
	// Home, if SetsHome, is the new rule for its prefix. With no zone it removes the old one.
	Home      HomeRule
	SetsHome  bool
	HealAfter HealAfter // unless it is zero
	Restore   Restore   // likewise
	Level     uint32    // likewise; it never lowers the map's
	Steps     []Step
	// Order is the id of the operator's order, if it is one, and Subjects names what that is about. They do not change the map.
	Order    uint64
	Subjects []string

	// These are for Plan, and are not part of what is decided.
	Effort Effort
	Full   map[uint32]bool // the nodes whose disks have no room
	// Fits, unless it is nil, reports whether a node has room to copy a group, or the rest of one that it is copying.
	Fits    func(group, node uint32) bool
	returns bool   // some node that was away is back
	removal uint32 // the node that the operator removes, which may have been leaving already
}

const maxStepBytes = 12

// Step is a step of a move, in one group.
type Step struct {
	Group uint32
	moves.Step
}

// Marshal returns the decision as its slot holds it.
func (d Decision) Marshal() []byte { return wire.AppendFields([]byte{}, d.fields) }

// ParseDecision reads what Decision.Marshal wrote.
func ParseDecision(b []byte) (d Decision, err error) {
	err = wire.DecodeFields(b, d.fields)
	return d, err
}

func (d *Decision) fields(f *wire.Fields) {
	wire.Bool(f, 5, &d.SetsHome)
	wire.Text(f, 6, &d.Home.Prefix)
	wire.Text(f, 7, &d.Home.Zone)
	wire.Repeated(f, 8, &d.Steps, (*Step).append, readStep)
	wire.Repeated(f, 9, &d.Nodes, (*Node).append, readNode)
	wire.Uint(f, 10, &d.HealAfter)
	wire.Nested(f, 11, &d.Restore, (*Restore).fields)
	wire.Uint(f, 12, &d.Order)
	wire.Repeated(f, 13, &d.Subjects, func(s *string, b []byte) []byte { return wire.AppendString(b, *s) }, (*wire.Reader).Text)
	wire.UpTo(f, wire.Required, &d.Level, Level)
}

func (n *Node) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, uint64(n.ID)), uint64(n.Covers))
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, n.Name), n.Address), n.Zone)
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(wire.AppendBool(b, n.Leaving), n.Spare), n.Away), n.Maintenance)
}

func readNode(r *wire.Reader) Node {
	return Node{
		ID: r.Uint32(), Covers: r.Uint32(), Name: r.Text(), Address: r.Text(), Zone: r.Text(),
		Leaving: r.Bool(), Spare: r.Bool(), Away: r.Bool(), Maintenance: r.Bool(),
	}
}

func (s *Step) append(b []byte) []byte { return s.Append(wire.AppendUint(b, uint64(s.Group))) }

func readStep(r *wire.Reader) Step { return Step{r.Uint32(), moves.ReadStep(r)} }

// Apply returns the version that a decision leads to. It plans nothing, and must never change within a level: every node
// works the next map out for itself.
func (m *Map) Apply(d Decision) (*Map, error) {
	next := m.successor()
	if err := next.change(d); err != nil {
		return nil, err
	}
	for _, step := range d.Steps {
		if !next.take(step) {
			return nil, fmt.Errorf("version %d of the map cannot %v node %d for seat %d of group %d", next.Version, step.Kind, step.Node, step.Seat, step.Group)
		}
	}
	next.dropLeavers()
	return next, nil
}

// change makes all of a decision but its steps, in place.
func (m *Map) change(d Decision) error {
	m.Restore = cmp.Or(d.Restore, m.Restore)
	m.Level = max(m.Level, int(d.Level))
	if m.HealAfter = cmp.Or(d.HealAfter, m.HealAfter); len(d.Nodes) == 0 && !d.SetsHome {
		return nil
	}
	rezoned, members := false, false
	for _, n := range d.Nodes {
		switch i, member := indexOf(m.Nodes, n.ID); {
		case n.ID == m.nextID():
			m.Nodes, members = append(m.Nodes, n), true
		case !member || m.Nodes[i].Leaving && !n.Leaving:
			return fmt.Errorf("version %d of the map cannot bring back node %d", m.Version, n.ID)
		default:
			was := m.Nodes[i]
			n.Name, n.Address = was.Name, was.Address
			m.Nodes[i], rezoned, members = n, rezoned || n.Zone != was.Zone, members || n.Leaving != was.Leaving
		}
	}
	if d.SetsHome {
		m.setHome(d.Home)
	} else if rezoned && len(m.HomeRules) > 0 {
		m.rehomeAll()
	}
	var err error
	if members || rezoned { // healing and drains change nothing that this checks
		err = checkNodes(m.Nodes)
	}
	return errors.Join(err, m.checkHomes(len(m.Groups[0])))
}

// changesTo returns the Nodes of a decision that leads to these nodes. They are the map's own, and then those that join.
func (m *Map) changesTo(nodes []Node) (changed []Node) {
	releaseSpares(nodes)
	for i, was := range m.Nodes {
		if n := nodes[i]; n != was {
			n.Name, n.Address = "", ""
			changed = append(changed, n)
		}
	}
	return append(changed, nodes[len(m.Nodes):]...)
}

// Trimmed returns the decision with as many of its steps as a slot has room for, and whether that is all of them.
func (d Decision) Trimmed() (_ Decision, whole bool) {
	if len(d.Marshal()) <= MaxValue {
		return d, true
	}
	steps := d.Steps
	d.Steps = nil
	d.Steps = slices.Clip(steps[:(MaxValue-len(d.Marshal()))/maxStepBytes])
	return d, false
}

// Follow is Apply for a decision as its slot holds it.
func (m *Map) Follow(decision []byte) (*Map, error) {
	d, err := ParseDecision(decision)
	if err != nil {
		return nil, fmt.Errorf("version %d of the map: %w", m.Version+1, err)
	}
	return m.Apply(d)
}

// WithAddressesOf returns the map with the addresses that its nodes have in a cluster file, as ParseVersion does.
func (m *Map) WithAddressesOf(file *Map) *Map {
	if !slices.ContainsFunc(m.Nodes, file.hasMoved) {
		return m
	}
	edited := *m
	edited.Nodes = append([]Node(nil), m.Nodes...)
	file.readdress(edited.Nodes)
	return &edited
}

func (m *Map) take(step Step) (ok bool) {
	if _, member := m.Node(step.Node); !member || int(step.Group) >= len(m.Groups) {
		return false
	}
	zones := m.zonesOf(step.Group)
	if m.Groups[step.Group], ok = m.Group(step.Group).Take(step.Step, m.Version); len(m.HomeRules) > 0 && m.zonesOf(step.Group) != zones {
		m.rehome(step.Group)
	}
	return ok
}
