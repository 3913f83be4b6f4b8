package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// standIn starts a node that decides nothing, and gives every proposal the outcome
// that the function returns. No real node sheds load on cue, or costs nothing.
func standIn(t testing.TB, outcome func(slot string) stream.Outcome) (endpoints []string) {
	return slowStandIn(t, func(slot string, reply func(stream.Outcome)) { reply(outcome(slot)) })
}

// slowStandIn is a standIn that may reply later.
func slowStandIn(t testing.TB, serve func(slot string, reply func(stream.Outcome))) (endpoints []string) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, err := stream.Accept(w, access.Binding{Cluster: clusterID})
		for err == nil {
			var calls []stream.Call
			calls, err = conn.Receive()
			for _, call := range calls {
				if call.Kind == stream.Propose {
					serve(call.Slot, func(o stream.Outcome) { conn.Send(stream.Reply{ID: call.ID, Outcome: o, Value: call.Value}) })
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
	c := connect(t, standIn(t, func(string) stream.Outcome {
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
	time.Sleep(2 * time.Second)
	if got, allowed := int(shed.Load()), calls+1+int(time.Since(began)/trickleGap); got > allowed {
		t.Errorf("%d calls made %d attempts, and may make %d", calls, got, allowed)
	}

	recovered.Store(true)
	callers.Wait()
}

func TestACallThatEndsWhileItIsShedSaysSo(t *testing.T) {
	t.Parallel()
	ctx, giveUp := context.WithCancel(within(t, patience))
	defer giveUp()
	var shed atomic.Int32
	c := connect(t, standIn(t, func(string) stream.Outcome {
		if shed.Add(1) == 3 { // so the client has heard, however slow the machine
			giveUp()
		}
		return stream.Overloaded
	}))
	_, err := c.Propose(ctx, freshSlot(), nil)
	if _ = expectUnknown(t, err); !errors.Is(err, client.ErrOverloaded) {
		t.Errorf("%v does not say that the node is overloaded", err)
	}
}

func TestACrowdOfCallersKeepsANodeFullAndIsSeldomShed(t *testing.T) {
	t.Parallel()
	const room, crowd, each = 100, 1000, 10
	var busy, shed atomic.Int32
	c := connect(t, slowStandIn(t, func(_ string, reply func(stream.Outcome)) {
		if busy.Load() == room {
			shed.Add(1)
			reply(stream.Overloaded)
			return
		}
		busy.Add(1)
		time.AfterFunc(10*time.Millisecond, func() {
			busy.Add(-1)
			reply(stream.Won)
		})
	}))
	mustWin(t, c, freshSlot())

	var callers sync.WaitGroup
	for range crowd {
		callers.Go(func() {
			for range each {
				mustWin(t, c, freshSlot())
			}
		})
	}
	callers.Wait()
	// The first rush is shed before the client can know better.
	if got := shed.Load(); got > crowd+crowd*each/20 {
		t.Errorf("%d of %d calls were shed", got, crowd*each)
	}
}

func TestCallsQueueInTheClientAndThoseGivenUpThereAreNeverSent(t *testing.T) {
	t.Parallel()
	var served sync.Map
	stuck := make(chan struct{})
	c := connect(t, standIn(t, func(slot string) stream.Outcome {
		<-stuck
		served.Store(slot, true)
		return stream.Won
	}))
	var callers sync.WaitGroup
	for range 1500 { // more than may be on their way to one node
		callers.Go(func() { mustWin(t, c, freshSlot()) })
	}

	var givenUp string
	err := eventually(func() error {
		givenUp = freshSlot()
		_, err := c.Propose(within(t, 20*time.Millisecond), givenUp, nil)
		if errors.Is(err, client.ErrOverloaded) && errors.Is(err, client.ErrUnavailable) {
			return nil
		}
		return err
	})
	if err != nil {
		t.Errorf("no call was held back; the last ended with: %v", err)
	}

	close(stuck)
	callers.Wait()
	mustWin(t, c, freshSlot()) // behind all that was queued
	if _, sent := served.Load(givenUp); sent {
		t.Error("the node got a proposal whose caller was told that it had not been sent")
	}
}

// BenchmarkPropose measures the client and the stream alone.
func BenchmarkPropose(b *testing.B) {
	c, err := client.New(standIn(b, func(string) stream.Outcome { return stream.Won }), client.WithCluster(clusterID))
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

func BenchmarkProposeMany(b *testing.B) {
	c, err := client.New(standIn(b, func(string) stream.Outcome { return stream.Won }), client.WithCluster(clusterID))
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	proposals := slices.Repeat([]client.Proposal{{Slot: "batch/2025-03-14-1", Value: make([]byte, 32)}}, b.N)
	b.ReportAllocs()
	b.ResetTimer()
	for _, answer := range c.ProposeMany(b.Context(), proposals) {
		if answer.Err != nil {
			b.Fatal(answer.Err)
		}
	}
}
