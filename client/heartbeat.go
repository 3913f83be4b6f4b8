package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// beatsPerLease leaves two thirds of a lease to get a beat answered.
	beatsPerLease = 3
	// A beat that is not answered is followed by another after a twelfth of the lease within these bounds.
	leastBeatGap, longestBeatGap = 20 * time.Millisecond, 250 * time.Millisecond
	beatTimeout                  = 3 * time.Second
	maxOpenBeats                 = 8
	// maxBeatRanges is how many ranges of numbers always fit into a beat.
	maxBeatRanges = stream.MaxBeat / 32
)

// heartbeat shows the nodes that the client still holds some things, each of which has a number. It waits for no other
// call, and has a lane of its own. It beats only while something has been held for a third of its lease.
type heartbeat struct {
	id   string
	open atomic.Int32 // beats
	// claiming is how many of the numbers belong to calls that have no run yet. If all do, one beat at a time is enough. In an outage every
	// client of a crowd has such a call, and their repeated beats would be ten times their calls.
	claiming atomic.Int32

	mu       sync.Mutex
	last     uint64 // of the numbers
	held     map[uint64]holding
	answered time.Time // when the latest answered beat was sent
	timer    *time.Timer
	due      time.Time // of the timer, and zero if that is not set
}

type holding struct {
	since time.Time
	lease time.Duration
}

// holdNumber returns a number of the heartbeat, as ID.NUMBER, which is in every beat until letGo is called.
func (c *Client) holdNumber(lease time.Duration) (_ string, letGo func()) {
	h := &c.heartbeat
	c.lanes[beatLane].connectFor(h.id)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.last++; h.held == nil {
		h.held, h.timer = map[uint64]holding{}, time.AfterFunc(lease, c.beatIfDue)
	}
	number, now := h.last, time.Now()
	h.held[number] = holding{now, lease}
	h.wakeBy(now.Add(lease / beatsPerLease))
	return fmt.Sprint(h.id, ".", number), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if delete(h.held, number); len(h.held) == 0 {
			h.timer.Stop()
			h.due = time.Time{}
		}
	}
}

func (h *heartbeat) wakeBy(due time.Time) {
	if h.due.IsZero() || due.Before(h.due) {
		h.due = due
		h.timer.Reset(time.Until(due))
	}
}

func (c *Client) beatIfDue() {
	h := &c.heartbeat
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.due = (time.Time{}); len(h.held) == 0 || c.open.Err() != nil {
		return
	}
	now, dueIn, gap := time.Now(), stream.MaxLease, longestBeatGap
	for _, held := range h.held {
		dueIn = min(dueIn, held.lease/beatsPerLease-min(now.Sub(held.since), now.Sub(h.answered)))
		gap = min(gap, max(held.lease/12, leastBeatGap))
	}
	if dueIn > leastBeatGap/4 { // a little slack, so that holdings that come and go do not keep it searching
		h.wakeBy(now.Add(dueIn))
		return
	}
	h.wakeBy(now.Add(gap))
	if open := h.open.Load(); open >= maxOpenBeats || open > 0 && int(h.claiming.Load()) >= len(h.held) {
		return
	}
	var numbers stream.Numbers
	for _, number := range slices.Sorted(maps.Keys(h.held)) {
		numbers = numbers.With(number)
	}
	h.open.Add(1)
	go func() {
		defer h.open.Add(-1)
		ctx, cancel := context.WithTimeout(c.open, beatTimeout)
		defer cancel()
		if c.RelayBeat(ctx, h.id, numbers) == nil {
			h.mu.Lock()
			defer h.mu.Unlock()
			if now.After(h.answered) {
				h.answered = now
			}
		}
	}()
}

// RelayBeat takes a beat of another's heartbeat to the nodes, as "verdict proxy" does. Other programs need only [WithLease].
func (c *Client) RelayBeat(ctx context.Context, id string, numbers stream.Numbers) error {
	for some := range slices.Chunk(numbers, maxBeatRanges) {
		if _, _, err := request[struct{}](ctx, &c.lanes[beatLane], stream.Beat(id, some), 0); err != nil {
			return err
		}
	}
	return nil
}
