package conformance

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// The first argument of the operation "election" is the election's name, and the others are one of these:
//
//	leader                       gives "leaders", with term, held and holder
//	observe COUNT                likewise, for so many changes
//	campaign HOLDER LEASE IN MS  says "running" with the term, resigns on an "end", and gives "over" with whether it is still held
func (d *driver) election(args ...string) *call { return d.begin("election", patience, args...) }

func (g *goCall) election(ctx context.Context, args []string) []result {
	e, words := g.client.Election(args[0]), []string{"leaders"}
	add := func(l client.Leader) { words = append(words, fmt.Sprint(l.Term), fmt.Sprint(l.Held), l.Holder) }
	switch args[1] {
	case "leader":
		l, err := e.Leader(ctx)
		add(l)
		return describe(err, words...)
	case "observe":
		for l, err := range e.Observe(ctx) {
			if add(l); err != nil || strconv.Itoa(len(words)/3) == args[2] {
				return describe(err, words...)
			}
		}
	}
	lease, _ := time.ParseDuration(args[3] + "ms")
	term, err := e.Campaign(ctx, args[2], lease)
	if err != nil {
		return describe(err)
	}
	g.say(result{"running", fmt.Sprint(term.Number)})
	select {
	case <-g.ending:
		err = term.Resign(context.Background())
	case <-term.Context().Done():
	}
	return describe(err, "over", fmt.Sprint(term.Held()))
}

const longTerm = "600000" // a lease that no test outlasts

func TestTermsAreWonObservedAndResigned(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clientsAndProxy, func(t *testing.T, name string) {
		d, shard, holder := c.driver(t, name), name+"//../a b?%2F#é", "eu west&+é"
		d.election(shard, "leader").result().is(t, "leaders", "0", "false", "")
		first := d.election(shard, "campaign", holder, longTerm)
		first.result().is(t, "running", "1")
		d.election(shard, "observe", "1").result().is(t, "leaders", "1", "true", holder)
		d.begin("election", brief, shard, "campaign", "impatient", longTerm).result().is(t, "Unavailable")
		second := d.election(shard, "campaign", "us", longTerm)
		first.send("end", 0)
		first.result().is(t, "over", "false")
		second.result().is(t, "running", "2")
		second.send("end", 0)
		second.result().is(t, "over", "false")
		eventually(t, "it has resigned", func() bool {
			return slices.Equal(d.election(shard, "leader").result(), result{"leaders", "2", "false", "us"})
		})

		d.election(shard, "campaign", "", longTerm).result().is(t, "Invalid")
		d.election(shard, "campaign", "us", "10").result().is(t, "Invalid")
		c.driver(t, name, c.credential(confined)).election(shard, "campaign", "us", longTerm).result().is(t, "Denied")
		third := d.election(shard, "campaign", "us", longTerm)
		third.result().is(t, "running", "3")
		d.begin("close", 0).result().is(t, "closed")
		third.result().is(t, "over", "false")
	})
}

func TestAHolderKeepsItsTermUntilItIsCutOffAndIsToldBeforeARivalWins(t *testing.T) {
	c := startCluster(t, local.Config{})
	const lease = 5 * time.Second
	forEach(t, clients, func(t *testing.T, name string) {
		network := c.startRelays(t)
		d := c.driver(t, name, network.environment...)
		d.election(name, "leader").result().is(t, "leaders")
		holder := d.election(name, "campaign", "first", fmt.Sprint(lease.Milliseconds()))
		holder.result().is(t, "running", "1")
		ctx, cancel := context.WithTimeout(t.Context(), lease*3/2)
		defer cancel()
		if _, err := c.direct.Election(name).Campaign(ctx, "rival", lease); err == nil || len(holder.results) > 0 {
			t.Fatal("a live holder has lost its term")
		}
		observer := c.driver(t, name).election(name, "observe", "2")
		network.dropRequests()
		term, err := c.direct.Election(name).Campaign(t.Context(), "rival", lease)
		if must(t, err); len(holder.results) == 0 || term.Number != 2 {
			t.Errorf("term %d has begun, and the first holder has been told %d times", term.Number, len(holder.results))
		}
		holder.result().is(t, "over", "false")
		eventually(t, "the observer has seen a change", func() bool { // it may have begun only after the takeover
			must(t, term.Resign(t.Context()))
			term, err = c.direct.Election(name).Campaign(t.Context(), "rival", lease)
			must(t, err)
			return len(observer.results) > 0
		})
		if seen := observer.result().is(t, "leaders"); slices.Equal(seen[1:4], seen[4:]) {
			t.Errorf("an observer is told of no change: %q", seen)
		}
	})
}

