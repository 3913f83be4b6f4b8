package client

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// echoing is a stream whose wins have their call's slot for a value.
type echoing struct {
	stream.Caller
	slots sync.Map // by id
}

func (e *echoing) Send(call stream.Call) {
	e.slots.Store(call.ID, call.Slot)
	e.Caller.Send(call)
}

func (e *echoing) Receive() ([]stream.Reply, error) {
	replies, err := e.Caller.Receive()
	for i, reply := range replies {
		if slot, sent := e.slots.LoadAndDelete(reply.ID); sent && reply.Outcome == stream.Won {
			replies[i].Value = slot.(string)
		}
	}
	return replies, err
}

// holds reports whether any of the lane's lists has the call, or the attempt that shares its memory.
func (c *lane) holds(call *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.pending[call.first.id] == &call.first || slices.Contains(l.queue.newest, &call.first) {
			return true
		}
	}
	return call.first.watchedIn != nil || call.first.queued != 0 || c.relayed == call || !call.timeout.at.IsZero() ||
		slices.ContainsFunc(c.turns, func(b *backoff) bool { return slices.Contains(b.calls, call) })
}

func TestACallIsUsedAgainOnlyWhenNothingPointsToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.set(behaviour{down: true})
		time.Sleep(time.Second)
		s.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			conn, named, err := s.accept(ctx, address)
			return &echoing{Caller: conn}, named, err
		}
		var calls sync.WaitGroup
		var reused, dropped atomic.Int64
		offer := func(rate int, length time.Duration) {
			for range rate * int(length) / int(time.Second) {
				s.slots++
				slot, timeout := strconv.Itoa(s.slots), []time.Duration{time.Minute, time.Minute, 2 * time.Millisecond}[s.slots%3]
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(context.Background(), timeout)
					defer cancel()
					call := s.lanes[plainLane].newCall(stream.Call{Kind: stream.Propose, Slot: slot})
					defer call.release()
					if call.run(ctx, true); call.err == nil && call.reply.Value != slot {
						t.Errorf("slot %s has the answer for slot %s", slot, call.reply.Value)
					}
					if !call.reusable {
						dropped.Add(1)
					} else if reused.Add(1); s.lanes[plainLane].holds(call) {
						t.Errorf("the call for slot %s is to be used again, and is still in a list", slot)
					}
				})
				time.Sleep(time.Second / time.Duration(rate))
			}
		}
		thaw := make(chan struct{})
		for _, trouble := range []struct {
			behaviour
			nodes []int
		}{
			{behaviour{thaw: thaw}, []int{0}},                           // hedges, and replies that come after their call's end
			{behaviour{lag: 300 * time.Millisecond}, []int{1}},          // likewise, while the first attempt may still win
			{behaviour{refusal: stream.Overloaded}, []int{2, 3}},        // second attempts at the same node
			{behaviour{refusal: stream.Unavailable}, nil},               // backoffs
			{behaviour{cost: 10 * time.Millisecond}, []int{0, 1, 2, 3}}, // queues
			{behaviour{cost: 25 * time.Millisecond}, nil},               // and a surge
		} {
			s.set(usual)
			offer(1000, time.Second/2)
			s.set(trouble.behaviour, trouble.nodes...)
			if offer(1000, 3*time.Second); trouble.thaw != nil {
				close(thaw)
			}
		}
		s.set(usual)
		if calls.Wait(); reused.Load() < 1000 || dropped.Load() < 1000 {
			t.Errorf("%d calls were used again and %d were not, so the test has missed one kind", reused.Load(), dropped.Load())
		}
	})
}
