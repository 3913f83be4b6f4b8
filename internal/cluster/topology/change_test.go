package topology_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

func newcomer(name, zone string) topology.Node {
	return topology.Node{Name: name, Address: name + ":7400", Zone: zone}
}

func begin(t *testing.T, m *topology.Map, change topology.Change) *topology.Map {
	t.Helper()
	next, err := m.Begin(change)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// carryOut takes a change to its end, checks each version on the way, and
// counts the seats that moved.
func carryOut(t *testing.T, m *topology.Map, change topology.Change) (_ *topology.Map, moved int) {
	t.Helper()
	for next, first := begin(t, m, change), m.Version; ; next = m.EndMoves() {
		moved += checkStep(t, m, next)
		if m = next; !m.Moving() {
			return m, moved
		}
		if m.Version > first+6 {
			t.Fatalf("%+v does not end", change)
		}
	}
}

func checkStep(t *testing.T, m, next *topology.Map) (moved int) {
	t.Helper()
	if back, err := topology.Parse(next.Marshal()); err != nil || !reflect.DeepEqual(back, next) {
		t.Fatalf("version %d does not read back: %v", next.Version, err)
	}
	if next.Version != m.Version+1 || next.Fingerprint() != m.Fingerprint() {
		t.Fatalf("version %d follows %d, or its fingerprint differs", next.Version, m.Version)
	}
	for group, seats := range next.Groups {
		before := moved
		for i, seat := range seats {
			was := m.Groups[group][i]
			stays := topology.Seat{Node: was.Node, Term: was.Term}
			if seat == stays {
				continue
			}
			moved++
			member := slices.ContainsFunc(m.Groups[group], func(s topology.Seat) bool { return s.Node == seat.Node })
			if seat.Term != next.Version || seat.Incumbent() != stays || member || moved > before+1 {
				t.Fatalf("group %d went from %v to %v", group, m.Groups[group], seats)
			}
		}
	}
	return moved
}

func TestANewNodeTakesItsShareAndNothingElseMoves(t *testing.T) {
	for _, size := range []int{3, 5, 7, 50} {
		m, moved := carryOut(t, found(t, 200, size), topology.Change{Add: newcomer("new", "")})
		if held := len(m.GroupsOf(uint32(size + 1))); shapeOf(t, m).spread > 1 || moved != held || m.Version != 2 {
			t.Errorf("%d nodes: %d moves in %d versions gave it %d seats; %+v", size, moved, m.Version, held, shapeOf(t, m))
		}
	}
}

func TestAReplacementTakesExactlyTheOldSeatsEvenAtTheOldAddress(t *testing.T) {
	before := found(t, 200, 10, 10, 10, 10, 10)
	heir := before.Nodes[12]
	heir.Name = "heir"
	after, moved := carryOut(t, before, topology.Change{Remove: "n13", Add: heir})
	if !slices.Equal(after.GroupsOf(51), before.GroupsOf(13)) || moved != 20 {
		t.Errorf("%d moves gave it %v", moved, after.GroupsOf(51))
	}
	if _, ok := after.Node(13); ok {
		t.Error("the old node is still listed")
	}
}

func TestAThirdZoneEndsAZonesMajority(t *testing.T) {
	m, _ := carryOut(t, found(t, 200, 3, 3), topology.Change{Add: newcomer("new", "z2")})
	if s := shapeOf(t, m); s.inOneZone != 2 {
		t.Errorf("%+v", s)
	}
}

func TestAnyRunOfChangesEndsAsWellPlacedAsANewCluster(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := found(t, 40, 3, 3, 3)
		for step := range 15 {
			var change topology.Change
			verb := random.IntN(3)
			if verb > 0 {
				change.Remove = m.Nodes[random.IntN(len(m.Nodes))].Name
			}
			if verb < 2 || len(m.Nodes) == 5 {
				change.Add = newcomer(fmt.Sprint("s", step), fmt.Sprint("z", random.IntN(4)))
			}
			m, _ = carryOut(t, m, change)
			fresh, _, _ := topology.New(m.Nodes, 40)
			if got, best := shapeOf(t, m), shapeOf(t, fresh); got.inOneZone > max(2, best.inOneZone) || got.spread > max(1, best.spread) {
				t.Fatalf("seed %d, step %d: %+v, but a new cluster has %+v", seed, step, got, best)
			}
		}
	}
}

func TestARepeatedChangeChangesNothing(t *testing.T) {
	for _, change := range []topology.Change{{Add: newcomer("new", "")}, {Remove: "n2"}, {Remove: "n2", Add: newcomer("new", "")}} {
		during := begin(t, found(t, 20, 6), change)
		after, _ := carryOut(t, found(t, 20, 6), change)
		if begin(t, during, change) != during || begin(t, after, change) != after {
			t.Errorf("%+v was made again", change)
		}
	}
}

