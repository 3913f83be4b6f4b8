package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A batch is many calls, of which batchWidth are under way at once. They share no deadline but the context's. A call
// that is only waiting for room goes on for as long as others are answered, so a batch of any size completes, at
// whatever pace the cluster and its rate limit set.

const (
	// batchWidth fills the windows of some sixteen nodes.
	batchWidth = 16 * baseWindow
	// batchStep is how many calls begin under the lock at a time.
	batchStep = 64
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
	return c.lanes[plainLane].runBatch(ctx, len(proposals), func(i int) stream.Call {
		p := proposals[i]
		if p.Key == "" {
			p.Key = rand.Text()
		}
		return stream.Call{Kind: stream.Propose, Slot: p.Slot, Key: p.Key, Value: string(p.Value)}
	})
}

// ReadMany reads any number of slots, at the pace of [Client.ProposeMany]. An undecided slot's Err is [ErrUndecided].
func (c *Client) ReadMany(ctx context.Context, slots []string) []Answer {
	return c.lanes[plainLane].runBatch(ctx, len(slots), func(i int) stream.Call { return stream.Call{Kind: stream.Read, Slot: slots[i]} })
}

// batch is the calls of one batch. The goroutine that made it begins them all, and takes their answers.
type batch struct {
	client *lane
	wake   signal

	// The client's lock guards the rest.
	calls      []*call // by their index; nil unless under way
	underWay   int
	ended      []*call   // whose answers have not been taken
	wakeAt     int       // the goroutine is woken when fewer calls than this are under way
	answeredAt time.Time // when one of its calls, or one ahead of them, was last answered
}

func (c *lane) runBatch(ctx context.Context, size int, requestAt func(i int) stream.Call) []Answer {
	b, answers := &batch{client: c, wake: make(signal, 1), calls: make([]*call, size), answeredAt: time.Now()}, make([]Answer, size)
	deadline, _ := ctx.Deadline()
	trace := traceOf(ctx)
	for first := 0; first < size; first += batchStep {
		calls := make([]call, min(batchStep, size-first))
		for i := range calls {
			calls[i] = call{client: c, request: requestAt(first + i), deadline: deadline, batch: b, index: first + i}
			calls[i].request.Trace = trace
			if err := check(calls[i].request); err != nil {
				calls[i].err = because(ErrInvalid, err)
			}
		}
		for len(calls) > 0 {
			b.await(ctx, batchWidth, answers)
			calls = calls[b.begin(calls, ctx.Err()):]
		}
	}
	b.await(ctx, 1, answers)
	return answers
}

// begin begins as many of the calls as there is room for, and returns their number. over is the error of the batch's context.
func (b *batch) begin(calls []call, over error) int {
	b.client.mu.Lock()
	defer b.client.unlock()
	count, stopped := min(len(calls), batchWidth-b.underWay), time.Since(b.answeredAt) >= batchPatience
	for i := range count {
		call := &calls[i]
		b.calls[call.index] = call
		switch b.underWay++; {
		case call.err != nil:
			call.end(stream.Reply{}, call.err)
		case over != nil:
			call.giveUp(over)
		case stopped:
			call.end(stream.Reply{}, errBatchStopped)
		default:
			b.client.startTimeout(call)
			call.begin()
		}
	}
	return count
}

// await waits until fewer than so many calls are under way, and fills in the answers of those that have ended. It gives
// all the calls up if ctx ends meanwhile.
func (b *batch) await(ctx context.Context, fewerThan int, answers []Answer) {
	c := b.client
	c.mu.Lock()
	if b.underWay >= fewerThan {
		b.wakeAt = fewerThan
		c.unlock()
		select {
		case <-b.wake:
		case <-ctx.Done():
			b.giveUp(ctx.Err())
			<-b.wake
		}
		c.mu.Lock()
	}
	ended := b.ended
	b.ended = nil
	c.unlock()
	for _, call := range ended {
		switch {
		case call.err != nil:
			answers[call.index].Err = call.err
		case call.reply.Outcome == stream.Undecided:
			answers[call.index].Err = ErrUndecided
		default:
			answers[call.index].Decision = Decision{Value: []byte(call.reply.Value), Won: call.reply.Outcome == stream.Won}
		}
	}
}

func (b *batch) giveUp(reason error) {
	b.client.mu.Lock()
	defer b.client.unlock()
	for _, call := range b.calls {
		if call != nil {
			call.giveUp(reason)
		}
	}
}

func (b *batch) noteEnd(call *call) {
	b.calls[call.index], b.ended = nil, append(b.ended, call)
	if b.underWay--; b.underWay < b.wakeAt {
		b.wakeAt, b.client.toWake = 0, append(b.client.toWake, b.wake)
	}
}

// isStuck reports whether a call that has had its DefaultTimeout is to end. It is not if it is only waiting for room
// while other calls are answered. Those may be of another batch: the client's older calls go first.
func (b *batch) isStuck(call *call) bool {
	shed := errors.Is(call.cause, ErrOverloaded)
	outOfReach := errors.Is(call.cause, errRefused) || call.backedOff && !shed
	inLine := shed || slices.ContainsFunc(call.attempts, func(a *attempt) bool { return !a.withdrawn() && a.link.connected() })
	if inLine && !outOfReach && b.client.answeredAt.After(b.answeredAt) {
		b.answeredAt = b.client.answeredAt
	}
	return outOfReach || time.Since(b.answeredAt) >= DefaultTimeout/2
}
