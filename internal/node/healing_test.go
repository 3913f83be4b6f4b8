package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/members"
)

// adding returns the decision that adds a node to the first map, without steps.
func (c *cluster) adding(n topology.Node) topology.Decision {
	d, _, err := c.layout.Begin(topology.Change{Add: n})
	if err != nil {
		c.t.Fatal(err)
	}
	return d
}

// startHealing starts a cluster with some decisions, which heals after a second.
func startHealing(t *testing.T, size int) *cluster {
	c := startCluster(t, size, 8)
	c.decide(0, "slot/", 40)
	c.changeUntil(0, topology.Change{HealAfter: topology.HealAfter(time.Second)}, done)
	return c
}

// hasSeats waits until no seat moves, and the node has seats or none.
func (c *cluster) hasSeats(at, i int, seats bool) {
	c.t.Helper()
	c.eventually(func() error {
		layout, err := c.members[at].Maps().LatestMap(context.Background())
		if err == nil && (layout.Moving() || len(layout.GroupsOf(uint32(i+1))) > 0 != seats) {
			err = fmt.Errorf("n%d has seats: %v, in\n%s", i, !seats, layout.Marshal())
		}
		return err
	})
}

// healingSays waits until some coordinator does.
func (c *cluster) healingSays(state members.HealingState, text string) {
	c.t.Helper()
	c.eventually(func() error {
		var said []members.Healing
		for _, m := range c.members {
			if m.Node != nil {
				said = append(said, m.Members().Healing())
			}
		}
		if !slices.ContainsFunc(said, func(h members.Healing) bool { return h.State == state && strings.Contains(h.Summary, text) }) {
			return fmt.Errorf("no steward says %s, %q: %+v", state, text, said)
		}
		return nil
	})
}

func TestNodesThatDieInTurnLoseTheirSeatsAndOneThatReturnsIsUsedAgain(t *testing.T) {
	heavy.Skip(t)
	c := startHealing(t, 7)
	for dead := range 2 { // each is the first coordinator when it dies
		c.stop(dead)
		c.hasSeats(6, dead, false)
	}
	c.stop(2)
	c.healingSays(members.Stuck, "no node is free to take the seats of n2")
	c.start(0)
	c.hasSeats(6, 2, false)
	c.stop(3, 4)
	c.challenge(0, "slot/", 40)
}

func TestASpareHoldsSeatsOnlyWhileANodeIsAway(t *testing.T) {
	heavy.Skip(t)
	c := startHealing(t, 3)
	spare := c.newNode()
	spare.Spare = true
	c.changeUntil(0, topology.Change{Add: spare}, done)
	c.join(3, 0)
	c.ready(3)
	c.hasSeats(0, 3, false)
	c.stop(1)
	c.hasSeats(0, 1, false)
	c.challenge(3, "slot/", 40)
	c.start(1)
	c.hasSeats(0, 3, false)
	c.challenge(1, "slot/", 40)
}

func TestHealingHoldsOffWhileManyNodesAreDown(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 10, 8) // the control group is on the even nodes
	c.stop(0, 1, 3)
	c.healingSays(members.Held, "3 of 10 nodes are down")
	c.changeUntil(2, topology.Change{HealAfter: topology.HealAfter(time.Second)}, done)
	time.Sleep(3 * time.Second)
	if layout := c.members[2].Map(); !layout.SamePlacement(c.layout) {
		t.Fatalf("seats moved:\n%s", layout.Marshal())
	}
	c.start(0, 1)
	c.hasSeats(2, 3, false)
}

func TestHealingCanBeTurnedOffAndOn(t *testing.T) {
	c := startHealing(t, 4)
	c.changeUntil(0, topology.Change{HealAfter: topology.HealNever}, done)
	c.hasSeats(0, 3, true)
	c.stop(3)
	c.healingSays(members.Off, "heal-after")
	time.Sleep(3 * time.Second)
	c.hasSeats(0, 3, true)
	c.changeUntil(0, topology.Change{HealAfter: topology.HealAfter(time.Second)}, done)
	c.hasSeats(0, 3, false)
}

func TestAnAddOutlastsTheHealingOfANodeThatStartsLate(t *testing.T) {
	heavy.Skip(t)
	c := startHealing(t, 3)
	add := topology.Change{Add: c.newNode()}
	c.changeUntil(0, add, begun)
	c.hasSeats(0, 3, false)
	c.changeUntil(0, add, func(p members.Progress) bool { return !p.Done && slices.Equal(p.Silent, []string{"n3"}) })
	c.join(3, 0)
	c.changeUntil(0, add, done)
	c.hasSeats(0, 3, true)
}

