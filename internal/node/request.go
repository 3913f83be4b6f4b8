package node

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Request is a proposal or a read.
type Request struct {
	Slot    string
	Propose bool
	// Proposal is what to propose. Without a Key it is given a random one.
	Proposal paxos.Proposal
	// Wait is how long a read waits for a decision before it says Undecided.
	Wait time.Duration
	// Direct says that the caller chose this node and will itself try others.
	// A member of the slot's group then answers or refuses, and does not forward.
	Direct bool
	// Deadline, unless zero, is when the caller stops waiting. No more is done for it after that.
	Deadline time.Time
	// Queued is how long the node has already kept the caller waiting. It counts towards the node's own deadline.
	Queued time.Duration
}

// Outcome is how a Request ended.
type Outcome uint8

// After Unavailable or Overloaded a proposal may still win.
const (
	Won       Outcome = iota + 1 // the slot decided this proposal
	Lost                         // the slot decided another
	Decided                      // a read found the decision
	Undecided                    // nobody had been told a decision when the read began
	Unavailable
	Overloaded
	Conflict // the slot was decided more than once, and waits for an operator
)

func (o Outcome) String() string {
	return [...]string{"invalid", "won", "lost", "decided", "undecided", "unavailable", "overloaded", "conflict"}[o]
}

// Result is the answer to a Request.
type Result struct {
	Outcome Outcome
	Value   string // the decision, for Won, Lost and Decided
	Reason  string // for Unavailable: why, and what an operator can do
}

// Do answers a request, within 2 s plus its Wait.
func (n *Node) Do(ctx context.Context, req Request) Result {
	if !req.Propose && req.Wait > 0 {
		return n.wait(ctx, req)
	}
	result := make(chan Result, 1)
	out := n.outbox.Begin()
	n.submit(ctx, out, req, func(r Result) { result <- r })
	out.End()
	select {
	case r := <-result:
		return r
	case <-ctx.Done():
		return abandoned
	case <-n.ctx.Done():
		return stopping
	}
}

var (
	abandoned = Result{Outcome: Unavailable, Reason: "the caller stopped waiting"}
	stopping  = Result{Outcome: Unavailable, Reason: "the node is stopping; ask another"}
)

// Submit is Do without a goroutine. It calls done once, perhaps before it
// returns. done runs on a goroutine that others wait for, and must not block.
func (n *Node) Submit(req Request, done func(Result)) {
	out := n.outbox.Begin()
	n.submit(context.Background(), out, req, done)
	out.End()
}

// Burst submits requests that arrived together, so that all of them cost one
// write to each peer and one wake-up of the flusher. It is for one goroutine,
// which must not block before End.
type Burst struct {
	node *Node
	out  *OutputBatch
}

// Burst begins a burst.
func (n *Node) Burst() Burst { return Burst{n, n.outbox.Begin()} }

// Submit is like [Node.Submit], but the request may go no further until End.
func (b Burst) Submit(req Request, done func(Result)) {
	b.node.submit(context.Background(), b.out, req, done)
}

// End sends the burst's requests on their way.
func (b Burst) End() { b.out.End() }

func (n *Node) submit(caller context.Context, out *OutputBatch, req Request, done func(Result)) {
	if !req.Propose && req.Wait > 0 {
		go func(req Request) { done(n.wait(n.ctx, req)) }(req)
		return
	}
	if req.Propose && req.Proposal.Key == "" {
		req.Proposal.Key = randomKey()
	}
	now := time.Now()
	if req.Propose && req.Proposal.At == 0 {
		req.Proposal.At = uint64(now.UnixMilli())
	}
	c := &call{
		node: n, req: replicaRequest{Slot: req.Slot, Propose: req.Propose, Proposal: req.Proposal},
		route: n.replicasFor(&req), caller: caller, deadline: req.deadlineFrom(now), direct: req.Direct, done: done,
	}
	c.start(out)
}

// deadlineFrom returns when a call that begins now is given up. However long it has queued, one replica gets its time.
func (req *Request) deadlineFrom(now time.Time) time.Time {
	limit := now.Add(max(Deadline-req.Queued, Patience))
	if req.Deadline.IsZero() || req.Deadline.After(limit) {
		return limit
	}
	return req.Deadline
}

// randomKey draws on a generator that the runtime seeds from the system.
func randomKey() string {
	var key [16]byte
	binary.LittleEndian.PutUint64(key[:], rand.Uint64())
	binary.LittleEndian.PutUint64(key[8:], rand.Uint64())
	return base64.RawURLEncoding.EncodeToString(key[:])
}

// decided reads a slot, and reports whether it is decided.
func (n *Node) decided(ctx context.Context, slot string) (bool, error) {
	result := n.Do(ctx, Request{Slot: slot})
	if result.Outcome == Unavailable || result.Outcome == Overloaded {
		return false, fmt.Errorf("a read of %q is %s: %s", slot, result.Outcome, result.Reason)
	}
	return result.Outcome != Undecided, nil
}
