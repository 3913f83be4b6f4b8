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
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

func newNode(name, zone string) topology.Node {
	return topology.Node{Name: name, Address: name + ":7400", Zone: zone}
}

// decide plans and applies a decision, as its slot would hold it, and checks the version that it leads to.
func decide(t *testing.T, m *topology.Map, d topology.Decision, down ...uint32) *topology.Map {
	t.Helper()
	isDown := map[uint32]bool{}
	for _, id := range down {
		isDown[id] = true
	}
	d, err := m.Plan(d, isDown)
	if err != nil {
		t.Fatal(err)
	}
	next, err := m.Follow(d.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if back, err := topology.Parse(next.Marshal()); err != nil || !reflect.DeepEqual(back, next) {
		t.Fatalf("version %d does not read back: %v", next.Version, err)
	}
	if next.Version != m.Version+1 || next.Fingerprint() != m.Fingerprint() {
		t.Fatalf("version %d follows %d, or its fingerprint differs", next.Version, m.Version)
	}
	return next
}

func begin(t *testing.T, m *topology.Map, change topology.Change, down ...uint32) *topology.Map {
	t.Helper()
	d, needed, err := m.Begin(change)
	if err != nil {
		t.Fatal(err)
	}
	if !needed {
		return m
	}
	return decide(t, m, d, down...)
}

// advance takes the steps that are due if all nodes but those that are down do their part at once. It returns m if there are none.
func advance(t *testing.T, m *topology.Map, down ...uint32) *topology.Map {
	t.Helper()
	var d topology.Decision
	for group := range uint32(len(m.Groups)) {
		stage := func(of moves.Tenure) moves.Stage {
			if slices.Contains(down, of.Node) {
				return moves.Away
			}
			if cfg, _ := m.Group(group).Replica(of.Node); cfg.Learner {
				return moves.Learned
			}
			return moves.Voting
		}
		for _, step := range m.Group(group).Due(stage) {
			d.Steps = append(d.Steps, topology.Step{Group: group, Step: step})
		}
	}
	if d.Steps == nil {
		return m
	}
	return decide(t, m, d, down...)
}

// finish advances for as long as it can, and counts the seats that were granted.
func finish(t *testing.T, m *topology.Map, down ...uint32) (_ *topology.Map, moved int) {
	t.Helper()
	for range 20 {
		next := advance(t, m, down...)
		if next == m {
			if down == nil && m.Moving() {
				break
			}
			return m, moved
		}
		for group, seats := range next.Groups {
			for i, seat := range seats {
				if seat.Term != m.Groups[group][i].Term {
					moved++
				}
			}
		}
		m = next
	}
	t.Fatalf("the moves do not end:\n%s", m.Marshal())
	return nil, 0
}

func carryOut(t *testing.T, m *topology.Map, change topology.Change) (_ *topology.Map, moved int) {
	t.Helper()
	return finish(t, begin(t, m, change))
}

func TestANewNodeTakesItsShareAndNothingElseMoves(t *testing.T) {
	for _, size := range []int{3, 5, 7, 50} {
		m, moved := carryOut(t, found(t, 200, size), topology.Change{Add: newNode("new", "")})
		if held := len(m.GroupsOf(uint32(size + 1))); shapeOf(t, m).spread > 1 || moved != held || m.Version != 3 {
			t.Errorf("%d nodes: %d moves in %d versions gave it %d seats; %+v", size, moved, m.Version, held, shapeOf(t, m))
		}
	}
}

func TestAReplacementTakesExactlyTheOldSeatsEvenAtTheOldAddress(t *testing.T) {
	before := found(t, 200, 10, 10, 10, 10, 10)
	newHolder := before.Nodes[12]
	newHolder.Name = "next"
	after, moved := carryOut(t, before, topology.Change{Remove: "n13", Add: newHolder})
	if !slices.Equal(after.GroupsOf(51), before.GroupsOf(13)) || moved != 20 {
		t.Errorf("%d moves gave it %v", moved, after.GroupsOf(51))
	}
	if _, ok := after.Node(13); ok {
		t.Error("the old node is still listed")
	}
}

func TestAThirdZoneEndsAZonesMajority(t *testing.T) {
	m, _ := carryOut(t, found(t, 200, 3, 3), topology.Change{Add: newNode("new", "z2")})
	if s := shapeOf(t, m); s.inOneZone != 2 {
		t.Errorf("%+v", s)
	}
}

func TestAClusterThatGrowsOverFiveZonesKeepsOneSeatInEach(t *testing.T) {
	m := found(t, 200, 1, 1, 1, 1, 1)
	for i := range 10 {
		if m, _ = carryOut(t, m, topology.Change{Add: newNode(fmt.Sprint("new", i), fmt.Sprint("z", i%5))}); shapeOf(t, m).inOneZone != 1 {
			t.Fatalf("with %d nodes: %+v", len(m.Nodes), shapeOf(t, m))
		}
	}
	if s := shapeOf(t, m); s.spread > 1 {
		t.Errorf("%+v", s)
	}
}

func TestTheFirstNodeOfAFifthZoneIsNotOverloaded(t *testing.T) {
	m, _ := carryOut(t, found(t, 200, 10, 10, 10, 10), topology.Change{Add: newNode("new", "z4")})
	if s := shapeOf(t, m); s.spread > 1 {
		t.Errorf("%+v", s)
	}
}

func TestAnyRunOfChangesEndsAsWellPlacedAsANewCluster(t *testing.T) {
	heavy.Skip(t)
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
				change.Add = newNode(fmt.Sprint("s", step), fmt.Sprint("z", random.IntN(4)))
			}
			m, _ = carryOut(t, m, change)
			fresh, _, _ := topology.New(m.Nodes, 40)
			if got, best := shapeOf(t, m), shapeOf(t, fresh); got.inOneZone > max(2, best.inOneZone) || got.spread > max(1, best.spread) {
				t.Fatalf("seed %d, step %d: %+v, but a new cluster has %+v:\n%s", seed, step, got, best, m.Marshal())
			}
		}
	}
}

