package proxy

import (
	"context"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// callClaim is the proxy's [server.ClaimBackend].
func (b backend) callClaim(ctx context.Context, call stream.ClaimCall) (answer stream.ClaimAnswer, _ *problem.Problem) {
	ctx, cancel := b.within(ctx, 0)
	defer cancel()
	err := b.unnamed.pass(ctx, b.client)
	if err == nil && call.Owner == "" {
		answer.Name = call.Names[0]
		answer.Owner, err = b.client.Holder(ctx, answer.Name)
	} else if err == nil {
		answer, err = b.client.Claim(ctx, call.Owner, call.Names, client.WithKey(call.Key))
	}
	if err != nil {
		return answer, keyedProblem(err, call.Owner != "")
	}
	return answer, nil
}
