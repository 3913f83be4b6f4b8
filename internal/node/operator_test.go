package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

func TestANodeThatCannotCheckItsMapLetsNoSilentNodeStop(t *testing.T) {
	c := startCluster(t, 6, 1)
	seatless, others := c.seatless()
	name := fmt.Sprint("n", seatless)
	answerIs := func(want bool) error {
		view := admin.Survey(t.Context(), c.members[others[0]].Node)
		n, _ := view.Node(name)
		if outage := view.Without([]string{name}); outage.CanStop != want || n.CanStop != want {
			return fmt.Errorf("want %v, got %q and %q", want, outage.Advice(), n.Advice())
		}
		return nil
	}
	c.stop(seatless)
	c.eventually(func() error { return answerIs(true) })
	c.stop(others[1:]...)
	if err := answerIs(false); err != nil {
		t.Error(err)
	}
	c.start(seatless)
	go admin.Report(t.Context(), c.members[seatless].Node, func() admin.Tally { return admin.Tally{} }) // it runs no replica
	c.eventually(func() error { return answerIs(true) })
}

func TestALearnerDoesNotReportAGroupThatDecidesAsStopped(t *testing.T) {
	c := startCluster(t, 5, 1)
	c.stop(3, 4)
	c.decide(0, "s", 5)
	c.changeUntil(0, topology.Change{Remove: "n2", Add: c.newNode()}, begun)
	c.join(5, 0)
	c.holds(5+uint64(c.members[0].Map().Version), 5) // with the map
	c.voters(2, 5)
	c.gauge("verdict_spare_voters", 2, 5)
	c.gauge("verdict_spare_voters", 0, 0, 1, 2)
	c.gauge("verdict_group_voters", 3, 0, 1, 2)
	c.gauge("verdict_groups", 1, 0, 5)
}

func TestANodeVotesBesideAGroupThatWaitsAfterALossOfPower(t *testing.T) {
	c := startCluster(t, 7, 14)
	c.decide(0, "s", 50)
	c.stop(c.all()...)
	c.reboot(c.all()...)
	returned := c.all()[:6]
	c.start(returned...)
	for _, i := range returned {
		replicas := c.members[i].Replicas()
		c.eventually(replicas.Voting)
		waits := slices.ContainsFunc(replicas.Status().Replicas, func(s diagnosis.ReplicaStatus) bool { return s.State == diagnosis.Unknown })
		if err := replicas.Ready(); err == nil || !waits {
			t.Errorf("no replica of node %d waits: %v", i, err)
		}
	}
}
