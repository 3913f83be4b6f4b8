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
type connection = stream.Caller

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
	if !l.opened(conn) {
		conn.Close()
		return
	}
	defer context.AfterFunc(l.client.open, func() { l.hangUp(conn, ErrClosed) })()
	for {
		replies, err := conn.Receive()
		if err != nil {
			l.hangUp(conn, err)
			return
		}
		l.deliver(conn, replies)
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

// opened puts a new connection to use, unless the shelved one has spoken meanwhile.
func (l *link) opened(conn connection) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil {
		return false
	}
	l.discardShelved()
	l.use(conn)
	return true
}

func (l *link) use(conn connection) {
	l.conn, l.pending, l.window = conn, map[uint64]*attempt{}, newWindow()
	l.health.probeAt = time.Time{}
	l.noteRoom()
	l.startWatch()
	isBack := l.fault.Swap(nil) != nil
	if l.open.Store(true); isBack {
		l.client.links.wakeOne() // the node may not vote yet, and a pilot will find out
	} else {
		l.client.links.wakeAll()
	}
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
	switch conn {
	case l.conn:
		l.close(cause)
	case l.shelved:
		l.discardShelved()
	}
}

// close ends the open connection: for a cause, or if that is nil for idleness.
func (l *link) close(cause error) {
	go l.conn.Close() // TLS may block as it says goodbye
	l.disuse(cause)
}

// shelve gives up a silent connection as close does, but leaves it open until another has taken its
// place. If the node was only frozen, this one works the moment that it wakes, whereas a new
// one would have to wait among all the clients that have gathered at its port.
func (l *link) shelve() {
	l.shelved = l.conn
	l.client.links.shelved.Add(1)
	l.disuse(errSilent)
}

func (l *link) unshelve() connection {
	conn := l.shelved
	l.shelved = nil
	l.client.links.shelved.Add(-1)
	return conn
}

func (l *link) discardShelved() {
	if l.shelved != nil {
		go l.unshelve().Close()
	}
}

func (l *link) disuse(cause error) {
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