func TestARepeatedChangeChangesNothing(t *testing.T) {
	for _, change := range []topology.Change{{Add: newNode("new", "")}, {Remove: "n2"}, {Remove: "n2", Add: newNode("new", "")}} {
		during := begin(t, found(t, 20, 6), change)
		after, _ := carryOut(t, found(t, 20, 6), change)
		if begin(t, during, change) != during || begin(t, after, change) != after {
			t.Errorf("%+v was made again", change)
		}
	}
}

func TestRemovingANodeThatNeverCameLeavesEverySeatAsItWas(t *testing.T) {
	before := found(t, 20, 5)
	m := begin(t, begin(t, before, topology.Change{Add: newNode("new", "")}), topology.Change{Remove: "new"})
	if !m.SamePlacement(before) || m.Moving() || !slices.Equal(m.Removed, []string{"new"}) {
		t.Errorf("%s", m.Marshal())
	}
}

func TestTheSeatsOfANewHolderThatDiedMoveOnInALaterTerm(t *testing.T) {
	before := found(t, 20, 5)
	granted := advance(t, begin(t, before, topology.Change{Add: newNode("new", "")}))
	m := advance(t, begin(t, granted, topology.Change{Remove: "new"}, 6), 6)
	if leaver, _ := m.NodeNamed("new"); !leaver.Leaving || !slices.Contains(m.Neighbours(1), leaver.ID) {
		t.Errorf("the new holder, whose disk may be needed, is %+v", leaver)
	}
	if m = advance(t, m, 6); m.Moving() || !slices.Equal(m.Removed, []string{"new"}) {
		t.Errorf("moving: %v, removed: %v", m.Moving(), m.Removed)
	}
	for group, seats := range m.Groups {
		for i, seat := range seats {
			if seat.Node != before.Groups[group][i].Node || granted.Groups[group][i].Moving() != (seat.Term == 3) {
				t.Fatalf("group %d is %v", group, seats)
			}
		}
	}
}

func TestAChangeWaitsNeitherForAnotherNorForANodeThatIsDown(t *testing.T) {
	add, remove := topology.Change{Add: newNode("absent", "")}, topology.Change{Remove: "n1"}
	m, _ := finish(t, begin(t, begin(t, found(t, 40, 7), add), remove, 1, 2, 8), 1, 2, 8)
	if _, done := m.Awaited(remove); !done {
		t.Errorf("the removal is not done:\n%s", m.Marshal())
	}
	if awaited, done := m.Awaited(add); done || len(awaited) != len(m.GroupsOf(8)) {
		t.Errorf("the node that never came waits for %v", awaited)
	}
}

func TestAMovedSeatRehomesOnlyItsOwnGroupAndOnlyIfItsZoneChanges(t *testing.T) {
	before, _ := carryOut(t, found(t, 40, 4, 4, 4), topology.Change{SetsHome: true, Home: topology.HomeRule{Zone: "z0"}})
	for zone, differs := range map[string]bool{"z2": false, "z3": true} {
		after, _ := carryOut(t, before, topology.Change{Remove: "n12", Add: newNode("new", zone)})
		for group := range uint32(len(after.Groups)) {
			_, moved := after.SeatOf(group, 13)
			if was, is := before.HomesOf(group), after.HomesOf(group); (is.ID() > was.ID()) != (moved && differs) || is.ID() < was.ID() {
				t.Errorf("in zone %s, the homes of group %d went from %x to %x", zone, group, was.ID(), is.ID())
			}
		}
	}
}

