package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

const (
	dialTimeout = 2 * time.Second
	// redialGap is the mean time from a failed dial to the next.
	redialGap = 200 * time.Millisecond
	// deniedGap is that time for a node that has refused the credential.
	deniedGap = time.Second

	// A node that has just started hangs up on most of the crowd that dials it. A client then
	// dials as often as if it were one for every callsPerDialler calls, but at most maxDiallers.
	callsPerDialler = 100
	maxDiallers     = 10
)

// connection is an open stream. Tests that run on a simulated clock have their own.
type connection interface {
	Send(stream.Call)
	Space(time.Duration)
	Receive() ([]stream.Reply, error)
	Close()
}

// dialStream opens a stream, and returns the id of the node's cluster too.
func (o *options) dialStream(ctx context.Context, address string) (connection, string, error) {
	var token string
	if o.token != nil {
		token = o.token()
	}
	return stream.Dial(ctx, address, o.tls, token)
}

// dial starts to open the link, and reports whether it did.
func (l *link) dial(isEndpoint bool) bool {
	if l.taken.Load() || l.taken.Swap(true) {
		return false
	}
	started := l.client.links.start(isEndpoint, l.run)
	if !started {
		l.taken.Store(false)
	}
	return started
}

// run is the life of one connection.
func (l *link) run() {
	conn, err := l.connect()
	if err != nil {
		l.failed(err)
		l.client.links.wakeOne()
		return
	}
	isBack := l.fault.Load() != nil
	if l.opened(conn); isBack {
		l.client.links.wakeOne() // the node may not vote yet, and a pilot will find out
	} else {
		l.client.links.wakeAll()
	}
	defer context.AfterFunc(l.client.open, func() { l.hangUp(conn, ErrClosed) })()
	for {
		replies, err := conn.Receive()
		if err != nil {
			l.hangUp(conn, err)
			return
		}
		l.deliver(replies)
		l.client.links.refreshMap(l, replies[0].MapVersion)
	}
}

func (l *link) connect() (connection, error) {
	ctx, cancel := context.WithTimeout(l.client.open, dialTimeout)
	defer cancel()
	conn, cluster, err := l.client.dial(ctx, l.address)
	if err != nil {
		return nil, err
	}
	if err := l.client.links.admit(cluster); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (l *link) opened(conn connection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.pending, l.window = conn, map[uint64]*attempt{}, newWindow()
	l.health.probeAt = time.Time{}
	l.noteRoom()
	l.startWatch()
	l.fault.Store(nil)
	l.open.Store(true)
}

// failed keeps the cause only as text, lest a dial's deadline pass for the caller's.
func (l *link) failed(cause error) {
	l.fault.Store(new(fmt.Errorf("%s: %v", l.address, cause)))
	gap := redialGap
	switch {
	case errors.Is(cause, io.EOF), errors.Is(cause, syscall.ECONNRESET):
		gap /= time.Duration(min(1+l.client.calls.Load()/callsPerDialler, maxDiallers))
	case errors.Is(cause, ErrDenied):
		gap = deniedGap
		l.denial.Store(new(fmt.Errorf("%s: %w", l.address, cause)))
	}
	time.AfterFunc(gap/2+rand.N(gap), func() {
		l.denial.Store(nil)
		l.taken.Store(false)
	})
}

// hangUp ends conn for the given cause, unless it has ended already.
func (l *link) hangUp(conn connection, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == conn {
		l.close(cause)
	}
}

// close ends the open connection: for a cause, or if that is nil for idleness.
func (l *link) close(cause error) {
	go l.conn.Close() // TLS may block as it says goodbye
	l.conn = nil
	l.open.Store(false)
	l.watch.timer.Stop()
	if cause != nil {
		l.failed(cause)
		l.suspect(cause)
	} else {
		l.taken.Store(false)
	}
	l.pending, l.window = nil, window{}
}
