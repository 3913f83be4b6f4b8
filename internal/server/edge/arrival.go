package edge

import (
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// A request's deadline counts from when it reached the machine. This file works that time out.

// pooledAfter is how long after its handshake a connection counts as having lain in a pool. Its first request has then
// not waited for that handshake.
const pooledAfter = time.Second

// Arrival returns when a request that has just been read, in that version of HTTP, had reached the machine, at the latest. For a
// distant caller it is earlier still, by the round trips that the caller counts and the node cannot use.
func (c *Conn) Arrival(version int) time.Time {
	waited, first := time.Duration(c.queued.Swap(0)), !c.used.Swap(true)
	state := c.inspect(version)
	if first && !c.shookHands.IsZero() && time.Since(c.shookHands)-state.Silence > pooledAfter {
		waited, first = 0, false
	}
	waited += c.inputWait(version, state)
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
	roundTripLasts = time.Minute
)

var began = time.Now()

// inspect returns as much of the socket's state as arrival needs. A node that clears a backlog cannot afford to ask
// the kernel for each request, and need not: none in HTTP/1 has waited since before the last answer.
func (c *Conn) inspect(version int) socket.State {
	now := time.Since(began)
	if last := c.inspected.Load(); last != 0 && now-time.Duration(last) < roundTripLasts {
		if answered := c.answered.Load(); version != 1 || answered != nil && time.Since(*answered) < justAnswered {
			return socket.State{RoundTrip: time.Duration(c.roundTrip.Load())}
		}
	}
	state := socket.Inspect(c.Conn)
	c.roundTrip.Store(int64(state.RoundTrip))
	c.inspected.Store(int64(now))
	return state
}

// Used reports whether a request has asked for its Arrival.
func (c *Conn) Used() bool { return c.used.Load() }

// Unread returns how long the input that was read last has waited in the socket, behind other input.
func (c *Conn) Unread() time.Duration { return time.Duration(c.backlog.wait.Load()) }

// Stale is Unread for a connection that may also have had all its input for long, as when the node wakes from a freeze. The kernel
// is asked only if the reader, and any loop that it is in, last looked at least so long ago.
func (c *Conn) Stale(least time.Duration, now time.Time) time.Duration {
	wait := c.Unread()
	if now.Sub(c.backlog.looked) >= least && (!c.inLoop() || c.loop.Behind(now) >= least) {
		wait = max(wait, socket.Inspect(c.Conn).Silence)
	}
	c.backlog.looked = now
	return wait
}

// inputWait returns how long ago the input that was read last reached the machine.
func (c *Conn) inputWait(version int, state socket.State) time.Duration {
	if version != 1 {
		return c.Unread()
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
	conn    *Conn
	version int // of HTTP
	blocked time.Duration
}

// Upload returns the body of a request on c.
func (c *Conn) Upload(r *http.Request) Upload {
	return Upload{ReadCloser: r.Body, conn: c, version: r.ProtoMajor}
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
	looked   time.Time    // see Conn.Stale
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
