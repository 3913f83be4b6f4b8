package topology

import (
	"fmt"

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
	Change Change // an operator's, or zero
	Steps  []Step
}

// Step is a step of a move, in one group. It takes at most 10 bytes.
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
	wire.Text(f, 1, &d.Change.Add.Name)
	wire.Text(f, 2, &d.Change.Add.Address)
	wire.Text(f, 3, &d.Change.Add.Zone)
	wire.Text(f, 4, &d.Change.Remove)
	wire.Bool(f, 5, &d.Change.SetsHome)
	wire.Text(f, 6, &d.Change.Home.Prefix)
	wire.Text(f, 7, &d.Change.Home.Zone)
	wire.Repeated(f, 8, &d.Steps, (*Step).append, readStep)
}

func (s *Step) append(b []byte) []byte { return s.Append(wire.AppendUint(b, uint64(s.Group))) }

func readStep(r *wire.Reader) Step { return Step{r.Uint32(), moves.ReadStep(r)} }

// Apply returns the version that a decision leads to. It plans nothing, and must never change within a level: every node
// works the next map out for itself.
func (m *Map) Apply(d Decision) (*Map, error) {
	next := m.successor()
	if d.Change != (Change{}) {
		if err := next.change(d.Change); err != nil {
			return nil, err
		}
	}
	for _, step := range d.Steps {
		if !next.take(step) {
			return nil, fmt.Errorf("version %d of the map cannot %v node %d for seat %d of group %d", next.Version, step.Kind, step.Node, step.Seat, step.Group)
		}
	}
	next.dropLeavers()
	return next, nil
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
