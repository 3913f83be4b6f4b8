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
	gate   *gate
	answer stream.ChainAnswer
}

// callChain is the node's [ChainBackend].
func (g *gate) callChain(ctx context.Context, call stream.ChainCall) (stream.ChainAnswer, *problem.Problem) {
	c := &chainCall{ChainCall: call, gate: g}
	d, work := declared{kind: "chains", level: topology.ChainLevel, right: reading, names: []string{c.Chain}, wait: c.Wait}, c.follow
	if c.Op == stream.ChainAppend {
		d.right, d.proposes, d.secret, d.value, d.room, work = proposing, true, c.Key, c.Value, appends, c.append
	} else if c.Op == stream.ChainTrim {
		d.right, work = trimming, c.trim
	}
	return carry(ctx, g, d, func() (stream.ChainAnswer, ending) {
		end := work(ctx)
		return c.answer, end
	})
}

func (c *chainCall) fail(err error) ending {
	switch {
	case errors.Is(err, chain.ErrDamaged):
		return endAs(node.Conflict, problem.Conflict.Because("%v", err))
	case errors.Is(err, chain.ErrRetired):
		return endAs(node.Retired, problem.Retired.Because("%v", err))
	case errors.Is(err, chain.ErrBeyondHead):
		return endAs(node.Undecided, problem.BeyondHead.Because("%v", err))
	}
	return ending{Result: resultOfFailure(err)}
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

func (c *chainCall) append(ctx context.Context) ending {
	ctx, cancel := withinDeadline(ctx)
	defer cancel()
	if c.Key == "" {
		c.Key = rand.Text()
	}
	hash := sha256.Sum256([]byte(c.Key))
	a := chain.Append{Entry: chain.Entry{Key: string(hash[:chain.KeyBytes]), Owner: exchangeOf(ctx).identity(), Value: c.Value}}
	if c.Number != nil {
		a.Conditional, a.After = true, *c.Number
	}
	got, err := c.gate.node.Chains().Append(ctx, c.Chain, a)
	switch c.answer.Number = got.Number; got.Outcome {
	case chain.Appended:
		exchangeOf(ctx).tenant.CountStored(len(c.Chain) + a.Size())
		return endAs(node.Won, nil)
	case chain.NotHead:
		return endAs(node.Lost, errNotHead)
	case chain.BeyondHead:
		return endAs(node.Lost, errBeyondHead)
	case chain.KeyReused:
		if got.Number > 0 {
			return endAs(node.Lost, problem.KeyReused.Because("an identity has appended entry %d with this key and value, and without TLS the node cannot tell "+
				"whether that was you; if it may have been, do not append it again under another key", got.Number))
		}
		return endAs(node.Lost, errKeyReused)
	case chain.Sealed:
		return endAs(node.Sealed, errChainEnded)
	case chain.Forgotten:
		return endAs(node.Retired, errForgotten)
	case chain.Open:
	}
	return c.fail(err)
}

// follow reads, and while that finds nothing and the call may wait, waits for the next batch and reads again.
func (c *chainCall) follow(ctx context.Context) ending {
	for until := time.Now().Add(c.Wait); ; {
		end, next := c.read(ctx)
		left := time.Until(until)
		if end.Outcome != node.Undecided || left <= 0 {
			return end
		}
		switch waited := c.gate.wait(ctx, node.Request{Slot: next, Wait: left}, exchangeOf(ctx).memory.Bytes()); {
		case waited.Outcome == node.Sealed:
			return endAs(node.Sealed, errChainEnded)
		case waited.Outcome == node.Undecided:
			return end
		case waited.Outcome != node.Decided && waited.Outcome != node.Retired:
			return ending{Result: waited}
		}
	}
}

// read also returns the slot of the next batch.
func (c *chainCall) read(ctx context.Context) (_ ending, next string) {
	ctx, cancel := withinDeadline(ctx)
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
		return endAs(node.Undecided, errEmptyChain), next
	case len(page.Entries) == 0:
		return endAs(node.Undecided, nil), next
	case c.Op == stream.ChainRead && *c.Number > 0 && page.After >= *c.Number:
		return endAs(node.Retired, problem.Retired.Because("entry %d is trimmed or lost; the next one that is kept is %d", *c.Number, page.After+1)), ""
	}
	x, size := exchangeOf(ctx), 0
	for i, e := range page.Entries {
		c.answer.Entries, size = append(c.answer.Entries, stream.ChainEntry{Number: page.After + 1 + uint64(i), Value: []byte(e.Value)}), size+e.Size()
	}
	if len(page.Entries) > 1 {
		x.tenant.ChargeRead(x.id, len(page.Entries)) // the identity's next call pays
	}
	if !x.memory.Grow(bodyCopies * size) {
		return endAs(node.Overloaded, nil), ""
	}
	return endAs(node.Decided, nil), next
}

// trim is a retirement. Its caller asks again until that has ended, and always names the same span or one that is retired already.
func (c *chainCall) trim(ctx context.Context) ending {
	g, x := c.gate, exchangeOf(ctx)
	ctx, cancel := withinDeadline(ctx)
	defer cancel()
	var span seal.Span
	var kept chain.Batch
	err := g.node.Chains().With(ctx, c.Chain, func(known *chain.Chain, slots chain.Slots) (err error) {
		span, kept, err = known.Trim(slots, *c.Number)
		return err
	})
	if err != nil {
		return c.fail(err)
	} else if c.answer.Number = kept.After + 1; kept.Index == 1 {
		return endAs(node.Decided, nil)
	} else if p := g.checkNow(x.from, trimming, c.Chain); p != nil { // the search may have taken long
		return endAs(node.Undecided, p)
	}
	g.audit.Record(adminEvent("command", &x.request), "from", x.from.address)
	progress, err := g.node.Retention().Carry(ctx, retention.Order{Span: stream.Span{Span: span}, Retire: true})
	if err != nil {
		return endAs(node.Undecided, problem.Unavailable.Because("%v; the trim may still be carried out, so ask again", err))
	} else if progress.Receipt == nil {
		return endAs(node.Undecided, problem.Unavailable.Because("the trim is under way, and will end by itself; ask again to wait for that. %s", progress.Trouble))
	}
	g.audit.Record(adminEvent("retired", &x.request))
	return endAs(node.Decided, nil)
}
