package server

import (
	"context"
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
)

type rooms struct{ small, large *semaphore.Weighted }

func newRooms() rooms {
	return rooms{semaphore.NewWeighted(int64(smallRoom * node.Scale())), semaphore.NewWeighted(int64(largeRoom * node.Scale()))}
}

// A seat is one call's share of a room.
type seat struct {
	room  *semaphore.Weighted
	slots int64
	taken bool
}

func (rs rooms) seatFor(slots int) seat {
	if slots <= smallCall {
		return seat{room: rs.small, slots: int64(slots)}
	}
	return seat{room: rs.large, slots: int64(slots)}
}

// take reports whether there was room in time.
func (s *seat) take(ctx context.Context, within time.Duration) bool {
	if s.taken = s.room.TryAcquire(s.slots); !s.taken {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		s.taken = s.room.Acquire(ctx, s.slots) == nil
	}
	return s.taken
}

func (s *seat) leave() {
	if s.taken {
		s.taken = false
		s.room.Release(s.slots)
	}
}
