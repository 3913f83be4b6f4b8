package edge

import (
	"runtime"
	"time"

	"github.com/verdict-project/verdict/internal/server/h2"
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

// take returns how long the connection has waited behind others.
func (t *turns) take(bytes int) (waited time.Duration) {
	select {
	case t.line <- struct{}{}:
	default:
		began := time.Now()
		t.line <- struct{}{}
		waited = time.Since(began)
	}
	if t.spent += bytes; t.spent >= turnBytes {
		t.spent = 0
		runtime.Gosched()
	}
	<-t.line
	return waited
}

// awaitTurn follows a read of n bytes; more says that it may have left some in the kernel. A turn lasts for turnBytes
// of such reads, so that a connection's share does not depend on the size of its buffer.
//
// Connections that carry one request at a time have a line of their own. There may be thousands of them, and they
// would leave next to nothing to one that carries thousands of requests. Those that have shown no credential share a third.
func (c *Conn) awaitTurn(n int, more bool) {
	prepaid := min(n, c.prepaid)
	c.prepaid -= prepaid
	if c.unpaid += n - prepaid; !c.midTurn || c.unpaid >= turnBytes {
		line := c.set.multiplexed
		if c.served != nil && !c.Switched() {
			line = c.set.pooled
		} else if c.set.guarded && !c.identified.Load() {
			line = c.set.strangers
		}
		if waited := line.take(c.unpaid); line == c.set.multiplexed {
			c.backlog.wait.Add(int64(waited))
		}
		c.unpaid = 0
	}
	c.midTurn = more
}

// A turn is meant for a hundred requests, and is measured in bytes only because those are known first. But a value takes
// far less time to read than as many bytes of small requests. At four turns for a value of 64 KiB, a busy node would
// read fewer than it is sent. The rest would wait at their callers, where admission can neither see nor refuse them.
const (
	plainBytes = 256      // of a value count in full
	valueShare = 32       // of its further bytes count as one
	maxPrepaid = 64 << 10 // so that no connection saves up for a long turn of small requests
)

// NoteValue tells the connection that n bytes which it has read were of one value. It is for the connection's reader.
func (c *Conn) NoteValue(n int) {
	if n -= plainBytes; n > 0 {
		c.prepaid = min(c.prepaid+n-n/valueShare, maxPrepaid)
	}
}

// noteShed tells the connection that a request of n bytes was refused by its headers. As many such as may come in a row count as one.
func (c *Conn) noteShed(n int) {
	n = min(n, plainBytes) // the rest is for NoteValue
	c.prepaid = min(c.prepaid+n-n/h2.ShedPerServed, maxPrepaid)
}
