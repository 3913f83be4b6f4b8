package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
	"github.com/verdict-project/verdict/internal/node/upkeep"
	"github.com/verdict-project/verdict/internal/recovery"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func idsOf(nodes []int) (ids []uint32) {
	for _, i := range nodes {
		ids = append(ids, uint32(i+1))
	}
	return ids
}

// order has node 0 ask some nodes for a step, until all have taken it.
func (c *cluster) order(step upkeep.Step, nodes ...int) {
	c.t.Helper()
	c.eventually(func() error {
		return errors.Join(c.members[0].Upkeep().Order(context.Background(), step, idsOf(nodes))...)
	})
}

func (c *cluster) drain(nodes ...int) {
	c.t.Helper()
	c.order(upkeep.Announce, nodes...)
	c.order(upkeep.Park, nodes...)
}

// declareLost gives the command to node 0.
func (c *cluster) declareLost(nodes ...int) {
	c.t.Helper()
	if err := c.members[0].Upkeep().DeclareLost(context.Background(), idsOf(nodes))[0].Err; err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) unreadyBecause(i int, reason string) {
	c.t.Helper()
	c.eventually(func() error {
		if err := c.members[i].Replicas().Ready(); err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("node %d says %v, and not %q", i, err, reason)
		}
		return nil
	})
}

func (c *cluster) allReplicasAre(i int, state diagnosis.ReplicaState) {
	c.t.Helper()
	c.eventually(func() error {
		replicas := c.members[i].Replicas().Status().Replicas
		if len(replicas) == 0 || slices.ContainsFunc(replicas, func(s diagnosis.ReplicaStatus) bool { return s.State != state }) {
			return fmt.Errorf("not every replica of node %d is %s: %+v", i, state, replicas)
		}
		return nil
	})
}

func TestAWholeDrainedClusterComesBackWithoutOneOfItsMachines(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 40)
	c.drain(c.all()...)
	c.refuses(0, read("fresh"), "verdict node undrain")
	c.stop(c.all()...)
	c.reboot(c.all()...)
	c.start(0, 1, 2)
	c.refuses(0, read("fresh"), "Start or reconnect")
	c.stop(0, 1) // a second reboot must not cost them their marks
	c.reboot(0, 1)
	c.start(0, 1, 3)
	c.ready(0, 1, 2, 3)
	c.challenge(0, "slot/", 40)
}

func TestADrainedNodePassesRequestsOnUntilItIsUndrainedOrRestarted(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, size, 4)
			c.drain(1)
			c.unreadyBecause(1, "is drained")
			c.allReplicasAre(1, diagnosis.Parked)
			c.decide(1, "slot/", 20)
			c.order(upkeep.Undrain, 1)
			c.drain(2)
			c.stop(2)
			c.start(2)
			c.ready(c.all()...)
			c.challenge(2, "slot/", 20)
			if c.members[2].Upkeep().Order(t.Context(), upkeep.Park, []uint32{3})[0] == nil || c.members[2].Replicas().Parked() {
				t.Error("a late order has drained the node again")
			}
		})
	}
}

func TestSnapshotsOfDrainedMachinesAreGoodOnlyOnce(t *testing.T) {
	c := startUnstamped(t, 5, 2)
	c.stop(2)
	c.drain(3, 4)
	c.stop(3, 4)
	snapshots := map[int]*pebblefs.Mem{3: c.snapshot(3), 4: c.snapshot(4)}
	c.reboot(3, 4)
	c.start(3, 4)
	c.ready(0, 1, 3, 4)
	c.stop(1)
	c.decide(0, "slot/", 20)

	c.stop(0, 3, 4)
	for i, disk := range snapshots {
		c.setDisk(i, disk)
	}
	c.reboot(3, 4)
	c.start(1, 2, 3, 4)
	c.allReplicasAre(3, diagnosis.Behind)
	c.allReplicasAre(4, diagnosis.Behind)
	c.refuses(1, read("slot/1"), "")
	c.start(0)
	c.challenge(4, "slot/", 20)
}

func TestADrainedNodeKeepsItsSeatsWhileADeadOneIsHealed(t *testing.T) {
	heavy.Skip(t)
	c := startHealing(t, 7)
	c.eventually(func() error {
		c.order(upkeep.Announce, 5)
		if n, _ := c.members[5].Map().Node(6); !n.Maintenance {
			return errors.New("the map does not show the maintenance")
		}
		return nil
	})
	c.order(upkeep.Park, 5)
	c.stop(5, 6)
	c.hasSeats(0, 6, false)
	c.hasSeats(0, 5, true)
}

