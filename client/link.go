package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// link is the client's tie to one address: a stream while one is open, the
// attempts in flight on it, and an opinion of the node's health.
type link struct {
	client  *Client
	address string

	// In an outage, tens of thousands of calls look at every link again and
	// again, so what they look at takes no lock.
	open   atomic.Bool
	room   atomic.Int64          // in its window, less its line
	oldest atomic.Int64          // when the oldest attempt that is waited for was sent; 0 for none
	taken  atomic.Bool           // it is opening, open, or resting after a failure
	fault  atomic.Pointer[error] // why it is not open, if it has failed
	denial atomic.Pointer[error] // set while it rests because the credential was refused

	mu      sync.Mutex
	conn    connection          // nil unless open
	shelved connection          // the one that fell silent, until it speaks or another opens
	pending map[uint64]*attempt // written and not answered, wanted or not
	lastID  uint64

	pace     pace // of the node's groups, whichever replica answers
	window   window
	line     line
	ticking  bool   // the line's timer is set
	lineSlot string // of a call that has lately stood in it
	sounding sounding
	watch    watch
	health   health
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

func (l *link) deliver(conn connection, replies []stream.Reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if conn == l.shelved {
		l.use(l.unshelve())
	}
	now, inFlight, answers := time.Now(), l.window.used, 0
	for _, reply := range replies {
		a := l.pending[reply.ID]
		if a == nil {
			continue // the link has just closed
		}
		delete(l.pending, reply.ID)
		if reply.Outcome == stream.Won {
			l.health.lastWon = max(l.health.lastWon, reply.ID)
		}
		if reply.Outcome == stream.Unavailable {
			l.client.links.noteRefusal(a.request.Slot, now)
		}
		err := refusal(reply)
		if a.prompt {
			l.window.used--
			if err == nil {
				answers++
			} else if reply.Outcome == stream.Overloaded {
				l.window.shed(inFlight, now)
				if l.takeBack(a, now) {
					continue
				}
			}
		}
		a.end(reply, err)
	}
	l.window.answered(answers, now)
	l.watch.heard = true
	l.noteOldest()
	l.refill(now)
}

// abandon fails every attempt, so that its call moves on.
func (l *link) abandon(cause error) {
	for _, a := range l.pending {
		a.end(stream.Reply{}, cause)
	}
	for _, a := range l.line {
		a.end(stream.Reply{}, cause)
	}
	l.line = nil
	l.noteRoom()
	l.noteOldest()
}
