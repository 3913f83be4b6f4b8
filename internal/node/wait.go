package node

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// A waiting read reads its slot at the start and at the end, and sleeps in between. Meanwhile
// the slot is polled for all who wait for it: when there is news of its decision, and now and
// then in case nobody knows of it. News is only a hint, so every answer comes from a read.
// It can be lost, or its poll refused, so it is repeated in each pollInterval while a read waits.

const (
	pollInterval = time.Second
	// maxPolls is about how many slots are polled unprompted in one interval. Each poll
	// asks a majority, so more slots take turns, or they would crowd out the proposals.
	maxPolls = 2048
)

// wait reads until the slot is decided or req.Wait is over. If the first read is refused as overloaded it waits
// all the same, which costs less than a refusal followed by the caller's retry.
func (n *Node) wait(ctx context.Context, req Request) Result {
	end, last := time.Now().Add(req.Wait), req
	last.Arrived, last.Unread = cmp.Or(req.Arrived, time.Now()).Add(req.Wait), 0
	req.Wait, last.Wait = 0, 0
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
		return n.Do(ctx, last)
	case <-ctx.Done():
		return abandoned
	case <-n.mesh.Ctx.Done():
		return stopping
	}
}

// waiter is a read that waits.
type waiter struct {
	direct bool
	told   chan Result
}

// endsWith reports whether a read with this result ends the wait. A caller that
// chose this node would rather try another than wait here for a majority, and a node that is shut out never gets one.
func (w waiter) endsWith(r Result) bool {
	switch r.Outcome {
	case Decided, Conflict, Sealed, Retired:
		return true
	case Unavailable:
		return w.direct || r.Reason == gossip.ErrShutOut.Error()
	case Won, Lost, Undecided, Overloaded:
	}
	return false
}

// remind is called once in each pollInterval for each slot that reads wait for. slots is how many such slots there
// are.
func (n *Node) remind(slot string, slots int) {
	out := n.mesh.Outbox.Begin()
	defer out.End()
	n.watchElsewhere(slot)
	n.replicas.RepeatNews(out, slot)
	switch turn := rand.N(slots); {
	case turn < busyCalls, turn < maxPolls && !n.Busy(), n.seemsSealed(slot):
		n.poll(slot)
	case turn < maxPolls:
		// More polls would crowd proposals out of admission. But the replica that brings the news may itself have missed
		// the decision, so the node subscribes at another.
		seats := n.Map().Groups[n.Map().GroupOf(slot)]
		if id := seats[rand.N(len(seats))].Node; id != n.mesh.ID && n.mesh.Up(id) {
			n.sendSlot(id, mesh.TagWatch, slot)
		}
	}
}

// seemsSealed reports whether this node's replica has sealed or retired a slot, so that a poll will end its waits. A seal
// brings no news of any single slot.
func (n *Node) seemsSealed(slot string) bool {
	markers, err := n.replicas.Markers(n.Map().GroupOf(slot))
	return err == nil && markers.Stage(slot) >= seal.Sealed
}

func (n *Node) poll(slot string) {
	n.Submit(Request{Slot: slot}, func(r Result) { n.watches.tell(slot, r) })
}

// hearOfDecision wakes the reads that wait for a slot, here and on the nodes that have subscribed to it. It may be
// called under the lock of the slot's group.
func (n *Node) hearOfDecision(slot string) {
	awaited, others := n.watches.interest(slot)
	if awaited {
		go n.poll(strings.Clone(slot))
	}
	for _, other := range others {
		n.sendSlot(other, mesh.TagWake, slot)
	}
}

// watchElsewhere subscribes to the slot's decision at a node of its group, unless this node has a replica of that
// group.
func (n *Node) watchElsewhere(slot string) {
	var p place
	p.take(&call{node: n, route: n.replicasFor(n.Map(), &Request{Slot: slot})})
	if first := p.choose(0); first != nil && first.node != n.mesh.ID {
		n.sendSlot(first.node, mesh.TagWatch, slot)
	}
}

