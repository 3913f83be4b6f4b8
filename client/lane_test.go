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

func (c memoryConn) shedCall(call stream.Call) {
	select {
	case c.replies <- stream.Reply{ID: call.ID, Outcome: stream.Overloaded}:
	case <-c.open.Done():
	}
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

func TestPingDoesNotWaitForTheClientsOtherCalls(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, _ *memory) {
		dial, value := c.dial, []byte(strings.Repeat("v", 60_000))
		c.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			if address != "balancer:1" {
				return nil, access.Binding{}, ErrUnavailable
			}
			conn, binding, err := dial(ctx, address)
			return &narrowConn{memoryConn: conn.(memoryConn)}, binding, err
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		for i := range 250 { // which take some 15 s
			calls.Go(func() { _, _ = c.Propose(t.Context(), strconv.Itoa(i), value) })
		}
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := c.Ping(ctx); err != nil {
			t.Error(err)
		}
	})
}
