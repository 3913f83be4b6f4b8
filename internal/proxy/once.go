package proxy

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The proxy passes tokens and beats on as they are, and has no heartbeat of its own. So a caller that dies goes silent,
// and one that outlives its proxy can go on through another.

// relayedProblems are the refusals that are passed on in the node's words.
var relayedProblems = []problem.Kind{problem.Undecided, problem.Sealed, problem.Retired, problem.Mismatch, problem.NotOnce, problem.NoSuchRun, problem.Deposed}

// relay takes a call that may wait to the nodes.
func relay[Call, Answer any](ctx context.Context, b backend, wait time.Duration, send func(context.Context, Call) (Answer, error), call Call) (answer Answer, _ *problem.Problem) {
	if wait > 0 && !b.memory.mayWait() {
		return answer, errBusy
	}
	ctx, cancel := b.within(ctx, wait)
	defer cancel()
	err := b.unnamed.pass(ctx, b.client)
	if err == nil {
		answer, err = send(ctx, call)
	}
	if refusal, refused := errors.AsType[*stream.ListError](err); refused {
		for _, kind := range relayedProblems {
			if strings.HasSuffix(refusal.Type, ":"+kind.Name) {
				return answer, kind.Because("%v", refusal)
			}
		}
	}
	if err != nil {
		return answer, problemOf(err, node.Request{})
	}
	return answer, nil
}

// callOnce is the proxy's [server.OnceBackend].
func (b backend) callOnce(ctx context.Context, call stream.OnceCall) (stream.OnceAnswer, *problem.Problem) {
	answer, p := relay(ctx, b, call.Wait, b.client.RelayOnce, call)
	if p == nil && !b.memory.grow(bodyCopies*(len(answer.Value)+len(answer.Message))) {
		p = errBusy
	}
	return answer, p
}

// callLeader is the proxy's [server.LeaderBackend].
func (b backend) callLeader(ctx context.Context, call stream.LeaderCall) (stream.LeaderAnswer, *problem.Problem) {
	return relay(ctx, b, call.Wait, b.client.RelayLeader, call)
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
