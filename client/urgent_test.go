package client

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// rateLimit treats calls as a node does those of an identity with a rate of 20.
type rateLimit struct {
	paidUntil time.Time
	records   []time.Time // when each proposal for a slot of Once was let in
}

type limitedConn struct {
	memoryConn
	limit *rateLimit // the client's lock guards it
}

func (c memoryConn) shedCall(call stream.Call) {
	select {
	case c.replies <- stream.Reply{ID: call.ID, Outcome: stream.Overloaded}:
	case <-c.open.Done():
	}
}

func (c limitedConn) Send(call stream.Call) {
	switch debt := max(time.Until(c.limit.paidUntil), 0); {
	case call.Kind != stream.Propose:
		c.memoryConn.Send(call)
	case debt > 250*time.Millisecond && !strings.Contains(call.Slot, "/once/"):
		time.AfterFunc(1800*time.Millisecond, func() { c.shedCall(call) })
	default:
		if c.limit.paidUntil = time.Now().Add(debt + time.Second/20); strings.Contains(call.Slot, "/once/") {
			c.limit.records = append(c.limit.records, time.Now())
		}
		time.AfterFunc(debt, func() { c.memoryConn.Send(call) })
	}
}

func TestTheRecordsOfOnceDoNotWaitForABatchThatUsesUpTheRateLimit(t *testing.T) {
	const lease = time.Second
	inMemory(t, func(t *testing.T, c *Client, _ *memory) {
		limit, dial := new(rateLimit), c.dial
		c.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			if address != "balancer:1" {
				return nil, access.Binding{}, ErrUnavailable
			}
			conn, binding, err := dial(ctx, address)
			return limitedConn{conn.(memoryConn), limit}, binding, err
		}
		marks := make([]Proposal, 2000)
		for i := range marks {
			marks[i].Slot = strconv.Itoa(i)
		}
		var batch sync.WaitGroup
		defer batch.Wait()
		gives(t, 1, true)(c.Once(t.Context(), "job", nil, func(ctx context.Context, fence int) ([]byte, error) {
			batch.Go(func() {
				for i, answer := range c.ProposeMany(ctx, marks) {
					if !answer.Won {
						t.Errorf("call %d of the batch got %v", i, answer.Err)
						return
					}
				}
			})
			return lasting(30*time.Second)(ctx, fence)
		}, TakeOverAfter(lease)))
		c.mu.Lock()
		defer c.mu.Unlock()
		for i, at := range limit.records[1:] {
			atMost(t, "the owner's silence", at.Sub(limit.records[i]), lease)
		}
	})
}
