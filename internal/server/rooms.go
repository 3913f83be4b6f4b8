package server

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node"
)

// The node's admission refuses single slots. A call that needs many of them, or several steps, would lose all its work to one refusal, and in an overload
// every such call would, so the overload would outlast its cause. Such calls are therefore admitted whole, before anything is done for them.
//
// Each kind of call has a room. That shrinks by each call that is late while the node is busy or has lines, and grows by each other one that is served.
// So in an overload it holds about as many as the nodes finish in lateAfter, however slow those are.

type roomKind uint8

const (
	noRoom roomKind = iota // for a call that others have worked for already, such as a renewal or the end of a run
	smallClaims
	largeClaims
	appends
	runsAndTerms
	roomKinds
)

// mostSeats bounds each room, for every two threads. A claim takes one for each name, and any other call one. Those of claims are well within the
// node's own windows, which leaves these to plain proposals.
var mostSeats = [roomKinds]int{smallClaims: 2048, largeClaims: 2 * claim.MaxNames, appends: 16384, runsAndTerms: 16384}

const (
	// smallClaim is the most names of a claim that waits for no large one.
	smallClaim = 32
	// leastSeats are always open, and one call may overfill them.
	leastSeats = 4
	// busySeats, or two calls, stay open for every two threads while the node is only busy. Its calls may then be late for a slow disk, or a group that has stopped.
	busySeats = 128
	// roomWait is how long a new call waits for room. Most of its time must be left for its work.
	roomWait = 250 * time.Millisecond
	// aheadWait is that for a withdrawal. Its refusal would hold up the results that its client has to record.
	aheadWait = time.Second
	// seatLook is longer than a step of the largest call takes on sound nodes with time to spare.
	seatLook  = 100 * time.Millisecond
	lateAfter = 4 * seatLook
)

// signs are what a node shows of its load.
type signs struct {
	busy  func() bool // processors or links are short
	lined func() bool // calls wait in a line that moves
}

type rooms [roomKinds]room

func newRooms(of signs) *rooms {
	rs := new(rooms)
	for kind := range rs {
		r := &rs[kind]
		r.signs, r.most = of, mostSeats[kind]*node.Scale()
		r.size = r.most
	}
	return rs
}

type room struct {
	signs
	most int

	mu         sync.Mutex // guards the seats too
	size, used int
	waiting    list.List // of *seat
}

func (r *room) fits(s *seat) bool { return r.used < r.size && r.used+s.weight <= r.most }

// letIn gives seats to the calls that wait, in order.
func (r *room) letIn() {
	for r.waiting.Len() > 0 && r.fits(r.waiting.Front().Value.(*seat)) {
		s := r.waiting.Remove(r.waiting.Front()).(*seat)
		s.sit()
		close(s.given)
	}
}

// A seat is one call's share of a room.
type seat struct {
	room   *room
	weight int
	ahead  bool // it waits in front of the others

	given chan struct{} // while it waits
	timer *time.Timer   // nil unless it is taken
	since time.Time
	floor int // unless 0, it is late, and counts for a larger room only below that size
}

func (rs *rooms) seatFor(kind roomKind, weight int) *seat {
	return &seat{room: &rs[kind], weight: weight}
}

// take reports whether there was room in time.
func (s *seat) take(ctx context.Context, within time.Duration) bool {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting.Len() == 0 && r.fits(s) {
		s.sit()
		return true
	} else if within <= 0 {
		return false
	}
	s.given = make(chan struct{})
	place := r.waiting.PushBack(s)
	if s.ahead {
		r.waiting.MoveToFront(place)
	}
	r.mu.Unlock()
	patience := time.NewTimer(within)
	defer patience.Stop()
	select {
	case <-s.given:
	case <-patience.C:
	case <-ctx.Done():
	}
	if r.mu.Lock(); s.timer == nil {
		r.waiting.Remove(place)
		r.letIn()
	}
	return s.timer != nil
}

func (s *seat) sit() {
	s.room.used += s.weight
	s.timer, s.since = time.AfterFunc(seatLook, s.look), time.Now()
}

// look also keeps a call that only waits, for a slow disk or a long link, from keeping out the calls of other groups.
func (s *seat) look() {
	r := s.room
	busy, lined := r.busy(), r.lined()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case s.timer == nil:
	case !busy && !lined:
		s.stand()
	default:
		if isOld := time.Since(s.since) >= lateAfter; isOld && lined {
			s.markLate(leastSeats)
		} else if isOld {
			s.markLate(max(busySeats, 2*s.weight) * node.Scale())
		}
		s.timer.Reset(seatLook)
	}
}

// markLate takes the call's weight off its room, but not below a floor.
func (s *seat) markLate(floor int) {
	if r := s.room; s.floor == 0 {
		s.floor, r.size = floor, max(min(r.size, r.used)-s.weight, min(floor, r.size))
	}
}

func (s *seat) stand() {
	if s.timer != nil {
		s.timer.Stop()
		s.timer, s.room.used = nil, s.room.used-s.weight
	}
	s.room.letIn()
}

func (s *seat) isTaken() bool {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	return s.timer != nil
}

// leave does nothing for the nil seat, or one that is not taken.
func (s *seat) leave() {
	if s != nil {
		s.room.mu.Lock()
		defer s.room.mu.Unlock()
		s.stand()
	}
}

// end is leave for a call that has been at work.
func (s *seat) end(outcome node.Outcome) {
	r := s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if outcome == node.Overloaded && s.timer != nil && r.lined() {
		s.markLate(leastSeats)
	} else if outcome != node.Overloaded && outcome != node.Unavailable && (s.floor == 0 || r.size < s.floor) {
		r.size = min(r.size+s.weight, r.most)
	}
	s.stand()
}
