package server

import (
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// Go's scheduler has no priorities. After an outage thousands of connections have input at once, and each of their
// goroutines would stand in the run queue ahead of the few that finish calls: the readers of the peers' links, and
// the flusher. Those go to the back of that queue whenever they meet a lock, so the node would start calls and never
// end them. So clients' input takes turns, and waits outside the run queue meanwhile.

// turnBytes is how much input is let in for each pass through the run queue: about a hundred requests. With a
// quarter of that, the pass itself cost so much that a backlog was never cleared.
const turnBytes = 16 << 10

// turns lets connections go on with their input in order of arrival. After every turnBytes, the next waits until the
// goroutines that are ready have run. With a core idle that takes no time.
type turns struct {
	line  chan struct{} // holds an element while a connection is being let through
	spent int           // bytes, since the last yield
}

func newTurns() *turns { return &turns{line: make(chan struct{}, 1)} }

func (t *turns) take(bytes int) {
	t.line <- struct{}{}
	if t.spent += bytes; t.spent >= turnBytes {
		t.spent = 0
		runtime.Gosched()
	}
	<-t.line
}

// awaitTurn follows a read of n bytes; more says that it may have left some in the kernel. A turn lasts for turnBytes
// of such reads, so that a connection's share does not depend on the size of its buffer.
//
// Connections that carry one request at a time have a line of their own. There may be thousands of them, and they
// would leave next to nothing to one that carries thousands of requests.
func (c *conn) awaitTurn(n int, more bool) {
	if c.unpaid += n; !c.midTurn || c.unpaid >= turnBytes {
		line := c.set.multiplexed
		if c.served != nil && !c.agreedHTTP2 && !c.served.switched.Load() {
			line = c.set.pooled
		}
		line.take(c.unpaid)
		c.unpaid = 0
	}
	c.midTurn = more
}

// pooledAfter is how long after its handshake a connection counts as having lain in a pool. Its first request has then
// not waited for that handshake.
const pooledAfter = time.Second

// arrival returns when a request that has just reached its handler had reached the machine, at the latest. For a
// distant caller it is earlier still, by the round trips that the caller counts and the node cannot use.
func (c *conn) arrival(r *http.Request) time.Time {
	waited, first := time.Duration(c.queued.Swap(0)), !c.used.Swap(true)
	state := c.inspect(r.ProtoMajor)
	if first && !c.shookHands.IsZero() && time.Since(c.shookHands)-state.Silence > pooledAfter {
		waited, first = 0, false
	}
	waited += c.inputWait(r.ProtoMajor, state)
	trips := time.Duration(1)
	if first && c.set.guarded {
		trips = 3 // TCP's handshake, that of TLS, and the request
	} else if first {
		trips = 2
	}
	return time.Now().Add(-waited - trips*state.RoundTrip)
}

const (
	// justAnswered is a wait too short to be worth a system call.
	justAnswered = 20 * time.Millisecond
	// roundTripLasts is how long the kernel's figure for a connection is used.
	roundTripLasts = time.Second
)

// inspection is what the kernel last said of a connection.
type inspection struct {
	at        time.Time
	roundTrip time.Duration
}

// inspect returns as much of the socket's state as arrival needs. A node that clears a backlog cannot afford to ask
// the kernel for each request, and need not: none in HTTP/1 has waited since before the last answer.
func (c *conn) inspect(version int) socket.State {
	if last := c.inspected.Load(); last != nil && time.Since(last.at) < roundTripLasts {
		if answered := c.answered.Load(); version != 1 || answered != nil && time.Since(*answered) < justAnswered {
			return socket.State{RoundTrip: last.roundTrip}
		}
	}
	state := socket.Inspect(c.Conn)
	c.inspected.Store(&inspection{time.Now(), state.RoundTrip})
	return state
}

// abandonedAfter is how late a node must be to take a client that has closed its half of a connection for gone.
const abandonedAfter = 500 * time.Millisecond

// abandoned reports whether the input just read is from a pool in HTTP/1 that closed the connection long ago. A node
// that was frozen finds thousands of those, and their refusals would stand before the answers that it owes.
func (c *conn) abandoned() bool {
	answered := c.answered.Load()
	if answered == nil || c.served.switched.Load() || time.Since(*answered) < abandonedAfter {
		return false
	}
	state := socket.Inspect(c.Conn)
	return state.Closed && state.Silence >= abandonedAfter
}

// inputWait returns how long ago the input that was read last reached the machine.
func (c *conn) inputWait(version int, state socket.State) time.Duration {
	if version != 1 {
		return time.Duration(c.backlog.wait.Load())
	}
	// As a rule nothing follows a request until it is answered. One that does waits for its caller to take that answer.
	if answered := c.answered.Load(); answered != nil {
		return min(state.Silence, time.Since(*answered))
	}
	return state.Silence
}

// Upload is a request's body. It times the waits for the caller, which do not count towards the deadline: a request
// has not reached the machine until all of it has.
type Upload struct {
	io.ReadCloser
	conn    *conn
	version int // of HTTP
	blocked time.Duration
}

func (u *Upload) Read(p []byte) (int, error) {
	began := time.Now()
	n, err := u.ReadCloser.Read(p)
	u.blocked += time.Since(began)
	return n, err
}

// Took returns how long the caller took over the body, which must have just been read.
func (u *Upload) Took() time.Duration {
	if u.blocked < backlogPrecision {
		return 0
	}
	return max(u.blocked-u.conn.inputWait(u.version, socket.Inspect(u.conn.Conn)), 0)
}

// backlog tells how long a connection's input has waited in the kernel. A socket holds seconds' worth of requests in
// HTTP/2. A node that worked through them in order would, in an overload and long after it, serve only callers who
// have left: their cancellations stand further back in the same socket.
type backlog struct {
	read     int64        // bytes
	arrivals []arrival    // that have not all been read, oldest first
	wait     atomic.Int64 // of what was read last
}

// arrival says that so many bytes had reached the machine by some time.
type arrival struct {
	bytes int64
	by    time.Time
}

// backlogPrecision is how often the kernel is asked, while reads leave input behind.
const backlogPrecision = 10 * time.Millisecond

// noteRead follows a read of n bytes; more says that it may have left some in the kernel.
func (b *backlog) noteRead(n int, more bool, arrived func() int64) {
	if b.read += int64(n); !more {
		b.arrivals = b.arrivals[:0]
		b.wait.Store(0)
		return
	}
	for len(b.arrivals) > 0 && b.arrivals[0].bytes <= b.read {
		b.arrivals = b.arrivals[1:]
	}
	now, wait := time.Now(), time.Duration(0)
	if last := len(b.arrivals) - 1; last >= 0 && b.arrivals[last].bytes-b.read > turnBytes { // less is a stall, and no overload
		wait = now.Sub(b.arrivals[0].by)
	}
	b.wait.Store(int64(wait))
	if len(b.arrivals) == 0 || now.Sub(b.arrivals[len(b.arrivals)-1].by) >= backlogPrecision {
		b.arrivals = append(b.arrivals, arrival{arrived(), now})
	}
}