func (n *Node) sendSlot(to uint32, tag byte, slot string) {
	out := n.mesh.Outbox.Begin()
	defer out.End()
	out.Send(to, peer.Urgent, wire.AppendString(out.Message(tag), slot))
}

// receiveWatch handles TagWatch, by which another node subscribes to a slot's decision, and TagWake, by which it
// reports one.
func (n *Node) receiveWatch(out *mesh.Batch, from uint32, tag byte, r *wire.Reader) error {
	slot := r.Text()
	if err := r.Finish(); err != nil {
		return err
	}
	if tag == mesh.TagWatch {
		n.watches.subscribe(slot, from)
		if n.seemsSealed(slot) {
			n.sendSlot(from, mesh.TagWake, slot)
		} else {
			n.replicas.RepeatNews(out, slot)
		}
	} else if awaited, _ := n.watches.interest(slot); awaited {
		go n.poll(slot)
	}
	return nil
}

// maxWaiting bounds the reads that wait for a decision.
const maxWaiting = 1 << 16

// watches knows who waits for each slot; see wait.go.
type watches struct {
	remind func(slot string, slots int)

	any     atomic.Bool // spares every decision the lock while no slot is watched
	mu      sync.Mutex
	slots   map[string]*watch
	waiting int // reads, over all slots
	awaited int // slots that a read waits for
}

// watch is on one slot. It ends at the first tick at which nobody is left.
type watch struct {
	waiters map[waiter]struct{}
	others  map[uint32]time.Time // the nodes that want the news, and until when
}

func newWatches(remind func(slot string, slots int)) *watches {
	return &watches{remind: remind, slots: map[string]*watch{}}
}

// join reports whether there was room for one more waiter. If so, it must leave.
func (ws *watches) join(slot string, w waiter) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.waiting >= maxWaiting {
		return false
	}
	waiters := ws.on(slot).waiters
	if len(waiters) == 0 {
		ws.awaited++
	}
	waiters[w] = struct{}{}
	ws.waiting++
	return true
}

func (ws *watches) leave(slot string, w waiter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	waiters := ws.slots[slot].waiters
	delete(waiters, w)
	ws.waiting--
	if len(waiters) == 0 {
		ws.awaited--
	}
}

// subscribe notes that another node wants the news. It says so again in each interval.
func (ws *watches) subscribe(slot string, node uint32) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.on(slot).others[node] = time.Now().Add(2 * pollInterval)
}

// on returns the slot's watch, and begins one if there is none.
func (ws *watches) on(slot string) *watch {
	if ws.slots[slot] == nil {
		ws.slots[slot] = &watch{waiters: map[waiter]struct{}{}, others: map[uint32]time.Time{}}
		ws.any.Store(true)
		time.AfterFunc(pollInterval, func() { ws.tick(slot) })
	}
	return ws.slots[slot]
}

func (ws *watches) tick(slot string) {
	ws.mu.Lock()
	w, slots := ws.slots[slot], ws.awaited
	maps.DeleteFunc(w.others, func(_ uint32, until time.Time) bool { return time.Now().After(until) })
	awaited := len(w.waiters) > 0
	if awaited || len(w.others) > 0 {
		time.AfterFunc(pollInterval, func() { ws.tick(slot) })
	} else {
		delete(ws.slots, slot)
		ws.any.Store(len(ws.slots) > 0)
	}
	ws.mu.Unlock()
	if awaited {
		ws.remind(slot, slots)
	}
}

// interest returns whether a read here waits for the slot, and which other nodes want its news.
func (ws *watches) interest(slot string) (awaited bool, others []uint32) {
	if !ws.any.Load() {
		return false, nil
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.slots[slot]
	if w == nil {
		return false, nil
	}
	return len(w.waiters) > 0, slices.Collect(maps.Keys(w.others))
}

// tell gives the result of a poll to those whose wait it ends.
func (ws *watches) tell(slot string, r Result) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.slots[slot] == nil {
		return
	}
	for w := range ws.slots[slot].waiters {
		if w.endsWith(r) && len(w.told) == 0 {
			w.told <- r
		}
	}
}
