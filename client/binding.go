package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// A client keeps to one cluster and one identity; access/binding.go says why. A stream is used only once its node has
// named both, so until then calls queue as they do for any stream that is being opened.

// Cluster returns the id of the cluster whose answers the client takes. It is empty only in a client that was given no
// endpoints, until "verdict dev" has first answered.
func (c *Client) Cluster() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.binding.Cluster
}

// Identity returns whom the nodes take the client for, which is empty without TLS. It is known once a node has answered.
func (c *Client) Identity() (name string, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.binding.Identity, c.admitted
}

// AwaitsOpening asks a node whether the cluster was recovered, and still waits for "verdict open". Until then a program
// that passes on the calls of others must refuse those who have not named the cluster, since they may mean the old one.
//
// It fails as [Client.Ping] does.
func (c *Client) AwaitsOpening(ctx context.Context) (bool, error) {
	reply, err := c.lanes[plainLane].ask(ctx, stream.Call{Kind: stream.GetMap}, true)
	if err != nil {
		return false, err
	}
	m, err := processMaps.parse(reply.Value)
	if err != nil {
		return false, because(ErrUnavailable, err)
	}
	return m.Restore.NeedsName(), nil
}

// admit takes what a node has said of its cluster and of the client's identity, and any error in asking it. It returns
// nil if the node's answers may be used.
func (c *Client) admit(named access.Binding, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := cmp.Or(access.CheckCluster(named.Cluster, c.binding.Cluster), err); err != nil {
		return err
	}
	if named.Cluster == "" {
		return access.ErrUnnamed
	}
	c.admitted = true
	c.binding = access.Binding{Cluster: named.Cluster, Identity: cmp.Or(c.binding.Identity, named.Identity)}
	if named.Identity != "" && named.Identity != c.binding.Identity {
		return because(ErrDenied, fmt.Errorf("the credential is now that of %s, but this client began as %s; to change identity, restart it",
			named.Identity, c.binding.Identity))
	}
	return nil
}

// markForeign records that a dial has led to another cluster.
func (l *link) markForeign(cause error) {
	if l.foreign = fmt.Errorf("%s: %w", l.address, cause); l.client.misdirection() != nil {
		for _, waiting := range l.client.backoffs {
			waiting.release()
		}
	}
}

// misdirection returns an error if every endpoint led to another cluster when it was last dialled. To wait would not help then.
func (c *lane) misdirection() error {
	for _, l := range c.endpoints {
		if l.foreign == nil {
			return nil
		}
	}
	return because(ErrInvalid, c.endpoints[0].foreign)
}
