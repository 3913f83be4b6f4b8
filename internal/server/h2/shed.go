package h2

import (
	"encoding/binary"
	"net/http"
	"time"

	"golang.org/x/net/http2"
)

// A node that is sent more than it can decide leaves the excess unread. It waits in the sockets at both ends, and then in the
// client, where the node can neither see nor refuse it. Served in order, every request would be answered after its caller
// has left. So a connection measures that backlog, and if it lasts, refuses requests as soon as their headers are decoded.
// Such a request gets no Stream and no memory, and its body is skipped.
//
// Pings measure the backlog. The answer to one travels behind all that the client had written before, so whatever is read
// while it is outstanding is at least as old as the ping.
const (
	// A backlog is a burst until it has lasted for shedAfter, or the handler refuses requests too. From then on it is kept to backlogTarget.
	shedAfter     = 850 * time.Millisecond
	backlogTarget = 100 * time.Millisecond
	// It has ended when the reader has not been behind for backlogEnds.
	backlogEnds = 100 * time.Millisecond
	// soundingGap is the time between pings, of which at most maxSoundings are outstanding.
	soundingGap  = 20 * time.Millisecond
	maxSoundings = 64
	// ShedPerServed is how many requests may be refused for each that is opened. Callers that ask again at once would otherwise
	// take all of the node's time for their refusals. What one read brings is treated alike, so that batches stay whole.
	ShedPerServed = 24
	maxSheds      = 256 * ShedPerServed
)

// A Shedder is a [Handler] that can refuse a request by its headers alone.
type Shedder interface {
	// Shed returns the answer for an overload, or nil if the request must be opened. r is as for Open.
	Shed(r *http.Request) (head *Head, body string)
	// IsRefusing reports whether it refuses requests that it has opened, for an overload.
	IsRefusing() bool
}

// backlog is what the reader knows of the requests that it has not read yet. Only the reader uses it.
type backlog struct {
	since, seen time.Time // when the reader was first and last found behind; since is zero without a backlog
	soundings   []sounding
	sounded     time.Time
	lasts       bool   // it is no burst
	crowded     bool   // the latest ping passed so many requests that the client must have more, and no streams for them
	sheds       bool   // for the input at hand
	credit      int    // how many more may be refused
	lastShed    uint32 // the highest stream that was refused
}

// sounding is a ping that has not been answered.
type sounding struct {
	at       time.Time
	lastSeen uint32
	active   int
}

func (s sounding) data() (data [8]byte) {
	binary.BigEndian.PutUint64(data[:], uint64(s.at.UnixNano()))
	return data
}

// judgeBacklog follows each read of the socket. more says that it has left input behind.
func (c *Conn) judgeBacklog(more bool) {
	b := &c.backlog
	if c.shedder == nil || c.config.Unread == nil {
		return
	}
	waited, counts := c.config.Unread()
	behind := counts && (more || waited > backlogEnds)
	if b.sheds = false; !behind {
		if !b.since.IsZero() && time.Since(b.seen) > backlogEnds {
			b.since, b.soundings, b.crowded, b.lasts = time.Time{}, nil, false, false
		}
		return
	}
	now := time.Now()
	if b.seen = now; b.since.IsZero() {
		b.since = now.Add(-waited)
	}
	if len(b.soundings) > 0 && more {
		waited = max(waited, now.Sub(b.soundings[0].at))
	}
	b.lasts = b.lasts || now.Sub(b.since) >= shedAfter || c.shedder.IsRefusing()
	b.sheds = b.lasts && (waited > backlogTarget || b.crowded) && b.credit > 0
	if more && now.Sub(b.sounded) >= soundingGap && len(b.soundings) < maxSoundings {
		c.mu.Lock()
		defer c.unlock()
		if s := (sounding{now, c.lastSeen, c.active}); !c.ending {
			b.soundings, b.sounded = append(b.soundings, s), now
			c.out.ping(0, s.data())
		}
	}
}

// noteEcho takes the answer to a ping.
func (c *Conn) noteEcho(data [8]byte) {
	if b := &c.backlog; len(b.soundings) > 0 && b.soundings[0].data() == data {
		s := b.soundings[0]
		b.soundings, b.crowded = b.soundings[1:], int(c.lastSeen-s.lastSeen)/2+s.active > c.config.Streams*3/4
		c.allowance++
	}
}

// shed refuses a request if the backlog calls for that, and reports whether it has. The connection must be locked.
func (c *Conn) shed(b *headerBlock) bool {
	q := &c.backlog
	if !q.sheds {
		q.credit = min(q.credit+ShedPerServed, maxSheds)
		return false
	}
	// The body must be one that the client can send to its end with no word from here, and the answer must not have to wait.
	length, ok := b.statedLength()
	if !ok || length > streamWindow || b.oversized() || b.request.Header["Expect"] != nil || min(c.window, c.streamsWindow) < smallAnswer {
		return false
	}
	head, body := c.shedder.Shed(&b.request)
	if head == nil {
		return false
	}
	s := Stream{conn: c, id: b.stream}
	c.encodeHead(head, len(body))
	if s.writeHeaders(body == ""); body != "" {
		c.out.begin(http2.FrameData, http2.FlagDataEndStream, s.id, len(body))
		c.out = append(c.out, body...)
		c.window -= int64(len(body))
	}
	c.lately, c.used = c.lately+1, c.now+1
	q.credit--
	c.lastBegun, c.lastReset, q.lastShed = s.id, s.id, s.id
	c.config.Shed(b.sent + int(max(length, 0)))
	return true
}
