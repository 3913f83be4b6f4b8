package client

import (
	"context"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// fullConn leads to a node that has no room for another wait.
type fullConn struct {
	memoryConn
	shed *int // the client's lock guards it
}

func (c fullConn) Send(call stream.Call) {
	if call.Wait == 0 {
		c.memoryConn.Send(call)
		return
	}
	*c.shed++
	go c.shedCall(call)
}

func TestAWaitThatIsShedAsksAgainOnlyAfterAPause(t *testing.T) {
	inMemory(t, func(t *testing.T, c *Client, m *memory) {
		shed, dial := 0, c.dial
		c.dial = func(ctx context.Context, address string) (stream.Caller, access.Binding, error) {
			conn, binding, err := dial(ctx, address)
			return fullConn{conn.(memoryConn), &shed}, binding, err
		}
		began := time.Now()
		time.AfterFunc(time.Minute, func() { m.serve(stream.Call{Kind: stream.Propose, Slot: "slot", Key: "key", Value: "v"}) })
		value, err := c.Wait(t.Context(), "slot")
		c.mu.Lock()
		defer c.mu.Unlock()
		if string(value) != "v" || shed == 0 || shed > 70 {
			t.Errorf("got %q and the error %v, after %d waits were shed in a minute", value, err, shed)
		}
		atMost(t, "the wait", time.Since(began), time.Minute+3*time.Second)
	})
}