// A new node claims no seat before it has copied a majority without that seat's holder. So it takes the dead node's seats.
func TestAnAddEndsBesideABareMajority(t *testing.T) {
	for _, diesFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(diesFirst), func(t *testing.T) {
			onWires(t, 3, 8, func(t *testing.T, w *wired) {
				w.decide(0, "slot/", 20)
				add := topology.Change{Add: w.newNode()}
				if diesFirst {
					w.stop(2)
				}
				w.changeUntil(0, add, begun)
				w.stop(2)
				began := time.Now()
				w.members[3].file = w.members[0].Map()
				w.start(3)
				if w.changeUntil(0, add, done); time.Since(began) > 14*time.Second {
					t.Errorf("the add took %v", time.Since(began))
				}
				w.hasSeats(0, 3, true)
				w.challenge(3, "slot/", 20)
			})
		})
	}
}

func TestAListAddsAndRemovesNodesInOnePlan(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 3, 8)
	c.decide(0, "slot/", 40)
	list := topology.Change{Nodes: []topology.Node{c.layout.Nodes[2], c.newNode(), c.newNode(), c.newNode()}, DryRun: true}
	c.changeUntil(2, list, func(p members.Progress) bool {
		return p.Seats == 18 && len(p.Plan.Added) == 3 && len(p.Plan.Removed) == 2
	})
	if list.DryRun = false; c.members[2].Map().Version != 0 {
		t.Fatal("a dry run changed the map")
	}
	c.changeUntil(2, list, begun)
	for i := 3; i < 6; i++ {
		c.join(i, 2)
	}
	c.changeUntil(2, topology.Change{Await: []string{}}, done)
	c.stop(0, 1, 2)
	c.challenge(3, "slot/", 40)
}

func TestHealingAndAChangeSaySoWhenTheyWaitForStoppedGroups(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 10, 2) // the control group is on the even nodes
	c.decide(0, "slot/", 20)
	c.stop(1, 3, 5)
	c.reboot(3, 5)
	c.start(3, 5)
	c.unreadyBecause(3, "verdict node lost n1")
	c.unreadyBecause(5, "verdict node lost n1")
	c.changeUntil(0, topology.Change{HealAfter: topology.HealAfter(time.Second)}, done)
	c.changeUntil(0, topology.Change{Await: []string{}}, func(p members.Progress) bool { return slices.Equal(p.Stopped, []uint32{1}) })
	c.healingSays(members.Stuck, "wait for their groups to have a majority")
	c.declareLost(1)
	c.hasSeats(0, 1, false)
	c.challenge(0, "slot/", 20)
}

func TestHealingNamesALearnerThatItWaitsFor(t *testing.T) {
	c := startCluster(t, 4, 2)
	spare := c.newNode()
	spare.Spare = true
	c.changeUntil(0, topology.Change{Add: spare}, done)
	c.stop(2)
	layout := c.members[0].Map()
	d, _ := layout.Heal(topology.Findings{Overdue: []uint32{3}}) // as a coordinator would, just before the spare fails
	d, err := layout.Plan(d, map[uint32]bool{3: true})
	if err != nil {
		t.Fatal(err)
	}
	c.eventually(func() error { return c.members[0].Maps().Propose(t.Context(), layout, d) })
	c.healingSays(members.Stuck, "wait for n4")
	c.join(4, 0)
	c.hasSeats(0, 2, false)
}

func TestALostSpareIsNotFree(t *testing.T) {
	c := startCluster(t, 3, 2)
	spare := c.newNode()
	spare.Spare = true
	c.changeUntil(0, topology.Change{Add: spare}, done)
	c.gauge("verdict_spares_free", 1, 0)
	c.declareLost(3)
	c.gauge("verdict_spares_free", 0, 0)
}

// An earlier release began to add a node, which never came.
func TestAChangeThatStallsAcrossAnUpgradeIsHealed(t *testing.T) {
	c := newCluster(t, 3, 2)
	c.layout = c.unchecked(c.layout)
	c.start(0, 1, 2)
	c.ready(0, 1, 2)
	next, err := c.layout.Apply(c.adding(c.newNode()))
	if err != nil {
		t.Fatal(err)
	}
	next.Groups[1] = slices.Clone(next.Groups[1])
	next.Groups[1][0] = topology.Seat{Node: 4, Term: 1, From: next.Groups[1][0].Node}
	c.expect(0, propose(c.layout.NextSlot(), "k", string(next.Marshal())), node.Won, string(next.Marshal()))
	c.declareLost(3)
	c.hasSeats(0, 3, false)
}

// However long a node was away, it votes again without the others' leave.
func TestANodeThatWasAwayPastTheHealingTimeCompletesAMajority(t *testing.T) {
	c := startHealing(t, 3)
	c.stop(2)
	time.Sleep(3 * time.Second)
	c.stop(0)
	c.start(2)
	c.ready(2)
	c.decide(1, "fresh/", 40)
	c.challenge(2, "slot/", 40)
}
