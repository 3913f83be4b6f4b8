package admin

import (
	"context"
	"fmt"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node"
)

// CheckWhole is [oncelog.CheckWhole] for the client's cluster.
func (c *Client) CheckWhole(ctx context.Context, span seal.Span) error {
	return oncelog.CheckWhole(span, c.Held(ctx))
}

// Held looks at the slots of the client's cluster, and changes none.
func (c *Client) Held(ctx context.Context) oncelog.Held {
	return heldBy(func(slot string) (Inspection, error) { return c.Inspect(ctx, slot) })
}

// CheckWhole is [oncelog.CheckWhole] for a node's cluster.
func CheckWhole(ctx context.Context, n *node.Node, span seal.Span) error {
	return oncelog.CheckWhole(span, heldBy(func(slot string) (Inspection, error) { return Inspect(ctx, n, slot), nil }))
}

// heldBy inspects slots, since a read could make gap fillers or decide a vote.
func heldBy(inspect func(slot string) (Inspection, error)) oncelog.Held {
	return func(slot string) (held []paxos.Proposal, _ error) {
		if len(slot) > topology.MaxName {
			return nil, nil
		}
		found, err := inspect(slot)
		silent := 0
		for _, replica := range found.Replicas {
			if replica.Error != "" {
				silent++
			} else if replica.Proposal != nil {
				held = append(held, replica.Proposal.Proposal)
			}
		}
		if err == nil && 2*silent >= len(found.Replicas) {
			err = UnavailableError{fmt.Errorf("too few replicas of %q answer to tell whether once keeps records there", slot)}
		}
		return held, err
	}
}
