package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/stream"
)

func TestAFrozenNodeIsPassedOverAndProbedWithNoCallersRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	cl, frozen := connect(t, c.endpoints()), c.nodes[0]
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
	cl := connect(t, c.endpoints())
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
	cl := connect(t, c.endpoints()[:1], client.WithMaxConnections(0))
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
	mustWin(t, connect(t, c.endpoints()[1:]), slot)
}

// standIn starts a node that decides nothing, and gives every proposal the outcome
// that the function returns. No real node sheds load on cue, or costs nothing.
func standIn(t testing.TB, outcome func() stream.Outcome) (endpoints []string) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, err := stream.Accept(w, "cluster")
		for err == nil {
			var calls []stream.Call
			calls, err = conn.Receive()
			for _, call := range calls {
				if call.Kind == stream.Propose {
					conn.Send(stream.Reply{ID: call.ID, Outcome: outcome(), Value: call.Value})
				}
			}
		}
	}))
	t.Cleanup(node.Close)
	return []string{node.Listener.Addr().String()}
}

func TestCallsThatAreShedRetryInATrickleUntilTheNodeRecovers(t *testing.T) {
	t.Parallel()
	const calls, trickleGap = 1000, 10 * time.Millisecond
	var shed atomic.Int32
	var recovered atomic.Bool
	c := connect(t, standIn(t, func() stream.Outcome {
		if recovered.Load() {
			return stream.Won
		}
		shed.Add(1)
		return stream.Overloaded
	}))

	began := time.Now()
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() { mustWin(t, c, freshSlot()) })
	}
	_, err := c.Propose(within(t, 2*time.Second), freshSlot(), nil)
	if expectUnknown(t, err); !errors.Is(err, client.ErrOverloaded) {
		t.Errorf("%v does not say that the node is overloaded", err)
	}
	if got, allowed := int(shed.Load()), calls+2+int(time.Since(began)/trickleGap); got > allowed {
		t.Errorf("%d calls made %d attempts, and may make %d", calls, got, allowed)
	}

	recovered.Store(true)
	callers.Wait()
}

// BenchmarkPropose measures the client and the stream alone.
func BenchmarkPropose(b *testing.B) {
	c, err := client.New(standIn(b, func() stream.Outcome { return stream.Won }))
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	value := make([]byte, 32)
	b.ReportAllocs()
	b.SetParallelism(256)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := c.Propose(b.Context(), "batch/2025-03-14-1", value); err != nil {
				b.Error(err)
			}
		}
	})
}