func TestRemovingANodeThatNeverCameGivesItsSeatsBack(t *testing.T) {
	before := found(t, 20, 5)
	m := begin(t, begin(t, before, topology.Change{Add: newcomer("new", "")}), topology.Change{Remove: "new"})
	for group, seats := range m.Groups {
		for i, seat := range seats {
			// The newcomer may have claimed the seat unseen, so it takes a new term.
			if seat.Node != before.Groups[group][i].Node || seat.Moving() != (seat.Term == 2) {
				t.Fatalf("group %d is %v", group, seats)
			}
		}
	}
	if leaver, _ := m.NodeNamed("new"); !m.Moving() || !leaver.Leaving || !slices.Contains(m.Neighbours(1), leaver.ID) {
		t.Errorf("moving: %v, and the newcomer, whose disk may be needed, is %+v", m.Moving(), leaver)
	}
	if m = m.EndMoves(); m.Moving() || !slices.Equal(m.Removed, []string{"new"}) {
		t.Errorf("moving: %v, removed: %v", m.Moving(), m.Removed)
	}
}

func TestADeadNodeCanBeReplacedInTheMiddleOfAnotherChange(t *testing.T) {
	first := begin(t, found(t, 20, 5), topology.Change{Remove: "n1", Add: newcomer("f", "")})
	second := begin(t, first, topology.Change{Remove: "n2", Add: newcomer("g", "")})
	if arrivals := second.Arrivals(); len(arrivals[6]) != 20 || len(arrivals[7]) != 20 || second.EndMoves().Moving() {
		t.Errorf("arrivals: %v", arrivals)
	}
}

func TestMistakenChangesAreExplained(t *testing.T) {
	m, _ := carryOut(t, found(t, 20, 6), topology.Change{Remove: "n6"})
	for want, change := range map[string]topology.Change{
		"no node is named":      {Remove: "typo"},
		"verdict node replace":  {Remove: "n1"},
		"not used twice":        {Add: newcomer("n6", "")},
		"such as n1-2":          {Remove: "n1", Add: newcomer("n1", "")},
		"there is a node n2=":   {Add: newcomer("n2", "")},
		"ports of n1=127.0.0.1": {Add: topology.Node{Name: "new", Address: "127.0.0.1:7399"}},
	} {
		if _, err := m.Begin(change); !errors.Is(err, topology.ErrMistaken) || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v, want %q", change, err, want)
		}
	}
}

// Nodes die, or never come, in the middle of changes, and are removed or replaced at once.
func TestOverlappingChangesEndWithoutTheNodesThatWereRemoved(t *testing.T) {
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := found(t, 8, 3+random.IntN(5))
		advance := func(next *topology.Map) {
			if _, err := topology.Parse(next.Marshal()); err != nil {
				t.Fatalf("seed %d: version %d does not read back: %v", seed, next.Version, err)
			}
			for group, seats := range next.Groups {
				for i, seat := range seats {
					was := m.Groups[group][i]
					if heir, _ := m.Node(was.Node); heir.Leaving && seat.Incumbent() != was.Incumbent() && seat.Moving() {
						t.Fatalf("seed %d: group %d counts on %s, which need not have come: %v, then %v", seed, group, heir.Name, m.Groups[group], seats)
					}
				}
			}
			if m = next; m.Moving() && len(m.Awaited()) == 0 {
				t.Fatalf("seed %d: nobody is left to end version %d", seed, m.Version)
			}
		}
		for step := range 6 {
			var change topology.Change
			if m.Moving() || random.IntN(2) == 0 {
				change.Remove = m.Nodes[len(m.Nodes)-1-random.IntN(1+random.IntN(len(m.Nodes)))].Name // often a newcomer
			}
			if change.Remove == "" || random.IntN(2) == 0 {
				change.Add = newcomer(fmt.Sprint("s", step), "")
			}
			if next, err := m.Begin(change); err == nil {
				advance(next)
			}
			if m.Moving() && random.IntN(4) == 0 {
				advance(m.EndMoves())
			}
		}
		for last := m.Version + 10; m.Moving() && m.Version < last; {
			advance(m.EndMoves())
		}
		if m.Moving() || slices.ContainsFunc(m.Nodes, func(n topology.Node) bool { return n.Leaving }) {
			t.Fatalf("seed %d does not end:\n%s", seed, m.Marshal())
		}
	}
}
