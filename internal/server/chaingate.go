package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/chain"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/chains"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The gate checks, charges and counts an append as a proposal for the chain's name, and any other call but a trim as a read.

var trimming = &action{"trim", "chain", isAdmin, true}

var (
	errEmptyChain = problem.Undecided.Because("the chain is empty; an append in flight may still be carried out")
	errNotHead    = problem.NotHead.Because("another entry follows that one; nothing was appended, and no retry of this append ever will be")
	errBeyondHead = problem.BeyondHead.Because("the chain has no such entry yet; this request has changed nothing")
	errKeyReused  = problem.KeyReused.Because("this key already has an entry, with another value or of another identity; give each append a key of its own. Nothing was appended")
	errChainEnded = problem.Sealed.Because("the chain is sealed, and gets no more entries; do not ask again")
	errForgotten  = problem.Retired.Because("this append may have been carried out, but its entry is trimmed, retired or lost; look in your own records, and do not ask again")
)

// chainCall is a call while the gate serves it.
type chainCall struct {
	stream.ChainCall
	gate    *gate
	req     node.Request
	answer  stream.ChainAnswer
	problem *problem.Problem // in place of the usual one for the outcome
}

// callChain is the node's [ChainBackend].
func (g *gate) callChain(ctx context.Context, call stream.ChainCall) (stream.ChainAnswer, *problem.Problem) {
	c := &chainCall{ChainCall: call, gate: g, req: requestOf(call)}
	if err := g.node.Map().Needs(topology.ChainLevel); err != nil {
		return c.answer, problem.Unavailable.Because("there are no chains yet: %v", err)
	} else if c.Op == stream.ChainTrim {
		p := c.trim(ctx)
		return c.answer, p
	}
	result, p := g.do(ctx, &c.req, func() node.Result {
		if c.Op == stream.ChainAppend {
			return c.append(ctx)
		}
		return c.follow(ctx)
	})
	if result.Outcome != 0 { // or else the caller has no right to hear of it
		p = cmp.Or(c.problem, p)
	}
	return c.answer, p
}

func (c *chainCall) end(outcome node.Outcome, p *problem.Problem) node.Result {
	c.problem = p
	return node.Result{Outcome: outcome}
}

func (c *chainCall) fail(err error) node.Result {
	switch {
	case errors.Is(err, chain.ErrDamaged):
		return c.end(node.Conflict, problem.Conflict.Because("%v", err))
	case errors.Is(err, chain.ErrRetired):
		return c.end(node.Retired, problem.Retired.Because("%v", err))
	case errors.Is(err, chain.ErrBeyondHead):
		return c.end(node.Undecided, problem.BeyondHead.Because("%v", err))
	}
	return resultOfFailure(err)
}

// resultOfFailure is the inverse of [node.SlotOf], for its errors.
func resultOfFailure(err error) node.Result {
	if errors.Is(err, chains.ErrOverloaded) {
		return node.Result{Outcome: node.Overloaded}
	} else if errors.Is(err, chains.ErrConflict) {
		return node.Result{Outcome: node.Conflict}
	}
	return node.Result{Outcome: node.Unavailable, Reason: err.Error()}
}

func (c *chainCall) append(ctx context.Context) node.Result {
	ctx, cancel := context.WithDeadline(ctx, c.req.DeadlineFrom(time.Now()))
	defer cancel()
	if c.Key == "" {
		c.Key = rand.Text()
	}
	hash := sha256.Sum256([]byte(c.Key))
	a := chain.Append{Entry: chain.Entry{Key: string(hash[:chain.KeyBytes]), Owner: c.req.Proposal.Owner, Value: c.Value}}
	if c.Number != nil {
		a.Conditional, a.After = true, *c.Number
	}
	got, err := c.gate.node.Chains().Append(ctx, c.Chain, a)
	switch c.answer.Number = got.Number; got.Outcome {
	case chain.Appended:
		return c.end(node.Won, nil)
	case chain.NotHead:
		return c.end(node.Lost, errNotHead)
	case chain.BeyondHead:
		return c.end(node.Lost, errBeyondHead)
	case chain.KeyReused:
		return c.end(node.Lost, errKeyReused)
	case chain.Sealed:
		return c.end(node.Sealed, errChainEnded)
	case chain.Forgotten:
		return c.end(node.Retired, errForgotten)
	case chain.Open:
	}
	return c.fail(err)
}

