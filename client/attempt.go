package client

import (
	"container/heap"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/service/stream"
)

// errRefused is a node's word that it cannot reach a majority.
var errRefused = errors.New("refused")

// attempt is one sending of a request to one node.
type attempt struct {
	link     *link
	request  stream.Call
	deadline time.Time // the caller's; zero for none
	prompt   bool      // a caller expects the answer at once, so it can be late
	scout    bool      // an earlier attempt of the call is late
	// passedOver is the slot's first replica, if only its being unwell kept the call from it.
	passedOver *link

	// These are under the link's lock until it has sent the last event.
	events   chan<- event  // nil once nobody waits
	rank     time.Duration // the least goes first in a line
	place    int           // in the line, while it is there
	queuedAt time.Time
	movedTo  *link     // which has room for it
	sentAt   time.Time // zero until written
	reported bool      // as late
	reply    stream.Reply
	err      error

	ended bool // the call has seen the last event
}

// event says that an attempt has ended, or else that it is late.
type event struct {
	*attempt
	late bool
}

// end sends the last event, if anybody waits for it.
func (a *attempt) end(reply stream.Reply, err error) {
	if events := a.events; events != nil {
		a.events, a.reply, a.err = nil, reply, err
		events <- event{attempt: a}
	}
}

// withdraw says that nobody waits any more. It reports whether the request has
// left, and whether it had to queue, and so was held back or shed.
func (a *attempt) withdraw() (sent, queued bool) {
	l := a.link
	l.mu.Lock()
	defer l.mu.Unlock()
	a.events = nil
	if l.line.holds(a) {
		heap.Remove(&l.line, a.place)
		l.noteRoom()
	}
	return !a.sentAt.IsZero(), !a.queuedAt.IsZero()
}

// refusal returns the error of a reply that is no answer, or nil.
func refusal(reply stream.Reply) error {
	switch reply.Outcome {
	case stream.Unavailable:
		return because(errRefused, errors.New(reply.Value))
	case stream.Overloaded:
		return ErrOverloaded
	}
	return nil
}
