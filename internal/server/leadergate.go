package server

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/election"
	"github.com/verdict-project/verdict/internal/core/silence"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The gate checks, charges and counts a campaign or a resignation as a proposal for the election's name, and any other call as a read.

var (
	errDeposed          = problem.Deposed.Because("%v. Stop leading, and campaign with a new token", election.ErrDeposed)
	errElectionSealed   = problem.Sealed.Because("%v; do not ask again", election.ErrSealed)
	errElectionRetired  = problem.Retired.Because("the election is retired, and has no leader; do not ask again")
	errElectionConflict = problem.Conflict.Because("%v", chain.ErrDamaged)
)

// leaderCall is a call while the gate serves it.
type leaderCall struct {
	stream.LeaderCall
	gate     *gate
	proposes bool
	call     election.Call
}

// callLeader is the node's [LeaderBackend].
func (g *gate) callLeader(ctx context.Context, call stream.LeaderCall) (stream.LeaderAnswer, *problem.Problem) {
	c := &leaderCall{LeaderCall: call, gate: g, call: election.Call{Token: ownedBy(exchangeOf(ctx).identity(), call.Token), Attempt: rand.Text()},
		proposes: call.Op == stream.LeaderCampaign || call.Op == stream.LeaderResign}
	d := declared{kind: "elections", level: topology.ChainLevel, right: proposing, names: []string{c.Name}, proposes: c.proposes, secret: c.Token, wait: c.Wait}
	if c.Op == stream.LeaderLook {
		d.right = reading
	}
	if c.Op == stream.LeaderLook || c.Op == stream.LeaderCampaign {
		d.room = runsAndTerms
	}
	return carry(ctx, g, d, func() (answer stream.LeaderAnswer, end ending) {
		end.Result, end.problem = c.conclude(c.serve(ctx))
		if answer.Leader = (stream.Leader{Term: c.call.Head.Term, Held: c.call.Held(), Holder: c.call.Head.Holder}); c.call.Won && c.Op == stream.LeaderCampaign {
			answer.Token = c.Token
		}
		return answer, end
	})
}

// conclude returns the result by which the call is counted, and any problem to give in place of the usual one.
func (c *leaderCall) conclude(err error) (node.Result, *problem.Problem) {
	p, refused := errors.AsType[*problem.Problem](err)
	if err == election.ErrDeposed {
		p, refused = errDeposed, true
	}
	switch {
	case err == election.ErrSealed:
		return node.Result{Outcome: node.Sealed}, errElectionSealed
	case errors.Is(err, chain.ErrRetired):
		return node.Result{Outcome: node.Retired}, errElectionRetired
	case errors.Is(err, chain.ErrDamaged):
		return node.Result{Outcome: node.Conflict}, errElectionConflict
	case err != nil && !refused:
		return resultOfFailure(err), nil
	case !c.proposes:
		return node.Result{Outcome: node.Decided}, p
	case c.call.Won:
		return node.Result{Outcome: node.Won}, p
	}
	return node.Result{Outcome: node.Lost}, p
}

func (c *leaderCall) serve(ctx context.Context) error {
	ctx, cancel := withinWait(ctx)
	defer cancel()
	g := c.gate
	n := g.node.Election(ctx, g.visitorOf(ctx), c.Name)
	switch c.Op {
	case stream.LeaderCampaign:
		layout := g.node.Map()
		return node.Campaign(&c.call, n, c.BeforeTerm, election.Bid{Holder: c.Holder, LeaseMS: c.Lease.Milliseconds(),
			Cluster: layout.Cluster.String(), Restored: layout.Restore != topology.Restore{}, Leap: uint64(time.Now().UnixMicro())})
	case stream.LeaderResign:
		return c.call.Resign(n)
	case stream.LeaderRenew:
		return c.call.Renew(n)
	case stream.LeaderLook:
	}
	return c.call.Look(n, c.Term, c.Held, silence.Duration(c.Wait))
}
