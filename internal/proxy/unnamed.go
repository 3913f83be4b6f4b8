package proxy

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/client"
)

var errUnnamed = errors.New("this cluster was recovered under a new id, and may lack decisions. " +
	"Until an operator runs 'verdict open', the proxy answers only callers that name it by the header Verdict-Cluster")

// unnamedGate keeps the callers that name no cluster from a recovered one, until that is opened. The nodes cannot, since
// the proxy's client always names it. An open cluster stays open, so they are asked only until one has said so.
type unnamedGate struct {
	open     atomic.Bool
	turn     chan struct{} // held by the one caller that asks
	closedAt time.Time     // when a node last said so
}

func newUnnamedGate() *unnamedGate { return &unnamedGate{turn: make(chan struct{}, 1)} }

// pass returns nil if the cluster is open. A nil gate lets everybody pass.
func (g *unnamedGate) pass(ctx context.Context, c *client.Client) error {
	if g == nil || g.open.Load() {
		return nil
	}
	arrived := time.Now()
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return errors.New("no node has answered the proxy in time")
	}
	if g.open.Load() {
		return nil
	} else if g.closedAt.After(arrived) {
		return errUnnamed
	}
	closed, err := c.AwaitsOpening(ctx)
	if closed {
		g.closedAt, err = time.Now(), errUnnamed
	}
	g.open.Store(err == nil)
	return err
}
