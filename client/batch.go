package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A batch is many calls, of which batchWidth are under way at once. They share no deadline but the context's. A call
// that is only waiting for room goes on for as long as others are answered, so a batch of any size completes, at
// whatever pace the cluster and its rate limit set.

const (
	// batchWidth fills the windows of some sixteen nodes.
	batchWidth = 16 * baseWindow
	// After batchPatience with no answer at all, a batch begins no more calls. It is more than DefaultTimeout, since the
	// calls that are under way may all be for one group that has stopped.
	batchPatience = DefaultTimeout * 3 / 2
)

var errBatchStopped = because(ErrUnavailable, errors.New("the call was not sent, since no call of its batch has been answered for too long"))

// Proposal is one call of [Client.ProposeMany]. Key is as for [WithKey], and may be empty.
type Proposal struct {
	Slot  string
	Value []byte
	Key   string
}

// Answer is what one call of a batch would have returned alone. Won is false for a read.
type Answer struct {
	Decision
	Err error
}

// ProposeMany makes any number of proposals, and returns their answers in the same order. It is no transaction, and
// proposals for one slot compete in no particular order.
//
// It goes as fast as the cluster and any rate limit allow, for as long as the context lasts. A call fails by itself
// after [DefaultTimeout], unless it is only waiting for room while others are being answered.
func (c *Client) ProposeMany(ctx context.Context, proposals []Proposal) []Answer {
	return c.runBatch(ctx, len(proposals), func(i int) stream.Call {
		p := proposals[i]
		if p.Key == "" {
			p.Key = rand.Text()
		}
		return stream.Call{Kind: stream.Propose, Slot: p.Slot, Key: p.Key, Value: string(p.Value)}
	})
}

// ReadMany reads any number of slots, at the pace of [Client.ProposeMany]. An undecided slot's Err is [ErrUndecided].
func (c *Client) ReadMany(ctx context.Context, slots []string) []Answer {
	return c.runBatch(ctx, len(slots), func(i int) stream.Call { return stream.Call{Kind: stream.Read, Slot: slots[i]} })
}

// batch is what the calls of one batch know of each other.
type batch struct {
	client     *Client
	began      time.Time
	answeredAt atomic.Int64 // when one of its calls, or one ahead of them, was last answered, as a time.Duration since began
}

func (c *Client) runBatch(ctx context.Context, size int, requestAt func(i int) stream.Call) []Answer {
	b, answers := &batch{client: c, began: time.Now()}, make([]Answer, size)
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(size, batchWidth) {
		workers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < size; i = int(taken.Add(1)) - 1 {
				answers[i] = b.do(ctx, requestAt(i))
			}
		})
	}
	workers.Wait()
	return answers
}

// silence returns how long no call has been answered.
func (b *batch) silence() time.Duration {
	return time.Since(b.began) - time.Duration(b.answeredAt.Load())
}

func (b *batch) do(ctx context.Context, request stream.Call) Answer {
	switch err := check(request); {
	case err != nil:
		return Answer{Err: because(ErrInvalid, err)}
	case ctx.Err() != nil:
		return Answer{Err: because(ErrUnavailable, ctx.Err())}
	case b.silence() >= batchPatience:
		return Answer{Err: errBatchStopped}
	}
	call := b.client.begin(ctx, request)
	for !call.await(ctx, time.After(DefaultTimeout)) {
		b.giveUpIfStuck(call)
	}
	if call.err != nil {
		return Answer{Err: call.err}
	}
	if b.answeredAt.Store(int64(time.Since(b.began))); call.reply.Outcome == stream.Undecided {
		return Answer{Err: ErrUndecided}
	}
	return Answer{Decision: Decision{Value: []byte(call.reply.Value), Won: call.reply.Outcome == stream.Won}}
}

// giveUpIfStuck ends a call that has had its DefaultTimeout, unless it is only waiting for room while other calls are
// answered. Those may be of another batch: the client's older calls go first.
func (b *batch) giveUpIfStuck(call *call) {
	c := b.client
	c.mu.Lock()
	defer c.mu.Unlock()
	shed := errors.Is(call.cause, ErrOverloaded)
	outOfReach := errors.Is(call.cause, errRefused) || call.backedOff && !shed
	inLine := shed || slices.ContainsFunc(call.attempts, func(a *attempt) bool { return !a.withdrawn() && a.link.connected() })
	if inLine && !outOfReach {
		b.answeredAt.Store(int64(max(c.answeredAt.Sub(b.began), 0)))
	}
	if outOfReach || b.silence() >= DefaultTimeout/2 {
		call.giveUp(context.DeadlineExceeded)
	}
}
