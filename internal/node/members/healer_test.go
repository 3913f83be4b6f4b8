package members

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// inThreeZones returns nodes of which the first, the fourth and so on are in zone z0.
func inThreeZones(count int) (nodes []topology.Node) {
	for i := range count {
		nodes = append(nodes, topology.Node{ID: uint32(i + 1), Name: fmt.Sprint("n", i), Address: fmt.Sprintf("host%d:1", i), Zone: fmt.Sprint("z", i%3)})
	}
	return nodes
}

func sixNodes(t *testing.T) *topology.Map {
	t.Helper()
	layout, _, err := topology.New(inThreeZones(6), 12)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

// finds plays a round in which every node is sound, except for the given ones.
func (h *healer) finds(layout *topology.Map, elapsed time.Duration, unsound map[uint32]condition) *round {
	r := &round{layout: layout, heard: newNodeReports(), lost: func(uint32) bool { return false }}
	for _, n := range layout.Nodes {
		if r.heard.nodes[n.ID] = unsound[n.ID]; unsound[n.ID] == unasked {
			r.heard.nodes[n.ID] = sound
		}
	}
	h.clocks = h.judge(r, elapsed)
	return r
}

func TestANodeThatIsBackFromLongMaintenanceHasTimeToOpenItsStore(t *testing.T) {
	var h healer
	layout := sixNodes(t)
	layout.Nodes[0].Maintenance = true
	for range 3 {
		h.finds(layout, 10*time.Minute, map[uint32]condition{1: silent})
	}
	layout.Nodes[0].Maintenance = false
	if r := h.finds(layout, time.Second, map[uint32]condition{1: faulty}); r.Overdue != nil {
		t.Error("it loses its seats a second after its start")
	}
	if r := h.finds(layout, topology.DefaultHealAfter, map[uint32]condition{1: faulty}); r.Overdue == nil {
		t.Error("it keeps its seats, though its store never opens")
	}
}

func TestNewNodesThatHaveYetToStartHideNoOutage(t *testing.T) {
	grown, err := sixNodes(t).Apply(topology.Decision{Nodes: inThreeZones(60)[6:]})
	if err != nil {
		t.Fatal(err)
	}
	for outage, holders := range map[string][]uint32{"all of zone z0 is down": {1, 4}, "3 of 6 nodes are down": {1, 2, 3}, "": {1}} {
		down := map[uint32]condition{}
		for _, n := range grown.Nodes[6:] {
			down[n.ID] = silent
		}
		for _, id := range holders {
			down[id] = silent
		}
		var h healer
		h.finds(grown, 0, down)
		if r := h.finds(grown, time.Hour, down); (r.Overdue == nil) != (outage != "") {
			t.Errorf("with the outage %q, %v are overdue", outage, r.Overdue)
		}
	}
}

// deadNetwork reaches no node, and notes which ones it was given messages for.
type deadNetwork struct {
	mesh.FailureDetector
	mesh.OutboxNetwork
	asked    sync.Map
	seemsUp  bool
	proposed []byte // the last version of the map
}

func (n *deadNetwork) Send(to uint32, _ peer.Lane, _ []byte) { n.asked.Store(to, true) }
func (*deadNetwork) Flush(uint32)                            {}
func (*deadNetwork) Nearest() time.Duration                  { return 0 }
func (n *deadNetwork) Up(uint32) bool                        { return n.seemsUp }

func (n *deadNetwork) firstNodeOf(t *testing.T, layout *topology.Map) *Changer {
	m := mesh.New(t.Context(), layout.Nodes[0], nil, slog.New(slog.DiscardHandler))
	m.Links = n
	m.Outbox.Connect(n)
	close(m.Started)
	keeper := gossip.New(m, layout, func(_ context.Context, _ string, value []byte) ([]byte, error) {
		n.proposed = value
		return nil, nil
	})
	confirmation := wire.NewReader(wire.AppendString(wire.AppendUint(nil, uint64(layout.Version)), string(layout.Marshal())))
	if err := keeper.ReceiveMap(&confirmation); err != nil {
		t.Fatal(err)
	}
	return New(m, keeper, host.New(m, keeper, host.Config{Metrics: prometheus.NewRegistry()}))
}

func TestALearnerIsDroppedForADeadNodesSeatOnlyIfItGetsThatSeat(t *testing.T) {
	founded, _, err1 := topology.New(inThreeZones(3), 6)
	d, err2 := founded.Plan(topology.Decision{Nodes: []topology.Node{{ID: 4, Name: "new", Address: "new:1"}}}, nil)
	layout, err3 := founded.Apply(d)
	if err := errors.Join(err1, err2, err3); err != nil {
		t.Fatal(err)
	}
	for third, want := range map[condition]bool{sound: true, silent: false, full: false} {
		synctest.Test(t, func(t *testing.T) {
			heard, network := newNodeReports(), new(deadNetwork)
			heard.nodes = map[uint32]condition{1: sound, 2: silent, 3: third, 4: sound}
			c := network.firstNodeOf(t, layout)
			c.healer.down = map[uint32]time.Duration{2: lastingAfter}
			err := c.step(t.Context(), c.maps.Map(), new(coordinator), heard)
			proposed, _ := topology.ParseDecision(network.proposed)
			drops := 0
			for _, step := range proposed.Steps {
				if step.Kind != moves.Drop {
					continue
				}
				seat, _ := layout.SeatOf(step.Group, 2)
				if drops++; !slices.Contains(proposed.Steps, topology.Step{Group: step.Group, Step: moves.Step{Kind: moves.Enrol, Seat: seat, Node: step.Node}}) {
					t.Errorf("%v is for nothing", step)
				}
			}
			if err != nil || drops > 0 != want {
				t.Errorf("with the third node in condition %d the steward proposes %v: %v", third, proposed.Steps, err)
			}
		})
	}
}

// Nothing tells a coordinator that has just started what its last plan had to do without.
func TestACoordinatorLooksAgainAtAMapThatCouldBeBetter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unplanned, err := sixNodes(t).Apply(topology.Decision{Nodes: inThreeZones(7)[6:]})
		if err != nil {
			t.Fatal(err)
		}
		network := &deadNetwork{seemsUp: true}
		go network.firstNodeOf(t, unplanned).Run(t.Context(), func(context.Context) error { return nil })
		time.Sleep(3 * reviewEvery)
		if _, asked := network.asked.Load(uint32(7)); !asked {
			t.Error("the node without a seat was never asked whether it is up")
		}
	})
}

func TestARoundKeepsToItsMapThoughNodesHaveJoinedSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout, network := sixNodes(t), new(deadNetwork)
		grown, err := layout.Apply(topology.Decision{Nodes: inThreeZones(9)[6:]})
		if err != nil {
			t.Fatal(err)
		}
		c := network.firstNodeOf(t, grown)
		c.healer.clocks = map[uint32]clock{2: {down: true, counted: topology.DefaultHealAfter}}
		c.heal(t.Context(), layout, nil)
		for _, n := range grown.Nodes[1:] {
			if _, asked := network.asked.Load(n.ID); asked != (n.ID <= 6) {
				t.Errorf("%s was asked: %v", n.Name, asked)
			}
		}
	})
}

func TestANoticeIsRepeatedLessOftenInALargeClusterAndNewsIsNotHeldBack(t *testing.T) {
	for nodes, want := range map[int]int{200: 10, 1000: 2} {
		var last lastNotice
		sent := 0
		for range 10 {
			if last.due([]uint32{7}, nodes) {
				sent++
			}
		}
		if sent != want || !last.due([]uint32{7, 8}, nodes) {
			t.Errorf("among %d nodes it was sent %d times, or news was not", nodes, sent)
		}
	}
}
