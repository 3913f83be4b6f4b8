package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func TestACallsTimeInTheSocketCountsTowardsItsDeadline(t *testing.T) {
	t.Parallel()
	c := startClusterOf(t, local.Config{Nodes: 3, Groups: 2})
	conn, _, err := stream.Dialer{}.Dial(t.Context(), c.Nodes[0].Addr)
	c.check(err)
	defer conn.Close()
	await := func(id uint64) stream.Reply {
		for {
			replies, err := conn.Receive()
			c.check(err)
			for _, reply := range replies {
				if reply.ID == id {
					return reply
				}
			}
		}
	}
	conn.Send(stream.Call{ID: 1, Kind: stream.Read, Slot: "late"})
	await(1)

	const timeout = time.Second
	c.do("pause", 0)
	conn.Send(stream.Call{ID: 2, Kind: stream.Propose, Slot: "late", Key: "k", Value: "v", Timeout: timeout})
	time.Sleep(2 * timeout)
	c.do("resume", 0)
	if reply := await(2); reply.Outcome != stream.Unavailable && reply.Outcome != stream.Overloaded {
		t.Errorf("a call that was overdue when it was read got %+v", reply)
	}
	c.expect(1, read("late"), http.StatusNotFound, "")
}
