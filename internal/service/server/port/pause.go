package port

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// A gRPC client goes on sending to a node that is frozen, for as long as the sockets' buffers
// take it. The node cannot tell which of those calls are still wanted before it has read them
// all, and a minute's worth takes it seconds. So after a long pause it hangs up instead.

const (
	// longPause is one after which most of what has piled up has been given up by its callers.
	longPause = 20 * time.Second
	// A connection may bring maxStale bytes in the aftermath of such a pause. A client with
	// no more to say is left alone, or thousands of quiet ones would all need a handshake.
	maxStale  = 16 << 10
	aftermath = 2 * time.Second
)

var errStale = errors.New("the calls on this connection piled up while the node was paused")

// pauses notices that the process has stood still. Its times are counted from born.
type pauses struct {
	born       time.Time
	awake, end atomic.Int64 // when it last ran, and when the aftermath of the latest pause ends
}

// watch runs until ctx ends.
func (p *pauses) watch(ctx context.Context) {
	for tick := time.Tick(time.Second); ctx.Err() == nil; p.lately() {
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// lately reports whether a long pause has just ended.
func (p *pauses) lately() bool {
	now := time.Since(p.born)
	if now-time.Duration(p.awake.Load()) >= longPause {
		p.end.Store(int64(now + aftermath))
	}
	p.awake.Store(int64(now))
	return now < time.Duration(p.end.Load())
}

// freshConn is a connection that breaks rather than deliver what has piled up in a long pause.
type freshConn struct {
	net.Conn
	pauses *pauses
	stale  int
}

func (c *freshConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.pauses.lately() {
		c.stale = 0
	} else if c.stale += n; c.stale > maxStale {
		return 0, errStale
	}
	return n, err
}
