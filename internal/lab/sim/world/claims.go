package main

import (
	"cmp"
	"context"
	"errors"
	"path"
	"strings"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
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
		feed = w.watchClaims(ctx)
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

// watchClaims follows the feed of the claims' names, in connections of some seconds, until ctx ends. Its result then makes that complete.
func (w *world) watchClaims(ctx context.Context) (shown func() (slots []string, whole bool)) {
	var slots []string
	query, ended := client.WatchQuery{Prefix: "claimed/"}, make(chan struct{})
	watch := func(patience time.Duration, untilComplete bool) (complete bool) {
		w.through(patience, w.members(), func(ctx context.Context, c *client.Client) {
			for e, err := range c.Watch(ctx, query) {
				if !w.judge(history.WellFormed, err == nil || ctx.Err() != nil, "", "the feed of the claims fails: %v", err) {
					<-ctx.Done()
				}
				slots, query.Cursor = append(slots, e.Slot), cmp.Or(e.Cursor, query.Cursor)
				if complete = !e.Complete.IsZero(); complete && untilComplete {
					return
				}
			}
		})
		return complete
	}
	w.clients.spawn(func() {
		for ctx.Err() == nil {
			watch(5*time.Second, false)
		}
		close(ended)
	})
	return func() (_ []string, whole bool) {
		<-ended
		check(w.asOperator(func() error { whole = watch(local.RecoveryTime, true); return nil }))
		return slots, whole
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
