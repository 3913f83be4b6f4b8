package node

import (
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Burst moves calls on, many at a time: those that arrived together, those whose answers did, or those whose time has
// come. They share one reading of the clock, one visit to admission, one write to each peer and one wake-up of the
// flusher, and none of them allocates anything. A burst is for one goroutine, which must not block before End.
type Burst struct {
	node  *Node
	out   *mesh.Batch
	began time.Time
	now   instant // the same

	entering   []call        // new calls, for admission
	mayBeKnown []int         // indexes in entering: see answerKnown
	vacated    []vacated     // for admission
	admitted   []admitted    // from admission
	asks       []host.Ask    // for this node's replicas
	told       []told        // see tell
	looks, due []appointment // for admission, and from it
	// largeBytes is the size of the values that have been let through since the links last showed their load.
	largeBytes int
	known      *knownCalls // nil until one is needed
}

// linkStep is how many bytes of large values a burst lets through before it looks again at how full the links are.
const linkStep = 16 << 10

var bursts = sync.Pool{New: func() any { return new(Burst) }}

// Burst begins a burst.
func (n *Node) Burst() *Burst { return n.burstIn(n.mesh.Outbox.Begin()) }

// burstIn begins a burst within an output batch. It must be left before that ends.
func (n *Node) burstIn(out *mesh.Batch) *Burst {
	b := bursts.Get().(*Burst)
	b.node, b.out, b.began = n, out, time.Now()
	b.now = b.began.Sub(n.started)
	return b
}

// Began returns when the burst began, which spares each of its requests a look at the clock.
func (b *Burst) Began() time.Time { return b.began }

// Submit begins a call, which may go no further until End.
func (b *Burst) Submit(req *Request, from Caller) {
	n := b.node
	if err := n.maps.CannotAsk(); err != nil {
		from.Done(Result{Outcome: Unavailable, Reason: err.Error()})
		return
	}
	if !req.Propose && req.Wait > 0 {
		go func(req Request) { from.Done(n.wait(n.mesh.Ctx, req)) }(*req)
		return
	}
	layout := n.Map()
	route := n.replicasFor(layout, req)
	deadline, ask := b.now+req.timeLeft(b.began), host.Request{Slot: req.Slot, Propose: req.Propose, Proposal: req.Proposal}
	c := call{
		node: n, req: ask, direct: req.Direct, caller: from, route: route, began: b.now, deadline: deadline,
		gate:       n.setOf(layout, route.Group).gate(layout.Groups[route.Group][route.Order[0]].Node, ask.Large()),
		refuseFrom: b.now + max(req.left(b.began)-mesh.RefusalMargin, mesh.Patience),
		admitBy:    min(b.now+maxQueueWait-req.Unread, deadline),
	}
	if c.doomed = c.isDoomed(); c.doomed {
		c.gate = c.gate.set.gate(n.mesh.ID, c.gate.large)
	}
	if n.admission.refuses(&c) {
		b.refuse(&c)
		return
	}
	if req.Propose && req.Proposal.Key == "" {
		c.req.Proposal.Key = randomKey()
	}
	if req.Propose && req.Proposal.At == 0 {
		c.req.Proposal.At = uint64(b.began.UnixMilli())
	}
	switch stale := req.Unread >= maxQueueWait; {
	case (req.MakeWay || stale) && b.answerIfKnown(&c):
	case req.MakeWay:
		from.Done(madeWay)
	case stale:
		b.shed(&c)
	default:
		b.enter(&c)
	}
}

// refuse turns a call away before anything has been done for it, unless it is a read whose answer is in memory.
func (b *Burst) refuse(c *call) {
	if c.req.Propose || !b.answerIfKnown(c) {
		b.shed(c)
	}
}

// enter has a new call go to admission.
func (b *Burst) enter(c *call) {
	if c.gate.first != b.node.mesh.ID || len(b.entering) >= int(b.node.admission.room.Load()) { // otherwise this node's replica is about to be asked anyway
		b.mayBeKnown = append(b.mayBeKnown, len(b.entering))
	}
	b.entering = append(b.entering, *c)
}

// knownCalls is the [mesh.Asker] of a burst's calls whose decisions are in memory. Those need no place: each is answered
// when the output batch ends. A call's tag is its index in callers.
type knownCalls struct {
	node    *Node
	callers []Caller
}

var spareKnownCalls = sync.Pool{New: func() any { return new(knownCalls) }}

// answerIfKnown answers a call if its decision is in memory, since that costs no more than refusing it.
func (b *Burst) answerIfKnown(c *call) bool {
	if c.forwarded() {
		return b.node.replicas.AskIfDecided(b.out, &c.req, c.asker)
	}
	if b.known == nil {
		b.known = spareKnownCalls.Get().(*knownCalls)
	}
	k := b.known
	known := b.node.replicas.AskIfDecided(b.out, &c.req, mesh.Ticket{To: k, Group: c.route.Group, Tag: uint64(len(k.callers))})
	if known {
		k.node, k.callers = b.node, append(k.callers, c.caller)
	}
	return known
}

// answerKnown is answerIfKnown for the entering calls that would otherwise queue, or go to another node. It takes them a
// run at a time, so that their waits for memory overlap.
func (b *Burst) answerKnown() {
	if len(b.mayBeKnown) == 0 {
		return
	}
	slots := make([]host.GroupSlot, 0, host.Run)
	for run := range slices.Chunk(b.mayBeKnown, host.Run) {
		slots = slots[:0]
		for _, i := range run {
			slots = append(slots, host.GroupSlot{Group: b.entering[i].route.Group, Slot: b.entering[i].req.Slot})
		}
		b.node.replicas.WarmRecords(slots)
		for _, i := range run {
			if c := &b.entering[i]; b.answerIfKnown(c) {
				c.caller = nil
			}
		}
	}
	b.entering, b.mayBeKnown = slices.DeleteFunc(b.entering, func(c call) bool { return c.caller == nil }), b.mayBeKnown[:0]
}

func (k *knownCalls) Answered(_ *mesh.Batch, answers []mesh.Answer) {
	for _, a := range answers {
		k.callers[a.Tag].Done(k.node.resultOf(a.Outcome, a.Value))
	}
	if len(answers) == len(k.callers) { // so no answer can follow, and find another burst's caller
		k.node, k.callers = nil, emptied(k.callers)
		spareKnownCalls.Put(k)
	}
}

type told struct {
	caller Caller
	result Result
}

// tell gives a caller its result, together with others. A call's memory has left the cache by its end, and so their waits overlap.
func (b *Burst) tell(caller Caller, result Result) {
	caller.Warm()
	if b.told = append(b.told, told{caller, result}); len(b.told) == host.Run {
		b.tellAll()
	}
}

func (b *Burst) tellAll() {
	for i := range b.told {
		b.told[i].caller.Done(b.told[i].result)
	}
	b.told = emptied(b.told)
}

// dispatch trades places with admission, starts the calls that it lets in, and asks this node's replicas.
func (b *Burst) dispatch() {
	b.tellAll()
	b.answerKnown()
	for more := len(b.entering)+len(b.vacated)+len(b.admitted)+len(b.asks) > 0; more; {
		b.node.admission.trade(b)
		for i := range b.admitted {
			p := &b.node.admission.places[b.admitted[i].place]
			p.mu.Lock()
			p.take(&b.admitted[i].call)
			b.advance(p)
		}
		if len(b.asks) > 0 {
			b.node.replicas.AskAll(b.out, b.asks)
		}
		more = len(b.vacated) > 0 || b.largeBytes >= linkStep // a call may end as it starts, and make room for another
		b.admitted, b.asks, b.largeBytes = emptied(b.admitted), emptied(b.asks), 0
	}
	if len(b.looks) > 0 {
		b.node.admission.plan(b)
	}
	if b.known != nil && len(b.known.callers) > 0 {
		b.known = nil // it now belongs to the output batch
	}
}

// leave ends the burst, but not its output batch.
func (b *Burst) leave() {
	b.dispatch()
	b.node, b.out = nil, nil
	bursts.Put(b)
}

// End sends the burst's calls on their way.
func (b *Burst) End() {
	out := b.out
	b.leave()
	out.End()
}

// emptied returns a slice's memory for use again, with no references left in it.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
