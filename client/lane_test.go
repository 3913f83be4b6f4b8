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

// narrowConn carries 1 MB of values a second, in their order.
type narrowConn struct {
	memoryConn
	busyUntil time.Time
}

func (c *narrowConn) Send(call stream.Call) {
	wait := max(time.Until(c.busyUntil), 0) + time.Duration(len(call.Value))*time.Microsecond
	c.busyUntil = time.Now().Add(wait)
	time.AfterFunc(wait, func() { c.memoryConn.Send(call) })
}

// behindLargeValues tells a story in which flood takes some 15 s to get its proposals through a narrow stream.
func behindLargeValues(t *testing.T, story func(t *testing.T, c *Client, flood func())) {
	for name, prefix := range map[string]string{"plain values": "", "results of Once": stream.OncePrefix} {
		t.Run(name, func(t *testing.T) {
			inMemory(t, func(t *testing.T, c *Client, _ *memory) {
				dial, value := c.dial, []byte(prefix+strings.Repeat("v", 60_000))
				c.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
					if address != "balancer:1" {
						return nil, access.Binding{}, ErrUnavailable
					}
					conn, binding, err := dial(ctx, address)
					return &narrowConn{memoryConn: conn.(memoryConn)}, binding, err
				}
				story(t, c, func() {
					var calls sync.WaitGroup
					for i := range 250 {
						calls.Go(func() { _, _ = c.Propose(t.Context(), strconv.Itoa(i), value) })
					}
					calls.Wait()
				})
			})
		})
	}
}

func TestALiveOwnerKeepsItsClaimBehindItsOwnLargeValues(t *testing.T) {
	behindLargeValues(t, func(t *testing.T, c *Client, flood func()) {
		gives(t, 1, true)(c.Once(t.Context(), "job", nil, func(ctx context.Context, fence int) ([]byte, error) {
			flood()
			return lasting(0)(ctx, fence)
		}, TakeOverAfter(3*time.Second)))
		if value, err := c.Read(t.Context(), "job/once/8"); !strings.Contains(string(value), " claim ") {
			t.Errorf("the eighth renewal is %q, with the error %v", value, err)
		}
	})
}

func TestPingDoesNotWaitForTheClientsOtherCalls(t *testing.T) {
	behindLargeValues(t, func(t *testing.T, c *Client, flood func()) {
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(flood)
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := c.Ping(ctx); err != nil {
			t.Error(err)
		}
	})
}
