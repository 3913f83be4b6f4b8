package node

import (
	"context"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/retention"
)

// Retention returns the node's way to seal and retire slots.
func (n *Node) Retention() *retention.Coordinator { return n.retention }

func (n *Node) newBooks() *retention.Coordinator {
	return retention.New(n.mesh, n.maps, n.replicas, retention.Slots{
		Decide: n.decider("the ledger of seals"),
		List: func(ctx context.Context, group uint32, prefix, after string) (retention.Listing, error) {
			listing, err := n.records.list(ctx, Range{Group: group, Prefix: prefix, After: after}, func(string) bool { return true })
			return retention.Listing(listing), err
		},
		WithHolders: func(ctx context.Context, after string, page []replica.Entry, next string) ([]replica.Entry, error) {
			return n.WithHolders(ctx, after, page, next, false)
		},
		AwaitsUpgrade: n.members.AwaitsUpgrade,
		Holders:       func(group uint32) []uint32 { return n.records.byNearness(n.records.holders(group)) },
	})
}
