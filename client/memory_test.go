package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// memory is write-once slots for the clock of testing/synctest.
type memory struct {
	mu      sync.Mutex
	winners map[string]stream.Call
}

func (m *memory) serve(call stream.Call) (_ stream.Outcome, value string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	winner, decided := m.winners[call.Slot]
	switch {
	case decided:
	case call.Kind == stream.Read:
		return stream.Undecided, ""
	default:
		winner, m.winners[call.Slot] = call, call
	}
	if winner.Key != call.Key {
		return stream.Decided, winner.Value
	}
	return stream.Won, winner.Value
}

type memoryConn struct {
	*simulatedConn
	slots *memory
}

func (c memoryConn) Send(call stream.Call) {
	if call.Kind != stream.Propose && call.Kind != stream.Read {
		if call.Kind != stream.Cancel {
			c.simulatedConn.Send(call)
		}
		return
	}
	go func() {
		reply := stream.Reply{ID: call.ID, Outcome: stream.Undecided}
		for end := time.Now().Add(call.Wait); reply.Outcome == stream.Undecided && !time.Now().After(end); {
			select {
			case <-time.After(5 * time.Millisecond):
				reply.Outcome, reply.Value = c.slots.serve(call)
			case <-c.open.Done():
				return
			}
		}
		select {
		case c.replies <- reply:
		case <-c.open.Done():
		}
	}()
}

func inMemory(t *testing.T, story func(t *testing.T, c *Client, m *memory)) {
	synctest.Test(t, func(t *testing.T) {
		s, m := simulate(t, 3), &memory{winners: map[string]stream.Call{}}
		s.balanceTo(t, 0)
		s.dial = func(ctx context.Context, _ string) (stream.Caller, access.Binding, error) {
			conn, binding, err := s.accept(ctx, "0")
			if err != nil {
				return nil, binding, err
			}
			return memoryConn{conn.(*simulatedConn), m}, binding, nil
		}
		story(t, s.Client, m)
	})
}
