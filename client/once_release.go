package client

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A call that leaves without the answer to its claim has run nothing, and only it can know that. So the client releases
// the claim in the background. It never releases a takeover: the run before that may have taken effect, and a release would
// let a caller who has asked for no takeover run the action again.

const (
	releaseTimeout = 30 * time.Second
	maxReleases    = 10_000 // at once
	// closeGrace is how long Close waits for open claims.
	closeGrace = 5 * time.Second

	unusedClaim = "its caller left before the action began"
)

// openClaims are a client's claims, other than takeovers, from when they are proposed until they are answered or released.
type openClaims struct {
	mu        sync.Mutex
	closing   bool
	open      sync.WaitGroup
	releasing atomic.Int32
}

// begin reports whether a claim may be proposed. If so, end or release must follow.
func (c *openClaims) begin() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closing {
		c.open.Add(1)
	}
	return !c.closing
}

func (c *openClaims) end() { c.open.Done() }

func (c *openClaims) release(steps func()) {
	go func() {
		defer c.end()
		defer c.releasing.Add(-1)
		if c.releasing.Add(1) <= maxReleases {
			steps()
		}
	}()
}

func (c *openClaims) isClosing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closing
}

// close lets no more claims begin, and gives the open ones some time.
func (c *openClaims) close() {
	c.mu.Lock()
	c.closing = true
	c.mu.Unlock()
	settled := make(chan struct{})
	go func() {
		c.open.Wait()
		close(settled)
	}()
	select {
	case <-settled:
	case <-time.After(closeGrace):
	}
}

// claimFree proposes a claim that supersedes no run. If the action may not begin though the claim may win, it is released.
func (o *once) claimFree(ctx context.Context, claim record, key ProposeOption) (Decision, error) {
	claims, n := &o.client.claims, o.next
	if !claims.begin() {
		return Decision{}, because(ErrUnavailable, ErrClosed)
	}
	decision, err := o.client.Propose(ctx, o.slot(n), claim.encode(), key)
	if _, unknown := err.(*UnknownOutcomeError); !unknown {
		if !decision.Won || !claims.isClosing() {
			claims.end()
			return decision, err
		}
		err = because(ErrUnavailable, ErrClosed) // a closed client could record no result
	}
	claims.release(func() { o.release(context.WithoutCancel(ctx), n, claim, key) })
	return Decision{}, err
}

// release first offers the release for the claim's own slot n, so that a claim which is still on its way can never win.
func (o *once) release(ctx context.Context, n int, claim record, key ProposeOption) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	release := record{kind: releaseRecord, digest: claim.digest, fence: claim.fence, body: []byte(unusedClaim)}.encode()
	if decision, err := o.client.Propose(ctx, o.slot(n), release); err != nil || !bytes.Equal(decision.Value, claim.encode()) {
		return
	}
	// Another call of this process may have sent the same bytes, and be running its action. Only the key tells.
	if decision, err := o.client.Propose(ctx, o.slot(n), claim.encode(), key); err == nil && decision.Won {
		_, _ = o.client.Propose(ctx, o.slot(n+1), release) // nobody is left to tell
	}
}
