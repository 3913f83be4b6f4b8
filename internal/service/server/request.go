package server

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// maxWait is the longest that one read may wait for a decision.
const maxWait = 24 * time.Hour

// ask takes one request to the node, and waits for its end. It returns a problem
// unless the outcome is Won, Lost, Decided or Undecided.
func (s *Server) ask(ctx context.Context, from caller, req node.Request) (node.Result, *problem) {
	if p := s.admit(from, &req); p != nil {
		return node.Result{}, p
	}
	// Only a waiting read is worth cutting short. Anything else ends soon, and a
	// client that has closed its half of the connection may still want the answer.
	if req.Wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.stopping, cancel)()
	} else {
		ctx = context.WithoutCancel(ctx)
	}
	began := time.Now()
	result := s.node.Do(ctx, req)
	if req.Wait > 0 { // the credential or the right may have ended meanwhile
		if p := s.admit(from, &req); p != nil {
			return node.Result{}, p
		}
	}
	return s.conclude(req, began, result)
}

// submit is ask for one of many requests, and does not wait. It calls done once,
// which must not block.
func (s *Server) submit(burst node.Burst, from caller, req node.Request, done func(node.Result, *problem)) {
	if p := s.admit(from, &req); p != nil {
		done(node.Result{}, p)
		return
	}
	began := time.Now()
	burst.Submit(req, func(result node.Result) { done(s.conclude(req, began, result)) })
}

func (s *Server) conclude(req node.Request, began time.Time, result node.Result) (node.Result, *problem) {
	s.metrics.of(req).observe(result.Outcome, time.Since(began))
	return result, s.refusal(req, result)
}

// reject counts a request that never reaches the node, and returns p.
func (s *Server) reject(req node.Request, p *problem) *problem {
	s.metrics.of(req).invalid.Inc()
	return p
}

func check(req node.Request) *problem {
	if err := topology.CheckName(req.Slot); err != nil {
		return badName.because("%v", err)
	}
	switch {
	case len(req.Proposal.Key) > topology.MaxKey:
		return badKey.because("the key has %d bytes; use at most %d", len(req.Proposal.Key), topology.MaxKey)
	case len(req.Proposal.Value) > topology.MaxValue:
		return errValueTooLarge
	case req.Wait < 0 || req.Wait > maxWait:
		return badWait.because("cannot wait for %v; wait for 0s to %v, and then ask again", req.Wait, maxWait)
	}
	return nil
}

var errValueTooLarge = valueTooLarge.because(
	"a value has at most %d bytes; store it elsewhere, and propose its hash or address", topology.MaxValue)

// errOverloaded is worded once, since shedding a request must cost next to nothing.
var errOverloaded = overloaded.because(
	"this node has more requests than it can serve; pause and ask again. A proposal may still win, so use the same key")

// refusal returns the problem of a request that the node did not answer, or nil.
func (s *Server) refusal(req node.Request, result node.Result) *problem {
	advice := "ask again, here or at another node"
	if req.Propose {
		advice = "the proposal may still win: ask again with the same key"
	}
	switch {
	case result.Outcome == node.Overloaded:
		return errOverloaded
	case result.Outcome != node.Unavailable:
		return nil
	case s.stopping.Err() != nil:
		return unavailable.because("this node is stopping; %s", advice)
	default:
		return unavailable.because("%s; %s", result.Reason, advice)
	}
}
