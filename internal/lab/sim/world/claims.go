package main

import (
	"context"
	"errors"
	"path"
	"strings"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// useClaims is as [world.useChain], for claims that overlap, in one seed of eight. Some callers give up half way.
// In two thirds of those seeds, names are sealed or retired meanwhile.
func (w *world) useClaims(ctx context.Context) (judge func()) {
	r := hook.Random("claims")
	if r.IntN(6) > 0 || w.result.Faults["watch"] > 0 {
		return func() {}
	}
	w.result.Faults["claims"]++
	record, step := chaos.NewClaimRecord(), w.setup.Latency+w.setup.Sync
	w.claims = record
	closes := r.IntN(3) > 0
	var feed func() ([]string, bool)
	if r.IntN(2) == 0 {
		feed = w.watchClaims()
	}
	w.callInBursts(ctx, r, 15, func() {
		if names := record.Latest(); closes && names != nil && r.IntN(8) == 0 {
			prefix := pick(r, path.Dir(names[0])+"/", pick(r, names...), pick(r, names...))
			w.closeBeside(r, prefix, func(retires bool) func() { return record.Order(prefix, retires) })
			time.Sleep(time.Duration(r.Int64N(int64(12 * step)))) // by when the order is reaching the groups
		}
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
		if feed != nil {
			if slots, whole := feed(); w.judge(history.Recovers, whole || hook.Starved, "", "the feed of the claims is not complete") && whole {
				w.findings.Add(record.JudgeListing("the feed", "claimed/", slots))
			}
		}
		for m := range w.books.confirmed.All {
			if m.Stage == seal.Sealed && strings.HasPrefix(m.Span.Prefix, "claimed/") {
				w.checkHolders(m.Span.Prefix)
			}
		}
	}
}

// watchClaims follows the feed of the claims' names. Its result waits until that is complete, and returns the slots.
func (w *world) watchClaims() (shown func() (slots []string, whole bool)) {
	var slots []string
	var wanted time.Time
	whole := make(chan bool, 1)
	w.clients.spawn(func() {
		w.through(3*time.Hour, w.machines, func(ctx context.Context, c *client.Client) {
			for e := range c.Watch(ctx, client.WatchQuery{Prefix: "claimed/"}) {
				if slots = append(slots, e.Slot); !wanted.IsZero() && e.Complete.After(wanted) {
					whole <- true
					return
				}
			}
		})
	})
	return func() ([]string, bool) {
		wanted = time.Now()
		complete := w.await(100*time.Millisecond, func() bool { return len(whole) > 0 })
		return slots, complete
	}
}

// checkHolders requires that the listing of a sealed prefix shows just the holders that callers are told.
func (w *world) checkHolders(prefix string) {
	var slots []string
	err := w.asOperator(func() (failure error) {
		w.through(time.Minute, w.members(), func(ctx context.Context, c *client.Client) {
			for d, err := range c.List(ctx, client.ListQuery{Prefix: prefix}) {
				slots, failure = append(slots, d.Slot), err
			}
		})
		return failure
	})
	if errors.As(err, new(*client.PartlyRetiredError)) || errors.Is(err, client.ErrRetired) {
		err = nil
	}
	if w.judge(history.Recovers, err == nil || hook.Starved, "", "the listing of %s fails: %v", prefix, err) && err == nil {
		w.findings.Add(w.claims.JudgeListing("a listing", prefix, slots))
	}
}

// checkRestoredClaims is for a cluster that has just been opened.
func (w *world) checkRestoredClaims() {
	mayBeRetired := func(prefix string) (some bool) {
		for m := range w.books.ordered.Retired().All {
			some = some || strings.HasPrefix(m.Span.Prefix, prefix)
		}
		return some
	}
	if w.claims != nil && !hook.Starved {
		check(w.asOperator(func() error {
			w.through(10*time.Minute, w.members(), func(ctx context.Context, c *client.Client) { w.findings.Add(w.claims.JudgeCopy(ctx, c, mayBeRetired)) })
			return nil
		}))
	}
}
