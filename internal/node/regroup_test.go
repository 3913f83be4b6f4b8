package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
)

// awaitScattered waits until no seat moves, and the map is scattered or not.
func (c *cluster) awaitScattered(scattered bool) {
	c.t.Helper()
	c.eventually(func() error {
		layout, err := c.members[0].Maps().LatestMap(context.Background())
		if err == nil && (layout.Moving() || layout.Scattered() != scattered) {
			err = fmt.Errorf("scattered: %v, in\n%s", !scattered, layout.Marshal())
		}
		return err
	})
}

func TestScatteredGroupsComeTogetherByThemselves(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t, 10, 8)
	c.decide(0, "slot/", 40)
	var swaps topology.Decision
	for i := range uint32(2) {
		enrol := func(group, from uint32) topology.Step {
			return topology.Step{Group: group, Step: moves.Step{Kind: moves.Enrol, Seat: paxos.Seat(i), Node: c.layout.Groups[from][i].Node}}
		}
		swaps.Steps = append(swaps.Steps, enrol(i, 4+i), enrol(4+i, i))
	}
	c.eventually(func() error { return c.members[0].Maps().Propose(context.Background(), c.layout, swaps) })
	c.awaitScattered(true)
	c.changeUntil(0, topology.Change{HealAfter: topology.HealAfter(time.Second)}, done)
	c.awaitScattered(false)
	c.challenge(0, "slot/", 40)
}
