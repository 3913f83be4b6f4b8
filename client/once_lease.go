package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// An owner that has a lease renews it by proposing its claim again for the log's next slot, where a takeover would go.
// So a renewal and a takeover cannot both win. Clocks only choose when a takeover is proposed.

const (
	minLease = 100 * time.Millisecond
	maxLease = 7 * 24 * time.Hour
	// renewalsPerLease leaves an owner two thirds of its lease to get a renewal decided.
	renewalsPerLease = 3
)

// OnceOption configures one call of [Client.Once] or [Client.TakeOver].
type OnceOption func(*once) error

// TakeOverAfter lets a call take over from an owner that has been silent for so long, from 100 ms to 7 days. While
// its own action runs, the call renews its claim three times in that time. If the owner was given a longer time, that counts.
//
// It lets a name go on without an operator when its owner has died; there is no gain to measure. It is off by default
// because a silent owner may only be paused or cut off, and the action then runs twice. Use it only if the action
// heeds its fencing number (journal/doing-something-once.md).
func TakeOverAfter(silence time.Duration) OnceOption {
	return func(o *once) error {
		if o.lease = silence; silence < minLease || silence > maxLease {
			return fmt.Errorf("cannot take over after %v; use 100 ms to 7 days", silence)
		}
		return nil
	}
}

// untilOverdue returns a context that ends once this call may take over from the last claim, if it ever may.
func (o *once) untilOverdue(ctx context.Context) (context.Context, context.CancelFunc) {
	if o.lease == 0 || o.sealing {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, o.silentSince.Add(max(o.lease, o.last.times().lease)))
}

// keepClaim renews the call's claim, if it has a lease, until stop is first called.
func (o *once) keepClaim(ctx context.Context) (stop func()) {
	if o.lease == 0 {
		return func() {}
	}
	running, cancel := context.WithCancel(context.WithoutCancel(ctx)) // an action may outlast its context
	var renewing sync.WaitGroup
	renewing.Go(func() { o.renew(running) })
	return func() {
		cancel()
		renewing.Wait()
	}
}

// renew keeps the call's claim until ctx ends, or the claim cannot be kept. It moves o.next past the run's own
// renewals and no further, so the run's end is never offered to a slot of its successor.
func (o *once) renew(ctx context.Context) {
	for sent := o.claimedAt; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(o.lease/renewalsPerLease - time.Since(sent)):
		}
		sent = time.Now()
		renewal := o.last
		renewal.body = claimBody(o.claimedAt, sent, o.lease)
		switch decision, err := o.client.Propose(ctx, o.slot(o.next), renewal.encode()); {
		case err == nil && o.isRenewal(decision.Value):
			o.next++
			renewedAt := sent
			o.renewedAt.Store(&renewedAt)
		case err == nil, isGone(err):
			return
		}
	}
}

// isRenewal reports whether a value repeats the claim that this call has won.
func (o *once) isRenewal(value []byte) bool { return bytes.HasPrefix(value, o.last.line()) }

func isGone(err error) bool { return errors.Is(err, ErrSealed) || errors.Is(err, ErrRetired) }
