package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// DefaultTimeout limits a Propose or Read whose context has no deadline.
const DefaultTimeout = 10 * time.Second

const (
	// longPoll is how long Wait lets one node hold its request before it asks again.
	longPoll = 5 * time.Second
	// While its requests are not held, Wait pauses between them for a time that grows.
	firstWaitPause   = 50 * time.Millisecond
	longestWaitPause = 2 * time.Second

	// Until Ping has an answer, it tries another slot after each pingProbeGap.
	pingProbeGap  = 50 * time.Millisecond
	maxPingProbes = 64
	// After so many, every other probe takes a lane of its own, since the client's own calls may be what holds them up.
	plainPingProbes = 4
)

// Decision is a slot's decision, as one of its proposers sees it.
type Decision struct {
	Value []byte
	// Won is true for exactly one proposal, even among several of the same value.
	Won bool
}

// ProposeOption configures one proposal.
type ProposeOption func(*stream.Call)

// WithKey names the proposal, in up to 128 bytes. The winner's key and value win
// again whenever they are proposed, so a worker that keeps its key across a
// crash can learn that it had won. A key must name one attempt, and not a worker:
// processes that share a key and a value are all told that they won. Without one, or
// with an empty one, each call of Propose draws its own at random.
func WithKey(key string) ProposeOption {
	return func(r *stream.Call) { r.Key = key }
}

// Propose offers a value of up to 64 KiB for a slot, and returns the slot's one
// decision. A slot's name is 1 to 512 bytes of UTF-8 without control characters.
//
// It fails with [ErrSealed], [ErrRetired], [ErrInvalid], [ErrDenied], [ErrConflict], [ErrUnavailable] or an [UnknownOutcomeError].
func (c *Client) Propose(ctx context.Context, slot string, value []byte, opts ...ProposeOption) (Decision, error) {
	call := c.lanes[plainLane].newCall(stream.Call{Kind: stream.Propose, Slot: slot, Value: string(value)})
	defer call.release()
	r := &call.request
	for _, opt := range opts {
		opt(r)
	}
	if r.Key == "" {
		r.Key = rand.Text()
	}
	if err := check(*r); err != nil {
		return Decision{}, because(ErrInvalid, err)
	}
	if call.run(ctx, true); call.err != nil {
		return Decision{}, call.err
	}
	return Decision{Value: []byte(call.reply.Value), Won: call.reply.Outcome == stream.Won}, nil
}

// Read returns a slot's decided value.
//
// It fails with [ErrUndecided], [ErrSealed], [ErrRetired], [ErrInvalid], [ErrDenied], [ErrConflict] or [ErrUnavailable].
func (c *Client) Read(ctx context.Context, slot string) ([]byte, error) {
	return c.read(ctx, slot, 0, true)
}

// Wait returns a slot's decided value as soon as it has one, and waits through
// outages for as long as the context lasts. [ErrSealed] and [ErrRetired] end the wait too.
//
// When the context ends first, Wait fails with [ErrUndecided] if it saw the slot
// undecided, and else with [ErrUnavailable]. Both wrap the context's error.
func (c *Client) Wait(ctx context.Context, slot string) ([]byte, error) {
	value, err := c.read(ctx, slot, 0, false)
	for pause := time.Duration(0); errors.Is(err, ErrUndecided); {
		if pause > 0 {
			select {
			case <-time.After(pause/2 + mathrand.N(pause/2)):
			case <-ctx.Done():
			case <-c.open.Done():
			}
		}
		asked := time.Now()
		value, err = c.read(ctx, slot, longPoll, false)
		if err != nil && ctx.Err() != nil {
			return nil, because(ErrUndecided, ctx.Err())
		}
		// An "undecided" comes early when no node would hold the request, as when all have too many waits.
		if pause = min(max(4*pause, firstWaitPause), longestWaitPause); time.Since(asked) >= longPoll/2 {
			pause = 0
		}
	}
	return value, err
}

// Ping checks that a node accepts the client's credential and reaches a majority of some group.
//
// It fails with [ErrDenied] or [ErrUnavailable].
func (c *Client) Ping(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, maxPingProbes)
	for i := range maxPingProbes { // each keeps to the group of its slot, which may have stopped
		lane := &c.lanes[plainLane]
		if i >= plainPingProbes && i%2 == 0 {
			lane = &c.lanes[probeLane]
		}
		go func() {
			_, err := lane.ask(ctx, stream.Call{Kind: stream.Probe, Slot: stream.ProbePrefix + rand.Text()}, true)
			ended <- err
		}()
		select {
		case err := <-ended:
			return err
		case <-ctx.Done():
			return <-ended
		case <-time.After(pingProbeGap):
		}
	}
	return <-ended
}

func (c *Client) read(ctx context.Context, slot string, wait time.Duration, limited bool) ([]byte, error) {
	r := stream.Call{Kind: stream.Read, Slot: slot, Wait: wait}
	if err := check(r); err != nil {
		return nil, because(ErrInvalid, err)
	}
	reply, err := c.lanes[plainLane].ask(ctx, r, limited)
	switch {
	case err != nil:
		return nil, err
	case reply.Outcome == stream.Undecided:
		return nil, ErrUndecided
	}
	return []byte(reply.Value), nil
}

func check(r stream.Call) error {
	switch {
	case len(r.Value) > topology.MaxValue:
		return fmt.Errorf("the value has %d bytes; use at most %d, or propose a reference to it", len(r.Value), topology.MaxValue)
	case len(r.Key) > topology.MaxKey:
		return fmt.Errorf("the key has %d bytes; use at most %d", len(r.Key), topology.MaxKey)
	}
	return topology.CheckName(r.Slot)
}
