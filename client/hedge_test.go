package client_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
)

func TestAFrozenNodeIsPassedOverAndProbedWithNoCallersRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	cl, frozen := c.connect(t, c.endpoints()), c.nodes[0]
	c.settle(t, cl, c.nodes...)
	frozen.hold(toClient)

	probes, spared := frozen.count("probe/"), 0
	err := eventually(func() error {
		slot := c.slotAt(frozen)
		if mustWin(t, cl, slot); frozen.saw(slot) {
			spared = 0
		}
		if spared++; spared < 20 || frozen.count("probe/") == probes {
			return errors.New("the frozen node is still sent proposals, or is not probed")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}

	frozen.hold(neither)
	c.settle(t, cl, frozen)
}

func TestWhenAllNodesAreSlowOnlyAFewCallsAreHedged(t *testing.T) {
	t.Parallel()
	const calls, shortestDelay = 1000, 5 * time.Millisecond
	c := startCluster(t, 3)
	cl := c.connect(t, c.endpoints())
	c.settle(t, cl, c.nodes...)
	for _, m := range c.nodes {
		m.hold(toClient)
	}

	began := time.Now()
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() { mustWin(t, cl, freshSlot(), client.WithKey("counted")) })
	}
	time.Sleep(300 * time.Millisecond)
	sent := 0
	for _, m := range c.nodes {
		sent += m.count("counted")
	}
	if allowed := calls + len(c.nodes)*int(time.Since(began)/shortestDelay); sent > allowed {
		t.Errorf("%d calls made %d attempts, and may make %d", calls, sent, allowed)
	}

	for _, m := range c.nodes {
		m.hold(neither)
	}
	callers.Wait()
}

func TestAWaitOutlivesAConnectionThatFallsSilent(t *testing.T) {
	t.Parallel()
	c, slot := startCluster(t, 3), freshSlot()
	cl := c.connect(t, c.endpoints()[:1], client.WithMaxConnections(0))
	var waiter sync.WaitGroup
	waiter.Go(func() {
		if value, err := cl.Wait(within(t, patience), slot); err != nil || string(value) != slot {
			t.Errorf("the waiter was told %q, error %v", value, err)
		}
	})
	defer waiter.Wait()
	err := eventually(func() error {
		if c.nodes[0].count(slot) < 2 { // a plain read comes first
			return errors.New("the client does not wait")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	c.nodes[0].strand()
	mustWin(t, c.connect(t, c.endpoints()[1:]), slot)
}
