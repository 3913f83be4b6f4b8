package node

import (
	"context"

	"github.com/verdict-project/verdict/internal/node/books"
)

// Books returns the node's way to seal and retire slots.
func (n *Node) Books() *books.Keeper { return n.books }

func (n *Node) newBooks() *books.Keeper {
	return books.New(n.mesh, n.maps, n.replicas, books.Slots{
		Decide: n.decider("the ledger of seals"),
		List: func(ctx context.Context, group uint32, prefix, after string) (books.Listing, error) {
			listing, err := n.records.list(ctx, Range{Group: group, Prefix: prefix, After: after}, func(string) bool { return true })
			return books.Listing(listing), err
		},
		AwaitsUpgrade: n.members.AwaitsUpgrade,
		Holders:       func(group uint32) []uint32 { return n.records.byNearness(n.records.holders(group)) },
	})
}