func TestADecisionStaysSmallInTheLargestCluster(t *testing.T) {
	heavy.Skip(t)
	m := found(t, topology.MaxGroups, topology.MaxNodes)
	d, err := m.Plan(beginning(t, m, topology.Change{Remove: "n1", Add: newNode("new", "")}), nil)
	if seats := len(m.GroupsOf(1)); err != nil || len(d.Steps) != seats || len(d.Marshal()) > 10*seats {
		t.Errorf("%d steps in %d bytes move %d seats: %v", len(d.Steps), len(d.Marshal()), seats, err)
	}
}

func TestADeadNodeCanBeReplacedInTheMiddleOfAnotherChange(t *testing.T) {
	first := begin(t, found(t, 20, 5), topology.Change{Remove: "n1", Add: newNode("f", "")})
	second := begin(t, first, topology.Change{Remove: "n2", Add: newNode("g", "")})
	m, _ := finish(t, second, 2, 6)
	if !m.HasRemoved("n2") || len(m.GroupsOf(7)) != 20 {
		t.Errorf("without f:\n%s", m.Marshal())
	}
	if m, moved := finish(t, m); !m.HasRemoved("n1") || moved != 20 {
		t.Errorf("with f, after %d moves:\n%s", moved, m.Marshal())
	}
}

func TestMistakenChangesAreExplained(t *testing.T) {
	m, _ := carryOut(t, found(t, 20, 6), topology.Change{Remove: "n6"})
	for want, change := range map[string]topology.Change{
		"no node is named":      {Remove: "typo"},
		"verdict node replace":  {Remove: "n1"},
		"not used twice":        {Add: newNode("n6", "")},
		"such as n1-2":          {Remove: "n1", Add: newNode("n1", "")},
		"there is a node n2=":   {Add: newNode("n2", "")},
		"ports of n1=127.0.0.1": {Add: topology.Node{Name: "new", Address: "127.0.0.1:7399"}},
	} {
		if _, _, err := m.Begin(change); !errors.Is(err, topology.ErrMistaken) || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v, want %q", change, err, want)
		}
	}
}

// Nodes die, or never come, in the middle of changes, and are removed or replaced at once.
func TestOverlappingChangesEndWithoutTheNodesThatWereRemoved(t *testing.T) {
	heavy.Skip(t)
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := found(t, 8, 3+random.IntN(5))
		for step := range 6 {
			var change topology.Change
			if m.Moving() || random.IntN(2) == 0 {
				change.Remove = m.Nodes[len(m.Nodes)-1-random.IntN(1+random.IntN(len(m.Nodes)))].Name // often a new node
			}
			if change.Remove == "" || random.IntN(2) == 0 {
				change.Add = newNode(fmt.Sprint("s", step), "")
			}
			down := m.Nodes[random.IntN(len(m.Nodes))].ID
			if _, _, err := m.Begin(change); err == nil {
				m = begin(t, m, change, down)
			}
			if random.IntN(2) == 0 {
				m = advance(t, m, down)
			}
		}
		if m, _ = finish(t, m); slices.ContainsFunc(m.Nodes, func(n topology.Node) bool { return n.Leaving }) {
			t.Fatalf("seed %d does not end:\n%s", seed, m.Marshal())
		}
	}
}

func TestTheLastNodeOfAHomeZoneIsReplacedOnlyWithinThatZone(t *testing.T) {
	m := foundOn(t, fleet(0, 5, 5), 6)
	last := m.Nodes[0]
	m, _ = carryOut(t, m, topology.Change{SetsHome: true, Home: topology.HomeRule{Prefix: "eu/", Zone: last.Zone}})
	if _, _, err := m.Begin(topology.Change{Remove: last.Name, Add: newNode("new", "elsewhere")}); !errors.Is(err, topology.ErrMistaken) || !strings.Contains(err.Error(), "or change the rule") {
		t.Errorf("a replacement in another zone gets %v", err)
	}
	m, _ = finish(t, begin(t, m, topology.Change{Remove: last.Name, Add: newNode("new", last.Zone)}, last.ID), last.ID)
	if !m.HasRemoved(last.Name) {
		t.Errorf("the dead node is still a member:\n%s", m.Marshal())
	}
}