func TestAHolderThatWasPausedDoesNotRenewItsTerm(t *testing.T) {
	c := startCluster(t, local.Config{})
	forEach(t, clients, func(t *testing.T, name string) {
		d := c.driver(t, name)
		d.election(name, "leader").result().is(t, "leaders")
		holder := d.election(name, "campaign", "first", "3000")
		holder.result().is(t, "running")
		must(t, d.process.Process.Signal(syscall.SIGSTOP))
		time.Sleep(2500 * time.Millisecond) // after which the nodes might still take a renewal
		must(t, d.process.Process.Signal(syscall.SIGCONT))
		holder.result().is(t, "over", "false")
	})
}

func TestATermOutlastsAFrozenAndAKilledNode(t *testing.T) {
	c := startCluster(t, local.Config{})
	var holders []*call
	for _, name := range clientsAndProxy {
		d := c.driver(t, name)
		for i := range 10 {
			holders = append(holders, d.election(fmt.Sprint(name, i), "campaign", "first", "5000"))
			holders[len(holders)-1].result().is(t, "running")
		}
	}
	localtest.Apply(t, c.Cluster, "pause", 0)
	localtest.Apply(t, c.Cluster, "kill", 1)
	time.Sleep(6 * time.Second)
	for _, holder := range holders {
		if len(holder.results) > 0 {
			t.Errorf("%s has lost a term", holder.driver.name)
		}
	}
}

// The outage begins with a renewal. Ten terms use up a package's budget of retries.
func TestTermsOutlastAnOutageOfThreeFifthsOfTheirLease(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	const lease, terms = 20 * time.Second, 10
	forEach(t, packages, func(t *testing.T, name string) { // package client has this story for itself
		f := c.startFront(t)
		d := c.driver(t, name, f.environment...)
		var holders []*call
		for i := range terms {
			holders = append(holders, d.election(fmt.Sprint(name, i), "campaign", "first", fmt.Sprint(lease.Milliseconds())))
			holders[i].result().is(t, "running")
		}
		var refused atomic.Int64
		backAt := sync.OnceValue(func() time.Time { return time.Now().Add(lease/5*3 + 200*time.Millisecond) })
		f.meddle(func(node int, w http.ResponseWriter, r *http.Request) bool {
			return r.Method == http.MethodPut && time.Now().Before(backAt()) && refused.Add(1) > 0 && refuse(503, "unavailable")(node, w, r)
		})
		eventually(t, "the outage has begun", func() bool { return refused.Load() > 0 })
		time.Sleep(time.Until(backAt()) + lease/5)
		if slices.ContainsFunc(holders, func(holder *call) bool { return len(holder.results) > 0 }) {
			t.Error("a term has ended")
		}
		if refused.Load() < 20*terms {
			t.Errorf("only %d renewals were tried, so the end of an outage is noticed late", refused.Load())
		}
	})
}

// BenchmarkElectionCall times each call through each client, one at a time. A handover lasts from a resignation until a waiting rival has won.
func BenchmarkElectionCall(b *testing.B) {
	c := startCluster(b, local.Config{})
	for _, name := range clientsAndProxy {
		b.Run(name, func(b *testing.B) {
			d, took := c.driver(b, name), map[string][]time.Duration{}
			for i := -300; i < b.N; i++ { // a new JVM is slow
				timed := func(what string, begin func() *call, want string) *call {
					began := time.Now()
					call := begin()
					if call.result().is(b, want); i >= 0 {
						took[what] = append(took[what], time.Since(began))
					}
					return call
				}
				shard := fmt.Sprint(name, b.N, "/", i)
				campaign := func() *call { return d.election(shard, "campaign", "v", longTerm) }
				first := timed("campaign", campaign, "running")
				second := campaign()
				timed("leader", func() *call { return d.election(shard, "leader") }, "leaders")
				timed("handover", func() *call { first.send("end", 0); return second }, "running").send("end", 0)
				second.result()
			}
			b.ReportMetric(0, "ns/op")
			for what, times := range took {
				slices.Sort(times)
				b.ReportMetric(times[b.N/2].Seconds()*1000, what+"-ms")
			}
		})
	}
}
