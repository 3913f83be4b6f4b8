package main

import (
	"context"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// useClaims is as [world.useChain], for claims that overlap, in one seed of eight. Some callers give up half way.
func (w *world) useClaims(ctx context.Context) (judge func()) {
	r := hook.Random("claims")
	if r.IntN(6) > 0 || w.result.Faults["watch"] > 0 {
		return func() {}
	}
	w.result.Faults["claims"]++
	record, step := chaos.NewClaimRecord(), w.setup.Latency+w.setup.Sync
	w.callInBursts(ctx, r, 15, func() {
		w.through(pick(r, 8*step, 20*step, 3*time.Second, 3*time.Second), []*machine{pick(r, w.members()...)}, func(ctx context.Context, c *client.Client) {
			record.Call(ctx, c, r)
		})
	})
	return func() {
		judged := make(chan history.Findings)
		w.clients.spawn(func() {
			w.through(10*time.Minute, w.members(), func(ctx context.Context, c *client.Client) { judged <- record.Judge(ctx, c) })
		})
		w.findings.Add(<-judged)
	}
}
