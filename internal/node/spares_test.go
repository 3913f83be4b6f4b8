package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/history"
)

// addSpare adds and starts one, whose disk has no room while full says so.
func (c *cluster) addSpare(full func() bool) {
	i := len(c.members)
	spare := c.newNode()
	spare.Spare = true
	c.changeUntil(0, topology.Change{Add: spare}, done)
	c.members[i].fs = cramped{c.members[i].fs, full}
	c.join(i, 0)
	c.ready(i)
}

// A spare shares no group, so no neighbour misses it.
func TestADeadSpareDoesNotCountAsFree(t *testing.T) {
	heavy.Skip(t)
	c := startHealing(t, 3)
	c.addSpare(func() bool { return false })
	c.gauge("verdict_spares_free", 1, 0)
	c.stop(3)
	time.Sleep(history.Settling + history.Patience)
	if spare, _ := c.members[0].Map().NodeNamed("n3"); !spare.Away {
		t.Error("a spare counts as free, long after healing would have given up any other node")
	}
	c.gauge("verdict_spares_free", 0, 0)
	c.start(3)
	c.gauge("verdict_spares_free", 1, 0)
}

func TestALearnerWithAFullDiskIsReplaced(t *testing.T) {
	c := startCluster(t, 3, 2)
	c.decide(0, "slot/", 20)
	var full [2]atomic.Bool
	c.addSpare(full[0].Load)
	c.addSpare(full[1].Load)
	c.stop(2)
	layout := c.members[0].Map()
	d, _ := layout.Heal(topology.Findings{Overdue: []uint32{3}}) // as a coordinator would, just before the disk fills
	d, err := layout.Plan(d, map[uint32]bool{3: true})
	if err != nil {
		t.Fatal(err)
	}
	full[0].Store(true)
	c.eventually(func() error { return c.members[0].Maps().Propose(t.Context(), layout, d) })
	c.changeUntil(0, topology.Change{HealAfter: topology.HealAfter(time.Second)}, done)
	time.Sleep(history.Settling + history.Patience)
	if slices.ContainsFunc(c.members[0].Map().Moves(), func(m topology.Move) bool { return m.To.Node == 4 }) {
		t.Error("a dead node's seats wait for a spare whose disk is full, though another is free")
	}
	full[0].Store(false)
	c.hasSeats(0, 2, false)
	c.challenge(0, "slot/", 20)
}
