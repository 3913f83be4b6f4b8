package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node"
)

// The node's admission refuses single slots. A call that needs a thousand of them would lose all its work to one refusal, and in an overload
// every such call would, so the overload would outlast its cause. Such calls are therefore admitted whole, before anything is done for them.

const (
	// largeRoom and smallRoom bound the slots of the calls at work, for every two threads. Each is well within the node's own windows, which
	// leaves those to plain proposals. Calls of up to smallCall slots have a room of their own, so that they wait for no large one.
	largeRoom, smallRoom, smallCall = 2 * claim.MaxNames, 2048, 32
	// roomWait is how long a new call waits for room. Most of its time must be left for its work.
	roomWait = 250 * time.Millisecond
	// seatLook is longer than a step of the largest call takes on sound nodes with time to spare.
	seatLook = 100 * time.Millisecond
)

type rooms struct {
	small, large *semaphore.Weighted
	busy         func() bool // processors or links are short
}

func newRooms(busy func() bool) rooms {
	return rooms{semaphore.NewWeighted(int64(smallRoom * node.Scale())), semaphore.NewWeighted(int64(largeRoom * node.Scale())), busy}
}

// A seat is one call's share of a room.
type seat struct {
	room  *semaphore.Weighted
	slots int64
	busy  func() bool

	mu    sync.Mutex
	timer *time.Timer // nil unless it is taken
}

func (rs rooms) seatFor(slots int) *seat {
	if slots <= smallCall {
		return &seat{room: rs.small, slots: int64(slots), busy: rs.busy}
	}
	return &seat{room: rs.large, slots: int64(slots), busy: rs.busy}
}

// take reports whether there was room in time.
func (s *seat) take(ctx context.Context, within time.Duration) bool {
	if !s.room.TryAcquire(s.slots) {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		if s.room.Acquire(ctx, s.slots) != nil {
			return false
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(seatLook, s.leaveIfOnlyWaiting)
	return true
}

// leaveIfOnlyWaiting keeps a call that waits for a slow disk or a long link from keeping out the calls of other groups.
func (s *seat) leaveIfOnlyWaiting() {
	if !s.busy() {
		s.leave()
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Reset(seatLook)
	}
}

func (s *seat) isTaken() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.timer != nil
}

// leave does nothing for the nil seat, or one that is not taken.
func (s *seat) leave() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
		s.room.Release(s.slots)
	}
}
