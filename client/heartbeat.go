package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// beatsPerLease leaves two thirds of a lease to get a beat answered.
	beatsPerLease = 3
	// A beat that is not answered is followed by another, at the next endpoint, after a twelfth of the lease within these bounds.
	leastBeatGap, longestBeatGap = 20 * time.Millisecond, 250 * time.Millisecond
	maxOpenBeats                 = 8
	// maxBeatRanges is how many ranges of numbers always fit into a beat.
	maxBeatRanges = stream.MaxBeat / 32
)

// heartbeat shows the nodes that the client still holds some things, each of which has a number. It waits for no other
// call, and has connections of its own. It beats only while something has been held for a third of its lease.
type heartbeat struct {
	id     string
	lister *lister
	open   atomic.Int32 // beats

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
	if h.wakeBy(now.Add(gap)); h.open.Load() >= maxOpenBeats {
		return
	}
	var numbers stream.Numbers
	for _, number := range slices.Sorted(maps.Keys(h.held)) {
		numbers = numbers.With(number)
	}
	h.open.Add(1)
	go func() {
		defer h.open.Add(-1)
		if c.sendBeat(h.id, numbers) == nil {
			h.mu.Lock()
			defer h.mu.Unlock()
			if now.After(h.answered) {
				h.answered = now
			}
		}
	}()
}

// sendBeat asks one endpoint. The next beat goes to the next, unless this one has been answered by then.
func (c *Client) sendBeat(id string, numbers stream.Numbers) error {
	ctx, cancel := context.WithTimeout(c.open, pageTimeout)
	defer cancel()
	l := c.heartbeat.lister
	turn := l.current.Add(1) - 1
	for some := range slices.Chunk(numbers, maxBeatRanges) {
		_, err := l.Beat(ctx, l.addressOf(turn), id, some)
		if spare, address := c.spareWay(err); spare != nil {
			_, err = spare.Beat(ctx, address, id, some)
		}
		if err != nil {
			return err
		}
	}
	l.current.Store(turn)
	return nil
}

// RelayBeat takes a beat of another's heartbeat to the nodes, as "verdict proxy" does. Other programs need only [WithLease].
func (c *Client) RelayBeat(ctx context.Context, id string, numbers stream.Numbers) error {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	ended, again, cause := make(chan error, maxOpenBeats), time.After(0), errors.New("no node has answered")
	for open := 0; ; {
		select {
		case <-again:
			if again = time.After(retryInterval); open < maxOpenBeats {
				open++
				go func() { ended <- c.sendBeat(id, numbers) }()
			}
		case cause = <-ended:
			if open--; cause == nil {
				return nil
			} else if _, refusal := problemIn(cause); refusal != nil && refusal.Status == http.StatusTooManyRequests {
				return because(ErrOverloaded, cause)
			}
		case <-ctx.Done():
			return because(ErrUnavailable, cause)
		}
	}
}
