package node

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Request is a proposal or a read.
type Request struct {
	Slot    string
	Propose bool
	// Proposal is what to propose. Without a Key it is given a random one.
	Proposal paxos.Proposal
	// Wait is how long a read waits for a decision before it says Undecided.
	Wait time.Duration
	// Direct says that the caller chose this node, and will try others by itself. If this node has a replica of
	// the slot's group, it then answers or refuses, and does not forward the request.
	Direct bool
	// Deadline, unless zero, is when the caller stops waiting. No more is done for it after that.
	Deadline time.Time
	// Arrived, unless zero, is when the request reached the machine, less the caller's time on the network. The
	// node's own deadline counts from then.
	Arrived time.Time
	// Unread is how long the request has waited in a socket behind others. It counts as waiting for admission.
	Unread time.Duration
	// MakeWay has the request refused unless its decision is in memory, since others wait for its connection.
	MakeWay bool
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
	Sealed   // the slot was never decided, and never will be
	Retired  // whether and how the slot was decided is no longer known

	// OutcomeCount is the length of an array that is indexed by outcome.
	OutcomeCount = iota + 1
)

func (o Outcome) String() string {
	return [...]string{"invalid", "won", "lost", "decided", "undecided", "unavailable", "overloaded", "conflict", "sealed", "retired"}[o]
}

// Result is the answer to a Request.
type Result struct {
	Outcome Outcome
	Value   string // the decision, for Won, Lost and Decided
	Reason  string // for Unavailable: why, and what an operator can do
}

// MayHaveBeenDeleted reports whether the slot is Sealed, but may have had a decision that release 0.2.0 deleted.
func (r Result) MayHaveBeenDeleted() bool {
	return r.Outcome == Sealed && r.Value == host.MayHaveBeenDeleted
}

var (
	abandoned = Result{Outcome: Unavailable, Reason: "the caller stopped waiting"}
	madeWay   = Result{Outcome: Unavailable, Reason: "more callers have come back after an outage than this node can connect in time; ask another, or ask again"}
	stopping  = Result{Outcome: Unavailable, Reason: "the node is stopping; ask another"}
)

// A Caller waits for the result of one request.
type Caller interface {
	// Done is called once, on a goroutine that others wait for. It must not block.
	Done(Result)
	// Gone reports whether nobody waits for the result any more. It must not block, and is not called after Done.
	Gone() bool
	// Warm is called shortly before Done, to prefetch what that will use.
	Warm()
}

// funcCaller is a Caller that waits for as long as a context lasts.
type funcCaller struct {
	ctx  context.Context
	done func(Result)
}

func (c funcCaller) Done(r Result) { c.done(r) }
func (funcCaller) Warm()           {}
func (c funcCaller) Gone() bool    { return c.ctx.Err() != nil }

// Do answers a request, within 2 s plus its Wait.
func (n *Node) Do(ctx context.Context, req Request) Result {
	if !req.Propose && req.Wait > 0 {
		return n.wait(ctx, req)
	}
	result := make(chan Result, 1)
	b := n.Burst()
	b.Submit(&req, funcCaller{ctx, func(r Result) { result <- r }})
	b.End()
	select {
	case r := <-result:
		return r
	case <-ctx.Done():
		return abandoned
	case <-n.mesh.Ctx.Done():
		return stopping
	}
}

// Submit is Do without a goroutine. It calls done as [Caller.Done] is called, perhaps before it returns.
func (n *Node) Submit(req Request, done func(Result)) {
	b := n.Burst()
	b.Submit(&req, funcCaller{context.Background(), done})
	b.End()
}

// DeadlineFrom returns the deadline of a call that begins now. However old the request is, it gets Patience, which
// is enough to try one replica: it may have waited for a node that stood still, and is owed an answer all the same.
func (req *Request) DeadlineFrom(now time.Time) time.Time { return now.Add(req.timeLeft(now)) }

func (req *Request) timeLeft(now time.Time) time.Duration {
	limit := max(req.left(now), mesh.Patience)
	if req.Deadline.IsZero() {
		return limit
	}
	return min(limit, req.Deadline.Sub(now))
}

// left returns what remains of Deadline.
func (req *Request) left(now time.Time) time.Duration {
	if req.Arrived.IsZero() {
		return mesh.Deadline
	}
	return mesh.Deadline - now.Sub(req.Arrived)
}

// randomKey asks the kernel each time. A generator in the process would repeat itself in each copy of a virtual
// machine's snapshot, and two proposals with one key and one value would both be told that they won.
func randomKey() string {
	var key [16]byte
	rand.Read(key[:])
	return base64.RawURLEncoding.EncodeToString(key[:])
}

// MajorityIsNew reports whether no majority of a slot's group has been in this node's reach for all of the last while.
func (n *Node) MajorityIsNew(slot string, while time.Duration) bool {
	layout, old := n.Map(), 0
	seats := layout.Groups[layout.Locate(slot).Group]
	for _, seat := range seats {
		if seat.Node == n.mesh.ID || seat.Moving() || n.mesh.Peers.UpFor(seat.Node, while) {
			old++
		}
	}
	return old < paxos.Majority(len(seats))
}

// mayHaveBacklog reports whether a link has come back within BacklogDue, as one does after every outage.
func (n *Node) mayHaveBacklog() bool {
	select {
	case <-n.mesh.Started:
	default:
		return false // the store opens before the network
	}
	return slices.ContainsFunc(n.Map().Nodes, func(other topology.Node) bool {
		return !n.mesh.Peers.Down(other.ID) && (!n.mesh.Peers.UpFor(other.ID, copying.BacklogDue) || n.mesh.Peers.BrokeWithin(other.ID, copying.BacklogDue))
	})
}