func TestALostMachineIsNotWaitedForAndNeverCountsAgain(t *testing.T) {
	c := startCluster(t, 5, 4)
	c.decide(0, "slot/", 40)
	c.stop(c.all()...)
	c.reboot(0, 1, 2, 3)
	c.start(0)
	c.declareLost(4)
	c.stop(0) // the command outlasts the only process that has heard it
	c.start(0, 1, 2, 3)
	c.ready(0, 1, 2, 3)
	c.challenge(3, "slot/", 40)

	c.start(4)
	c.unreadyBecause(4, "declared lost")
	c.allReplicasAre(4, diagnosis.Retired)
	c.challenge(4, "slot/", 40)
	c.stop(0, 1)
	c.refuses(2, propose("fresh", "key", "value"), "2 of 5 replicas vote")
}

func TestLosingMachinesLowersNoQuorumAndTheCureIsNamed(t *testing.T) {
	c := startCluster(t, 5, 2)
	c.decide(0, "slot/", 20)
	c.stop(c.all()...)
	c.reboot(0)
	c.start(0, 1, 2)
	c.declareLost(3, 4)
	c.refuses(1, read("fresh"), "too many others were lost to tell")
	c.members[0].Replicas().Vouch()
	c.challenge(1, "slot/", 20)

	c.stop(2)
	c.declareLost(2)
	c.refuses(1, read("fresh"), "verdict recover")
}

// If the vouch let 3 and 4 vote while 1 and 2 are only away, those four could later pass for a planned reboot beside a dead 0.
func TestTwoSnapshotsFromBeforeAVouchForADrainedNodeDecideNothingAgain(t *testing.T) {
	c := startUnstamped(t, 5, 1)
	c.drain(3, 4)
	c.stop(1, 2, 3, 4)
	snapshots := map[int]*pebblefs.Mem{3: c.snapshot(3), 4: c.snapshot(4)}
	c.reboot(3, 4)
	c.start(3, 4)
	for _, i := range []int{3, 4} {
		c.allReplicasAre(i, diagnosis.Unknown)
		c.members[i].Replicas().Vouch()
	}
	c.refuses(0, propose("slot", "first", "x"), "A node that was drained can do without only one of them")
	c.declareLost(2)
	c.ready(3, 4)
	c.expect(0, propose("slot", "first", "x"), node.Won, "x")

	c.stop(0, 3, 4)
	for i, disk := range snapshots {
		c.setDisk(i, disk)
	}
	c.reboot(3, 4)
	c.start(1, 3, 4)
	c.refuses(1, propose("slot", "second", "y"), "1 of 5 replicas vote")
	c.start(0)
	c.allReplicasAre(3, diagnosis.Behind)
	c.allReplicasAre(4, diagnosis.Behind)
}

func TestALostNodesSeatsAreHealedWithoutWaiting(t *testing.T) {
	c := startCluster(t, 6, 6)
	c.decide(0, "slot/", 40)
	c.stop(c.all()...)
	c.reboot(c.all()...)
	c.start(0, 2, 3, 4, 5)
	c.declareLost(1)
	c.hasSeats(0, 1, false)
	c.stop(2, 3)
	c.challenge(5, "slot/", 40)
}

func TestDrainsThatRunAtOnceLeaveAMajority(t *testing.T) {
	c := startCluster(t, 5, 4)
	for _, m := range c.members {
		go admin.Report(t.Context(), m.Node, func() admin.Tally { return admin.Tally{} })
	}
	c.eventually(func() error {
		if view := admin.Survey(t.Context(), c.members[0].Node); view.Health != admin.Full {
			return errors.New(view.Summary)
		}
		return nil
	})
	refusals := make(chan string)
	for at, names := range [][]string{{"n0", "n1"}, {"n2", "n3"}} {
		go func() {
			result, _ := admin.Drain.Run(t.Context(), c.members[at].Node, admin.UpkeepRequest{Nodes: names})
			refusals <- result.Refused
		}()
	}
	if first, second := <-refusals, <-refusals; first+second == "" {
		t.Error("neither drain was refused")
	}
	c.decide(4, "slot/", 20)
}

func TestAfterARecoveryNewMachinesVoteUnderTheLostNames(t *testing.T) {
	c := startCluster(t, 5, 2)
	c.stop(3, 4)
	c.decide(0, "slot/", 20)
	c.emptyDisks(2, 3, 4)
	c.declareLost(2, 3, 4)
	c.refuses(0, read("fresh"), "verdict recover")
	c.recover(recovery.Choices{}, c.all()...)
	c.start(c.all()...)
	c.ready(c.all()...)
	c.challenge(4, "slot/", 20)
}