// follow reads, and while that finds nothing and the call may wait, waits for the next batch and reads again.
func (c *chainCall) follow(ctx context.Context) node.Result {
	for until := time.Now().Add(c.Wait); ; c.req.Arrived = (time.Time{}) {
		result, next := c.read(ctx)
		left := time.Until(until)
		if result.Outcome != node.Undecided || left <= 0 {
			return result
		}
		result = c.gate.wait(ctx, node.Request{Slot: next, Wait: left}, exchangeOf(ctx).memory.Bytes())
		if result.Outcome == node.Sealed {
			return c.end(node.Sealed, errChainEnded)
		} else if result.Outcome != node.Decided && result.Outcome != node.Retired {
			return result
		}
	}
}

// read also returns the slot of the next batch.
func (c *chainCall) read(ctx context.Context) (_ node.Result, next string) {
	ctx, cancel := context.WithDeadline(ctx, c.req.DeadlineFrom(time.Now()))
	defer cancel()
	var page chain.Batch
	err := c.gate.node.Chains().With(ctx, c.Chain, func(known *chain.Chain, slots chain.Slots) (err error) {
		if c.Op == stream.ChainRead {
			page, err = known.Read(slots, *c.Number, cmp.Or(c.Limit, stream.MaxChainPage), pageBytes)
		} else if err = known.Refresh(slots); known.Head.Index > 0 {
			page = chain.Batch{After: known.Head.Last() - 1, Entries: known.Head.Entries[len(known.Head.Entries)-1:]}
		}
		next = known.NextSlot()
		return err
	})
	switch {
	case err != nil:
		return c.fail(err), ""
	case len(page.Entries) == 0 && c.Op == stream.ChainHead:
		return c.end(node.Undecided, errEmptyChain), next
	case len(page.Entries) == 0:
		return c.end(node.Undecided, nil), next
	case c.Op == stream.ChainRead && *c.Number > 0 && page.After >= *c.Number:
		return c.end(node.Retired, problem.Retired.Because("entry %d is trimmed or lost; the next one that is kept is %d", *c.Number, page.After+1)), ""
	}
	x, size := exchangeOf(ctx), 0
	for i, e := range page.Entries {
		c.answer.Entries, size = append(c.answer.Entries, stream.ChainEntry{Number: page.After + 1 + uint64(i), Value: []byte(e.Value)}), size+e.Size()
	}
	if len(page.Entries) > 1 {
		x.tenant.ChargeRead(x.id, len(page.Entries)) // the identity's next call pays
	}
	if !x.memory.Grow(bodyCopies * size) {
		return c.end(node.Overloaded, nil), ""
	}
	return c.end(node.Decided, nil), next
}

// trim is a retirement. Its caller asks again until that has ended, and always names the same span or one that is retired already.
func (c *chainCall) trim(ctx context.Context) *problem.Problem {
	g, x := c.gate, exchangeOf(ctx)
	if p := g.checkNow(x.from, trimming, c.Chain); p != nil {
		return p
	}
	ctx, cancel := context.WithDeadline(ctx, c.req.DeadlineFrom(time.Now()))
	defer cancel()
	var span seal.Span
	var kept chain.Batch
	err := g.node.Chains().With(ctx, c.Chain, func(known *chain.Chain, slots chain.Slots) (err error) {
		span, kept, err = known.Trim(slots, *c.Number)
		return err
	})
	if err != nil {
		result := c.fail(err)
		return cmp.Or(c.problem, g.refusal(&c.req, result))
	} else if c.answer.Number = kept.After + 1; kept.Index == 1 {
		return nil
	}
	g.audit.Record(adminEvent("command", &x.request), "from", x.from.address)
	progress, err := g.node.Retention().Carry(ctx, retention.Order{Span: stream.Span{Span: span}, Retire: true})
	if err != nil {
		return problem.Unavailable.Because("%v; the trim may still be carried out, so ask again", err)
	} else if progress.Receipt == nil {
		return problem.Unavailable.Because("the trim is under way, and will end by itself; ask again to wait for that. %s", progress.Trouble)
	}
	g.audit.Record(adminEvent("retired", &x.request))
	return nil
}
