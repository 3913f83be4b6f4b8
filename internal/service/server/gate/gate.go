// Package gate is the one way from a client to a slot. Whichever protocol a request
// came by, here its caller is identified (caller.go), its rights and limits are checked,
// it is handed to the node, and its outcome is counted (metrics.go).
package gate

import (
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/service/access"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/reply"
	"github.com/verdict-project/verdict/internal/service/stream"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// maxWait is the longest that one read may wait for a decision.
const maxWait = 24 * time.Hour

// Gate takes the requests of one node's clients.
type Gate struct {
	node     *node.Node
	guard    *access.Guard // nil lets anyone do anything
	metrics  *metrics
	stopping context.Context
}

// New returns a gate to n. The guard may be nil. Reads stop waiting when stopping ends.
func New(stopping context.Context, n *node.Node, guard *access.Guard, registry prometheus.Registerer) *Gate {
	return &Gate{node: n, guard: guard, metrics: newMetrics(registry), stopping: stopping}
}

// Ask takes one request to the node, and waits for its end. It returns a problem
// unless the outcome is Won, Lost, Decided or Undecided.
func (g *Gate) Ask(ctx context.Context, from Caller, req node.Request) (node.Result, *reply.Problem) {
	if p := g.admit(from, &req); p != nil {
		return node.Result{}, p
	}
	began := time.Now()
	// Only a waiting read is worth cutting short. Anything else ends soon, and a
	// client that has closed its half of the connection may still want the answer.
	if req.Wait == 0 {
		return g.conclude(req, began, g.node.Do(context.WithoutCancel(ctx), req))
	}
	result := g.wait(ctx, req)
	if p := g.admit(from, &req); p != nil { // the credential or the right may have ended meanwhile
		return node.Result{}, p
	}
	return g.conclude(req, began, result)
}

// wait ends a wait whose caller has left as if its time were up. To count that as
// unavailable would let impatient clients raise an alarm about a healthy cluster.
func (g *Gate) wait(present context.Context, req node.Request) node.Result {
	waiting, cancel := context.WithCancel(present)
	defer cancel()
	defer context.AfterFunc(g.stopping, cancel)()
	result := g.node.Do(waiting, req)
	if result.Outcome == node.Unavailable && present.Err() != nil {
		req.Wait = 0
		return g.node.Do(g.stopping, req)
	}
	return result
}

// Burst takes requests that arrived together, as a [node.Burst] does. It is for one
// goroutine, which must not block before End.
type Burst struct {
	gate  *Gate
	burst node.Burst
}

// Burst begins a burst.
func (g *Gate) Burst() Burst { return Burst{g, g.node.Burst()} }

// End sends the burst's requests on their way.
func (b Burst) End() { b.burst.End() }

// Submit is [Gate.Ask] without the wait. It calls done once, which must not block.
func (b Burst) Submit(from Caller, req node.Request, done func(node.Result, *reply.Problem)) {
	g := b.gate
	if p := g.admit(from, &req); p != nil {
		done(node.Result{}, p)
		return
	}
	began := time.Now()
	b.burst.Submit(req, func(result node.Result) { done(g.conclude(req, began, result)) })
}

// Probe reads a slot only to show that the node can. It needs no right, since
// its answer is the same whatever the slot holds.
func (b Burst) Probe(slot string, done func(node.Result, *reply.Problem)) {
	g, req := b.gate, node.Request{Slot: slot, Direct: true}
	if Check(req) != nil || !strings.HasPrefix(slot, stream.ProbePrefix) {
		done(node.Result{}, reply.BadName.Because("a probe is for a slot under %s", stream.ProbePrefix))
		return
	}
	b.burst.Submit(req, func(result node.Result) {
		answer := node.Result{Outcome: node.Undecided, Value: g.node.Replicas().SyncTime().String(), Reason: result.Reason}
		done(answer, g.refusal(req, result))
	})
}

func (g *Gate) conclude(req node.Request, began time.Time, result node.Result) (node.Result, *reply.Problem) {
	g.metrics.of(req).observe(result.Outcome, time.Since(began))
	return result, g.refusal(req, result)
}

// Reject counts a request that never reaches the node, and returns p.
func (g *Gate) Reject(req node.Request, p *reply.Problem) *reply.Problem {
	g.metrics.of(req).invalid.Inc()
	return p
}

// Check returns the problem of a request that exceeds a limit, or nil.
func Check(req node.Request) *reply.Problem {
	if err := topology.CheckName(req.Slot); err != nil {
		return reply.BadName.Because("%v", err)
	}
	switch {
	case len(req.Proposal.Key) > topology.MaxKey:
		return reply.BadKey.Because("the key has %d bytes; use at most %d", len(req.Proposal.Key), topology.MaxKey)
	case len(req.Proposal.Value) > topology.MaxValue:
		return ErrValueTooLarge
	case req.Wait < 0 || req.Wait > maxWait:
		return reply.BadWait.Because("cannot wait for %v; wait for 0s to %v, and then ask again", req.Wait, maxWait)
	}
	return nil
}

// ErrValueTooLarge is the problem of a value beyond topology.MaxValue.
var ErrValueTooLarge = reply.ValueTooLarge.Because(
	"a value has at most %d bytes; store it elsewhere, and propose its hash or address", topology.MaxValue)

// errOverloaded is worded once, since shedding a request must cost next to nothing.
var errOverloaded = reply.Overloaded.Because(
	"this node has more requests than it can serve; pause and ask again. A proposal may still win, so use the same key")

var errConflict = reply.Conflict.Because(
	"this slot has conflicting decisions; do not act on it or ask another node, until an operator has run 'verdict conflicts' and 'verdict settle'")

// refusal returns the problem of a request that the node did not answer, or nil.
func (g *Gate) refusal(req node.Request, result node.Result) *reply.Problem {
	advice := "ask again, here or at another node"
	if req.Propose {
		advice = "the proposal may still win: ask again with the same key"
	}
	switch {
	case result.Outcome == node.Overloaded:
		return errOverloaded
	case result.Outcome == node.Conflict:
		return errConflict
	case result.Outcome != node.Unavailable:
		return nil
	case g.stopping.Err() != nil:
		return reply.Unavailable.Because("this node is stopping; %s", advice)
	default:
		return reply.Unavailable.Because("%s; %s", result.Reason, advice)
	}
}
