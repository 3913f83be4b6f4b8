package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/claim"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The gate checks and charges a claim as a proposal for each name, and counts it as one. To ask for a holder is a read.

// claimNameBytes is about the memory that the requests for one name's slots take at a time, besides their names.
const claimNameBytes = 2 << 10

var (
	errNotHeld      = problem.Undecided.Because("no claim holds this name; one in flight may still win it")
	errClaimedInTLS = problem.KeyReused.Because("an identity has won with this key, and without TLS the node cannot tell whether that was you")
)

// callClaim is the node's [ClaimBackend].
func (g *gate) callClaim(ctx context.Context, call stream.ClaimCall) (answer stream.ClaimAnswer, own *problem.Problem) {
	if err := g.node.Map().Needs(topology.ChainLevel); err != nil {
		return answer, problem.Unavailable.Because("there are no claims yet: %v", err)
	}
	// The gate checks one name. That is a forbidden one, if there is any.
	x := exchangeOf(ctx)
	forbidden := slices.IndexFunc(call.Names, func(name string) bool { return x.id != nil && !proposing.allowed(x.id.Rights, name) })
	req := node.Request{Slot: call.Names[max(forbidden, 0)], Propose: call.Owner != ""}
	result, p := g.do(ctx, &req, func() node.Result {
		if req.Propose && forbidden >= 0 {
			return node.Result{Outcome: node.Unavailable, Reason: "the caller's rights have just changed"}
		}
		x.tenant.Charge(x.id, len(call.Names)-1)
		if !x.memory.Grow(claimNameBytes * len(call.Names)) {
			return node.Result{Outcome: node.Overloaded}
		}
		ctx, cancel := context.WithDeadline(ctx, req.DeadlineFrom(time.Now()))
		defer cancel()
		var got claim.Answer
		var err error
		if slots := g.node.ClaimSlots(ctx); req.Propose {
			got, err = claim.Claim{Key: call.Key, Owner: call.Owner, Identity: req.Proposal.Owner, Names: call.Names, SHA256: sha256.Sum256}.Settle(slots)
		} else {
			got, err = claim.Holder(slots, req.Slot)
		}
		var result node.Result
		answer = stream.ClaimAnswer{Won: req.Propose && got.Outcome == claim.Won, Name: got.Name, Owner: got.Owner}
		result, own = concludeClaim(got, err, req.Propose)
		return result
	})
	if result.Outcome == 0 || result.Outcome == node.Unavailable { // the caller has no right to hear more, or the work has not ended
		return stream.ClaimAnswer{}, p
	}
	return answer, cmp.Or(own, p)
}

// concludeClaim returns the result by which a call is counted, and any problem to give in place of the usual one.
func concludeClaim(got claim.Answer, err error, claims bool) (node.Result, *problem.Problem) {
	switch {
	case errors.Is(err, claim.ErrDamaged):
		return node.Result{Outcome: node.Conflict}, problem.Conflict.Because("%v", err)
	case err != nil:
		return resultOfFailure(err), nil
	case got.Outcome == claim.Won && claims:
		return node.Result{Outcome: node.Won}, nil
	case got.Outcome == claim.Won:
		return node.Result{Outcome: node.Decided}, nil
	case got.Outcome == claim.Lost:
		return node.Result{Outcome: node.Lost}, nil
	case got.Outcome == claim.KeyReused:
		return node.Result{Outcome: node.Lost}, errClaimedInTLS
	case got.Outcome == claim.Free:
		return node.Result{Outcome: node.Undecided}, errNotHeld
	case got.Outcome == claim.Sealed:
		return node.Result{Outcome: node.Sealed}, problem.Sealed.Because("the name %q is sealed without a holder, so no claim with it can win; do not ask again", got.Name)
	case got.Outcome == claim.CutShort:
		return node.Result{Outcome: node.Retired}, problem.Retired.Because(
			"the claim on the name %q was cut short by a seal, so nobody holds that name; do not act on that claim, and do not ask again", got.Name)
	}
	return node.Result{Outcome: node.Retired}, problem.Retired.Because(
		"what became of the name %q is retired, or was lost in a restore, so a claim with it may have won; look in your own records, and do not ask again", got.Name)
}
