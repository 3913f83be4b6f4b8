package node

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// A waiting read reads its slot at the start and at the end, and sleeps in between. Meanwhile
// the slot is polled for all who wait for it: when there is news of its decision, and now and
// then in case that news was lost. News is only a hint, so every answer comes from a read.

const (
	pollInterval = time.Second
	// maxPolls is about how many slots are polled unprompted in one interval. Each poll
	// asks a majority, so more slots take turns, or they would crowd out the proposals.
	maxPolls = 2048
)

// wait reads until the slot is decided or req.Wait is over. If the first read is shed it
// waits all the same, which costs less than to send the caller away and have it return.
func (n *Node) wait(ctx context.Context, req Request) Result {
	end := time.Now().Add(req.Wait)
	req.Wait = 0
	w := waiter{direct: req.Direct, told: make(chan Result, 1)}
	if !n.watches.join(req.Slot, w) {
		return Result{Outcome: Overloaded}
	}
	defer n.watches.leave(req.Slot, w)
	n.watchElsewhere(req.Slot)
	if result := n.Do(ctx, req); w.endsWith(result) || !time.Now().Before(end) {
		return result // only one read may end after the wait, since each can take most of 2 s
	}
	select {
	case result := <-w.told:
		return result
	case <-time.After(time.Until(end)):
		return n.Do(ctx, req)
	case <-ctx.Done():
		return abandoned
	case <-n.ctx.Done():
		return stopping
	}
}

// waiter is a read that waits.
type waiter struct {
	direct bool
	told   chan Result
}

// endsWith reports whether a read with this result ends the wait. A caller that
// chose this node would rather try another than wait here for a majority.
func (w waiter) endsWith(r Result) bool {
	return r.Outcome == Decided || r.Outcome == Conflict || r.Outcome == Unavailable && w.direct
}

// remind is called in each interval for a slot that reads wait for, among so many slots.
func (n *Node) remind(slot string, slots int) {
	n.watchElsewhere(slot)
	// On a busy node the polls of a crowd would take the places that proposals need.
	if rand.N(slots) < maxPolls && (slots <= busyCalls || !n.admission.busy()) {
		n.poll(slot)
	}
}

func (n *Node) poll(slot string) {
	n.Submit(Request{Slot: slot}, func(r Result) { n.watches.tell(slot, r) })
}

// hearOfDecision passes the news on. It may be called under the lock of the slot's group.
func (n *Node) hearOfDecision(slot string) {
	awaited, others := n.watches.interest(slot)
	if awaited {
		go n.poll(slot)
	}
	for _, other := range others {
		n.sendSlot(other, TagWake, slot)
	}
}

// watchElsewhere asks a member of the slot's group to report its decision, if
// this node is none.
func (n *Node) watchElsewhere(slot string) {
	c := call{node: n, route: n.replicasFor(&Request{Slot: slot})}
	if first := c.choose(time.Now()); first != nil && first.node != n.id {
		n.sendSlot(first.node, TagWatch, slot)
	}
}

func (n *Node) sendSlot(to uint32, tag byte, slot string) {
	out := n.outbox.Begin()
	defer out.End()
	out.Send(to, peer.Urgent, wire.AppendString(out.Message(tag), slot))
}

// receiveWatch acts on another node's wish to hear if a slot is decided before
// it asks again, or on such news.
func (n *Node) receiveWatch(from uint32, tag byte, r *wire.Reader) error {
	slot := r.Text()
	if err := r.Finish(); err != nil {
		return err
	}
	if tag == TagWatch {
		n.watches.subscribe(slot, from)
	} else if awaited, _ := n.watches.interest(slot); awaited {
		go n.poll(slot)
	}
	return nil
}
