package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
)

func TestCallsGetPastTwoFailedNodesAndReturnToThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	cl := c.connect(t, c.endpoints())
	c.settle(t, cl, c.nodes...)

	stopped, frozen := c.nodes[0], c.nodes[1]
	stopped.stop()
	frozen.hold(toNode | toClient)
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() { mustWin(t, cl, freshSlot()) })
	}
	callers.Wait()

	stopped.start()
	frozen.hold(neither)
	c.settle(t, cl, stopped, frozen)
}

func TestAWinnerWhoseReplyIsLostIsStillToldThatItWon(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	cl, slot := c.connect(t, c.endpoints()), freshSlot()
	c.settle(t, cl, c.nodes...)
	for _, m := range c.nodes {
		m.hold(toClient)
	}
	var caller sync.WaitGroup
	caller.Go(func() { mustWin(t, cl, slot) })

	if _, err := c.connect(t, []string{c.nodes[0].backdoor}).Wait(within(t, patience), slot); err != nil {
		t.Error(err)
	}
	for _, m := range c.nodes {
		m.cut()
		m.hold(neither)
	}
	caller.Wait()
}

func TestWithoutAMajorityTheOutcomeIsUnknownUntilTheKeyIsTriedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	cl, slot := c.connect(t, c.endpoints()), freshSlot()
	c.settle(t, cl, c.nodes...)
	c.nodes[1].stop()
	c.nodes[2].stop()

	_, err := cl.Propose(within(t, time.Second), slot, []byte(slot))
	unknown := expectUnknown(t, err)
	_, err = cl.Read(within(t, 200*time.Millisecond), slot)
	expectError(t, err, client.ErrUnavailable)
	_, err = cl.Wait(within(t, 200*time.Millisecond), slot)
	expectError(t, err, client.ErrUnavailable)

	c.nodes[1].start()
	mustWin(t, cl, unknown.Slot, client.WithKey(unknown.Key))
}

func TestAProposalThatReachedNoNodeIsUnavailableRatherThanUnknown(t *testing.T) {
	t.Parallel()
	_, err := connect(t, []string{"127.0.0.1:1"}).Propose(within(t, 200*time.Millisecond), freshSlot(), nil)
	if expectError(t, err, client.ErrUnavailable); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("%v does not wrap the context's error", err)
	}
}
