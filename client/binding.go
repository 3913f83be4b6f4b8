package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// Choosing the cluster, by the rule of [access.Binding]. A stream is used only once it has named the chosen cluster,
// so until there is a choice, calls queue as they do for any stream that is being opened.

var errUnnamed = errors.New("its answer names no cluster; is this a Verdict node, and does every proxy pass on " + access.ClusterHeader + "?")

// binding is the client's choice of cluster.
type binding struct {
	*access.Binding
	confirmed bool // these two are kept, since every call needs them
	err       error
	graceSet  bool
	changed   chan struct{} // closed and replaced whenever any of this may have changed
}

// Cluster returns the id of the cluster whose answers the client takes. Without [WithCluster] it is
// empty until the endpoints have named one, which they have once any call has been answered.
func (c *Client) Cluster() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.binding.Cluster()
}

// checkEndpoints returns an error while no call may be made. Until the choice is confirmed, it dials every endpoint
// that has not named the chosen cluster, whatever the limit on connections.
func (c *Client) checkEndpoints() error {
	if c.binding.confirmed || c.open.Err() != nil {
		return nil
	}
	for _, l := range c.endpoints {
		if !c.binding.Named(l.address) && time.Since(l.failedAt) >= retryInterval {
			l.open()
		}
	}
	return c.binding.err
}

// awaitCluster does for a listing, which uses no stream, what checkEndpoints and the queues do for a call.
func (c *Client) awaitCluster(ctx context.Context) error {
	c.mu.Lock()
	chosen, err := c.binding.Cluster() != "", c.checkEndpoints()
	c.mu.Unlock()
	if !chosen && err == nil {
		_, err = c.ask(ctx, stream.Call{Kind: stream.GetMap})
	}
	return err
}

// noteCluster records what an address has named, which is "" if it has failed.
func (c *Client) noteCluster(address, cluster string, silent bool) {
	b := &c.binding
	if !slices.Contains(c.endpoints, c.links[address]) || b.Named(address) && cluster == b.Cluster() {
		return
	}
	if b.Note(address, cluster, silent); b.Cluster() == "" && b.Quorate() && !b.graceSet {
		b.graceSet = true
		c.after(access.BindingGrace, func() {
			b.graceSet = false
			b.StopWaiting()
			c.updateBinding()
		})
	}
	c.updateBinding()
	if l := c.links[address]; l.connected() && cluster != "" && !b.Named(address) {
		// A balancer has led a listing elsewhere than the stream. Only a new stream can name the client's cluster again.
		l.drop(ErrWrongCluster)
	}
}

func (c *Client) updateBinding() {
	b := &c.binding
	if b.confirmed, b.err = b.Confirmed(), b.Err(); b.err != nil {
		b.err = because(ErrInvalid, b.err)
		for _, waiting := range c.backoffs {
			waiting.release()
		}
	}
	close(b.changed)
	b.changed = make(chan struct{})
}

// admit takes the cluster that an address has named, when it was asked, and any error. Without an error, it waits
// until the client has chosen, and returns nil if the cluster is the chosen one.
func (c *Client) admit(address, cluster string, asked time.Time, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := &c.binding
	if c.noteCluster(address, cluster, access.IsSilence(err, time.Since(asked))); err == nil && cluster == "" {
		return errUnnamed
	}
	for err == nil && b.Cluster() == "" && b.err == nil {
		_ = c.checkEndpoints() // which asks again those that have failed; its error is b.err
		changed := b.changed
		c.mu.Unlock()
		select {
		case <-changed:
		case <-time.After(retryInterval):
		case <-c.open.Done():
			err = ErrClosed
		}
		c.mu.Lock()
	}
	if cluster != "" && b.Cluster() != "" && cluster != b.Cluster() {
		return fmt.Errorf("it belongs to cluster %q, and this client to %q; check the endpoints", cluster, b.Cluster())
	}
	if err == nil && b.Cluster() == "" {
		return b.err
	}
	return err
}
