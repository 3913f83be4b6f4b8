package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/sleep"
)

const chainName, electionName = "numbers", "leader"

// useChain has some callers append to a chain, read it and trim it until ctx ends, and others call once or compete to lead, each call through any one node.
// It does so in one seed of four, but not beside a consumer of the feed, whose record knows only plain slots. In half of those, names of once and the election
// are sealed or retired meanwhile. The result is for when every caller has ended.
func (w *world) useChain(ctx context.Context) (judge func()) {
	r := hook.Random("chain")
	if r.IntN(3) > 0 || w.result.Faults["watch"] > 0 {
		return func() {}
	}
	w.result.Faults["chain"]++
	record, runs := chaos.NewChainRecord(), chaos.NewOnceRecord(10*(w.setup.Latency+w.setup.Sync))
	terms := chaos.NewLeaderRecord()
	closes := r.IntN(2) == 0
	call := func() {
		if kind, prefix := r.IntN(50), runs.Latest(); closes && kind < 3 {
			w.closeBeside(r, prefix, func(retires bool) func() { return runs.Order(prefix, retires) })
		} else if closes && kind == 3 {
			w.closeBeside(r, electionName, func(retires bool) func() { return terms.Order("", retires) })
		}
		w.through(pick(r, 20*(w.setup.Latency+w.setup.Sync), 3*time.Second, 3*time.Second), []*machine{pick(r, w.members()...)}, func(ctx context.Context, c *client.Client) {
			if kind := r.IntN(60); kind == 0 {
				record.Trim(ctx, c.Chain(chainName))
			} else if kind < 30 {
				record.Call(ctx, c.Chain(chainName), r)
			} else if kind < 50 {
				runs.Call(ctx, c, r)
			} else {
				terms.Call(ctx, c.Election(electionName), pick(r, 0, time.Second, time.Second, 2*time.Second), kind%2 == 0)
			}
		})
	}
	w.callInBursts(ctx, r, 40, call)
	return func() {
		judged := make(chan history.Findings)
		w.clients.spawn(func() {
			w.through(time.Minute, w.members(), func(ctx context.Context, c *client.Client) { judged <- record.Judge(ctx, c.Chain(chainName)) })
			w.through(5*time.Minute, w.members(), func(ctx context.Context, c *client.Client) { judged <- runs.Judge(ctx, c) })
		})
		w.findings.Add(<-judged)
		w.findings.Add(<-judged)
		w.findings.Add(terms.Findings())
	}
}

// through gives do a new client of some machines.
func (w *world) through(patience time.Duration, machines []*machine, do func(context.Context, *client.Client)) {
	var addresses []string
	for _, m := range machines {
		addresses = append(addresses, m.address())
	}
	c, err := client.New(addresses, client.WithCluster(w.layout.Cluster.String()))
	check(err)
	defer c.Close()
	limited, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	do(limited, c)
}

// callInBursts makes some calls about once a second, so close together that they race.
func (w *world) callInBursts(ctx context.Context, r *rand.Rand, most int, call func()) {
	w.clients.spawn(func() {
		for bursts := 0; bursts < most && sleep.For(ctx, time.Duration(r.ExpFloat64()*float64(time.Second))); bursts++ {
			for range 1 + r.IntN(9) {
				w.call(call)
				time.Sleep(time.Duration(r.Int64N(int64(4 * (w.setup.Latency + w.setup.Sync)))))
			}
		}
	})
}
