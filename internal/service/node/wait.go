package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/service/node/turn"
	"github.com/verdict-project/verdict/internal/service/peer"
)

const (
	// pollInterval is how often a waiting read asks again unprompted, in case the
	// news of the decision was lost.
	pollInterval = time.Second
	// maxPolls is about how many of them do so in one interval. Each poll asks a
	// majority, so a larger crowd takes turns, or it would crowd out the proposals.
	maxPolls = 2048
	// maxWaiting bounds the reads that wait for a decision.
	maxWaiting = 1 << 16
)

// wait reads until the slot is decided or req.Wait is over. A wake-up is only a
// hint: every answer comes from a read of its own. One that is shed is made again
// later, since to wait costs less than to send the caller away and have it return.
func (n *Node) wait(ctx context.Context, req Request) Result {
	if n.watchers.count.Load() >= maxWaiting {
		return Result{Outcome: Overloaded}
	}
	end := time.Now().Add(req.Wait)
	req.Wait = 0
	woken := make(chan struct{}, 1)
	defer n.watchers.add(req.Slot, func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	})()
	for due, shed := true, false; ; {
		n.watchElsewhere(req.Slot)
		if due {
			result := n.Do(ctx, req)
			if shed = result.Outcome == Overloaded; result.Outcome == Decided || !time.Now().Before(end) {
				return result
			}
			if result.Outcome == Unavailable && req.Direct {
				return result
			}
		}
		select {
		case <-woken:
			due = true
		case <-time.After(min(time.Until(end), pollInterval)):
			due = shed || !time.Now().Before(end) || rand.Int64N(n.watchers.count.Load()) < maxPolls
		case <-ctx.Done():
			return Result{Outcome: Unavailable, Reason: "the caller stopped waiting"}
		case <-n.ctx.Done():
			return stopping
		}
	}
}

// watchElsewhere asks a member of the slot's group to report its decision, if
// this node is none.
func (n *Node) watchElsewhere(slot string) {
	c := call{node: n, route: n.Map().Locate(slot)}
	if member, ok := c.choose(); ok && member != n.id {
		n.sendSlot(member, turn.TagWatch, slot)
	}
}

func (n *Node) sendSlot(to uint32, tag byte, slot string) {
	t := n.outbox.Begin()
	defer t.End()
	t.Send(to, peer.Urgent, wire.AppendString(t.Message(tag), slot))
}

// receiveWatch acts on another node's wish to be woken if a slot is decided before
// its next poll, or on that wake-up.
func (n *Node) receiveWatch(from uint32, tag byte, r *wire.Reader) error {
	slot := r.Text()
	if err := r.Finish(); err != nil {
		return err
	}
	if tag == turn.TagWake {
		n.watchers.wake(slot)
		return nil
	}
	remove := n.watchers.add(slot, func() { n.sendSlot(from, turn.TagWake, slot) })
	time.AfterFunc(2*pollInterval, remove)
	return nil
}

// watchers holds what to call when a slot is decided.
type watchers struct {
	count atomic.Int64 // spares every decision the lock while nobody waits
	mu    sync.Mutex
	slots map[string]map[*func()]struct{}
}

// add registers wake, which must not block or enter a group.
func (w *watchers) add(slot string, wake func()) (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.slots == nil {
		w.slots = map[string]map[*func()]struct{}{}
	}
	if w.slots[slot] == nil {
		w.slots[slot] = map[*func()]struct{}{}
	}
	w.slots[slot][&wake] = struct{}{}
	w.count.Add(1)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.count.Add(-1)
		if delete(w.slots[slot], &wake); len(w.slots[slot]) == 0 {
			delete(w.slots, slot)
		}
	}
}

func (w *watchers) wake(slot string) {
	if w.count.Load() == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for wake := range w.slots[slot] {
		(*wake)()
	}
}
