package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// attemptTimeout is how long one node has to answer, on top of a read's
	// wait. It doubles with each pass over the nodes, for slow networks.
	attemptTimeout    = time.Second
	maxAttemptTimeout = 4 * time.Second

	firstPause = 20 * time.Millisecond
	maxPause   = 500 * time.Millisecond
)

// call is the course of one request over the nodes.
type call struct {
	request
	sent  bool  // some node may have received it
	cause error // why the last attempt failed
}

// ask passes over the nodes again and again, until one answers or ctx ends.
func (c *Client) ask(ctx context.Context, r request) (answer, error) {
	call := call{request: r}
	timeout, pause := attemptTimeout, firstPause
	for {
		a, err := c.pass(ctx, &call, timeout)
		if err == nil || errors.Is(err, ErrInvalid) {
			return a, err
		}
		// The pause is random so that callers who failed together do not return together.
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-ctx.Done():
			return answer{}, call.giveUp(ctx.Err())
		case <-c.open.Done():
			return answer{}, call.giveUp(ErrClosed)
		}
		timeout, pause = min(2*timeout, maxAttemptTimeout), min(2*pause, maxPause)
	}
}

// pass asks each of the slot's targets in turn. It stops at an overloaded one,
// because the other replicas do much the same work and would fare no better.
func (c *Client) pass(ctx context.Context, call *call, timeout time.Duration) (answer, error) {
	for _, target := range c.router.targets(call.slot) {
		if err := errors.Join(ctx.Err(), c.open.Err()); err != nil {
			return answer{}, err
		}
		attempt, cancel := context.WithTimeout(ctx, timeout+call.wait)
		a, sent, err := c.send(attempt, target, call.request)
		cancel()
		call.sent = call.sent || sent
		if err == nil || errors.Is(err, ErrInvalid) || ctx.Err() != nil {
			return a, err
		}
		call.cause = fmt.Errorf("%s: %w", target.address, err)
		if errors.Is(err, ErrOverloaded) {
			break
		}
		c.router.shun(target.address)
	}
	return answer{}, call.cause
}

// giveUp returns the error of a call that was ended, for the given reason,
// before it had an answer.
func (call *call) giveUp(reason error) error {
	if call.cause != nil {
		reason = fmt.Errorf("%w, after %w", reason, call.cause)
	}
	if call.propose && call.sent {
		return &UnknownOutcomeError{Slot: call.slot, Key: call.key, Err: reason}
	}
	return because(ErrUnavailable, reason)
}
