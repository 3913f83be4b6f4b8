package proxy

import (
	"context"
	"errors"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// chainProblems are the refusals of a chain, the more particular first.
var chainProblems = []struct {
	err  error
	kind problem.Kind
}{
	{client.ErrBeyondHead, problem.BeyondHead}, {client.ErrNotHead, problem.NotHead}, {client.ErrKeyReused, problem.KeyReused},
	{client.ErrUndecided, problem.Undecided}, {client.ErrSealed, problem.Sealed}, {client.ErrRetired, problem.Retired},
}

// callChain is the proxy's [server.ChainBackend].
func (b backend) callChain(ctx context.Context, call stream.ChainCall) (answer stream.ChainAnswer, _ *problem.Problem) {
	if call.Op == stream.ChainTrim { // whatever the proxy's own credential may do
		return answer, problem.Forbidden.Because("a trim deletes entries for good, so the proxy does not pass it on; ask a node as an administrator")
	}
	if call.Wait > 0 && !b.memory.mayWait() {
		return answer, errBusy
	}
	ctx, cancel := b.within(ctx, call.Wait)
	defer cancel()
	err := b.unnamed.pass(ctx, b.client)
	if err == nil {
		answer, err = pass(ctx, b.client.Chain(call.Chain), call)
	}
	if err == nil {
		for _, e := range answer.Entries {
			if !b.memory.grow(bodyCopies * len(e.Value)) {
				return answer, errBusy
			}
		}
		return answer, nil
	}
	return answer, keyedProblem(err, call.Op == stream.ChainAppend)
}

// keyedProblem is [problemOf] for the calls of chains and claims.
func keyedProblem(err error, writes bool) *problem.Problem {
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); !unknown {
		for _, p := range chainProblems {
			if errors.Is(err, p.err) {
				return p.kind.Because("%v", err)
			}
		}
	} else if errors.Is(err, client.ErrInvalid) { // a 400 would say that nothing has changed
		return problem.Unavailable.Because("the request may still be carried out: ask again with the same key")
	}
	return problemOf(err, node.Request{Propose: writes})
}

// within returns the context of a call that may wait. A wait ends when the proxy stops.
func (b backend) within(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithDeadline(ctx, b.deadline.Add(b.upload.Took()+wait))
	if wait == 0 {
		return ctx, cancel
	}
	stop := context.AfterFunc(b.stopping, cancel)
	return ctx, func() { stop(); cancel() }
}

func pass(ctx context.Context, chain client.Chain, call stream.ChainCall) (answer stream.ChainAnswer, err error) {
	switch call.Op {
	case stream.ChainHead:
		answer.Entries = make([]client.Entry, 1)
		answer.Entries[0], err = chain.Head(ctx)
	case stream.ChainRead:
		answer.Entries, err = chain.Read(ctx, *call.Number, call.Limit, call.Wait)
	case stream.ChainAppend:
		if call.Number == nil {
			answer.Number, err = chain.Append(ctx, []byte(call.Value), client.WithKey(call.Key))
		} else {
			answer.Number, err = chain.AppendAfter(ctx, *call.Number, []byte(call.Value), client.WithKey(call.Key))
		}
	case stream.ChainTrim:
		panic("callChain refuses a trim")
	}
	return answer, err
}
