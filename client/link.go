package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

const (
	dialTimeout = 2 * time.Second
	// redialGap is the mean time from a failed dial to the next.
	redialGap = 200 * time.Millisecond
	// deniedGap is that time for a node that has refused the credential.
	deniedGap = time.Second
)

// link is the client's tie to one address: a stream while one is open, the
// attempts in flight on it, and an opinion of the node's health.
type link struct {
	client  *Client
	address string

	// In an outage, tens of thousands of calls look at every link again and
	// again, so what they look at takes no lock.
	open    atomic.Bool
	crowded atomic.Bool           // its window is narrowed, or half full
	oldest  atomic.Int64          // when the oldest attempt that is waited for was sent; 0 for none
	taken   atomic.Bool           // it is opening, open, or resting after a failure
	fault   atomic.Pointer[error] // why it is not open, if it has failed
	denial  atomic.Pointer[error] // set while it rests because the credential was refused

	mu      sync.Mutex
	conn    *stream.ClientEnd   // nil unless open
	pending map[uint64]*attempt // written and not answered, wanted or not
	lastID  uint64

	pace     pace // of the node's groups, whichever replica answers
	window   window
	watch    watch
	health   health
	throttle throttle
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
	l.opened(conn)
	l.client.links.wakeAll()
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

func (l *link) connect() (*stream.ClientEnd, error) {
	ctx, cancel := context.WithTimeout(l.client.open, dialTimeout)
	defer cancel()
	var token string
	if l.client.token != nil {
		token = l.client.token()
	}
	conn, cluster, err := stream.Dial(ctx, l.address, l.client.tls, token)
	if err != nil {
		return nil, err
	}
	if err := l.client.links.admit(cluster); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (l *link) opened(conn *stream.ClientEnd) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.pending, l.window = conn, map[uint64]*attempt{}, window{size: usualWindow}
	if l.fault.Load() != nil {
		l.window.size = returnWindow
	}
	l.noteRoom()
	l.startWatch()
	l.fault.Store(nil)
	l.open.Store(true)
}

// failed keeps the cause only as text, lest a dial's deadline pass for the caller's.
func (l *link) failed(cause error) {
	l.fault.Store(new(fmt.Errorf("%s: %v", l.address, cause)))
	gap := redialGap
	if errors.Is(cause, ErrDenied) {
		gap = deniedGap
		l.denial.Store(new(fmt.Errorf("%s: %w", l.address, cause)))
	}
	time.AfterFunc(gap/2+rand.N(gap), func() {
		l.denial.Store(nil)
		l.taken.Store(false)
	})
}

// hangUp ends conn for the given cause, unless it has ended already.
func (l *link) hangUp(conn *stream.ClientEnd, cause error) {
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

// send starts an attempt, unless the link has closed.
func (l *link) send(a *attempt) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn != nil {
		l.enqueue(a)
	}
	return l.conn != nil
}

func (l *link) write(a *attempt) {
	l.lastID++
	a.request.ID, a.sentAt = l.lastID, time.Now()
	l.pending[l.lastID] = a
	if a.prompt {
		l.window.used++
		a.among = l.window.used
		l.noteRoom()
	}
	l.watchAttempt(a)
	l.conn.Space(l.writeGap())
	l.conn.Send(a.request)
}

// exchange makes one attempt on the client's own behalf, and waits for its end.
func (l *link) exchange(request stream.Call) (stream.Reply, error) {
	events := make(chan event, 1)
	a := &attempt{request: request, events: events}
	if !l.send(a) {
		return stream.Reply{}, ErrUnavailable
	}
	<-events
	return a.reply, a.err
}

func (l *link) deliver(replies []stream.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	var again []*attempt
	for _, reply := range replies {
		a := l.pending[reply.ID]
		if a == nil {
			continue // the link has just closed
		}
		delete(l.pending, reply.ID)
		if reply.Outcome == stream.Won {
			l.health.lastWon = max(l.health.lastWon, reply.ID)
		}
		err := refusal(reply)
		l.throttle.record(err)
		if a.prompt && l.release(a, reply.Outcome == stream.Overloaded, now) {
			again = append(again, a)
		} else {
			a.end(reply, err)
		}
	}
	l.watch.heard = true
	l.noteOldest()
	l.refill(again, now)
	l.noteRoom()
}

// abandon fails every attempt, so that its call moves on.
func (l *link) abandon(cause error) {
	for _, a := range l.pending {
		a.end(stream.Reply{}, cause)
	}
	for _, a := range l.window.queue {
		a.end(stream.Reply{}, cause)
	}
	l.window.queue = nil
	l.noteOldest()
}
