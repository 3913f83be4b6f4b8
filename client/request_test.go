package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The nodes speak HTTP/1.1, in which each call in flight takes a connection.
func TestABacklogOfRequestsOpensFewConnections(t *testing.T) {
	var dials atomic.Int64
	var thaw time.Time
	withDialer(t, func(context.Context, string, string) (net.Conn, error) {
		dials.Add(1)
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			for in := bufio.NewReader(far); ; {
				r, err := http.ReadRequest(in)
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				status := http.StatusNotFound
				if r.URL.Path != stream.Path {
					status = http.StatusCreated
					time.Sleep(max(time.Until(thaw), time.Millisecond))
				}
				fmt.Fprintf(far, "HTTP/1.1 %d\r\nVerdict-Cluster: %s\r\nContent-Length: 12\r\n\r\n"+`{"number":1}`, status, strings.Repeat("1", 32))
			}
		}()
		return near, nil
	}, func(t *testing.T, c *Client) {
		thaw = time.Now().Add(2500 * time.Millisecond)
		var appends sync.WaitGroup
		for range 2500 {
			appends.Go(func() {
				if _, err := c.Chain("log").Append(t.Context(), nil); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		appends.Wait()
		atMost(t, "the time after the thaw", time.Since(thaw), time.Second)
		if links := int64(len(c.lanes[requestLane].endpoints)); dials.Load() > 80*links {
			t.Errorf("%d links have opened %d connections", links, dials.Load())
		}
	})
}

func TestRequestsThatQueueForANodeWhichShedsGoToTheOtherReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := simulate(t, 5)
		s.Client.mu.Lock()
		defer s.Client.mu.Unlock()
		lane := s.plain() // whose links are open
		lane.kind = requestLane
		defer func() { lane.kind = plainLane }()
		waiting := &call{client: lane, request: stream.Call{Slot: "log"}}
		home := waiting.replicas(nil)[0]
		home.queue.attempts = attempts{new(attempt)}
		defer func() { home.queue.attempts = nil }()
		if waiting.spread(home) != home {
			t.Error("a request has left a node that sheds nothing")
		}
		if home.allowed = 8; waiting.spread(home) == home {
			t.Error("a request queues for a node that sheds, while others have room")
		}
	})
}
