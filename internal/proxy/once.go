package proxy

import (
	"context"
	"errors"
	"strings"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The proxy passes tokens and beats on as they are, and has no heartbeat of its own. So a caller that dies goes silent,
// and one that outlives its proxy can go on through another.

// onceProblems are the refusals that are passed on in the node's words.
var onceProblems = []problem.Kind{problem.Undecided, problem.Sealed, problem.Retired, problem.Mismatch, problem.NotOnce, problem.NoSuchRun}

// callOnce is the proxy's [server.OnceBackend].
func (b backend) callOnce(ctx context.Context, call stream.OnceCall) (answer stream.OnceAnswer, _ *problem.Problem) {
	if call.Wait > 0 && !b.memory.mayWait() {
		return answer, errBusy
	}
	ctx, cancel := b.within(ctx, call.Wait)
	defer cancel()
	err := b.unnamed.pass(ctx, b.client)
	if err == nil {
		answer, err = b.client.RelayOnce(ctx, call)
	}
	if refusal, refused := errors.AsType[*stream.ListError](err); refused {
		for _, kind := range onceProblems {
			if strings.HasSuffix(refusal.Type, ":"+kind.Name) {
				return answer, kind.Because("%v", refusal)
			}
		}
	}
	if err != nil {
		return answer, problemOf(err, node.Request{})
	} else if !b.memory.grow(bodyCopies * (len(answer.Value) + len(answer.Message))) {
		return answer, errBusy
	}
	return answer, nil
}

// takeBeat is the proxy's [server.BeatBackend].
func (b backend) takeBeat(ctx context.Context, id string, held stream.Numbers) *problem.Problem {
	ctx, cancel := b.within(ctx, 0)
	defer cancel()
	if err := b.client.RelayBeat(ctx, id, held); err != nil {
		return problemOf(err, node.Request{})
	}
	return nil
}
