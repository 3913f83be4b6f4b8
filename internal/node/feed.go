package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/feed"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Feed returns the node's feed of decisions.
func (n *Node) Feed() *feed.Feed { return n.feed }

// feedCluster is the node as a feed.Cluster.
type feedCluster struct {
	*Node
	page *pageLimit
}

// pageLimit is the Limit of the feed's listings. Several replicas send each page, so on a slow link a whole one would never come in time.
type pageLimit struct{ atomic.Uint32 }

// follow takes in how a page that was asked for with a limit has fared. A refusal that comes at once says nothing of its size.
func (p *pageLimit) follow(limit uint32, took time.Duration, failed bool) {
	const afterFailure, growth, whole = 4, 4, 1 << 12
	switch slow := took >= mesh.Patience; {
	case failed && slow && (limit == 0 || limit > afterFailure):
		p.Store(afterFailure)
	case failed && slow:
		p.Store(1)
	case !failed && !slow:
		p.CompareAndSwap(limit, limit*growth%whole) // which ends at 0
	}
}

func (n feedCluster) Holders(group uint32) []uint32 { return n.records.holders(group) }

func (n feedCluster) List(ctx context.Context, group uint32, prefix, after string) (feed.Listing, error) {
	limit, began := n.page.Load(), time.Now()
	listing, err := n.records.List(ctx, Range{Group: group, Prefix: prefix, After: after, Limit: limit})
	n.page.follow(limit, time.Since(began), err != nil && ctx.Err() == nil)
	return feed.Listing{Decisions: listing.Decisions, Next: listing.Next, Retired: listing.Retired}, err
}

func (n feedCluster) Resolve(ctx context.Context, slot string) (found feed.Listing, _ error) {
	e := replica.Entry{Slot: slot}
	retired, err := n.records.resolve(ctx, &e)
	if retired {
		found.Retired = found.Retired.With(seal.Marker{Span: seal.Slot(slot), Stage: seal.Retired})
	} else if e.Record.Decided {
		found.Decisions = []replica.Entry{e}
	}
	return found, err
}

func (n feedCluster) ReadHere(ctx context.Context, slot string) bool {
	result := n.Do(ctx, Request{Slot: slot, Direct: true})
	return result.Outcome != Unavailable && result.Outcome != Overloaded
}

// HasCallers leaves out a trickle of reads, since the sweeper's own would pass for one.
func (n feedCluster) HasCallers() bool { return n.Busy() || n.admission.hasProposers(mesh.Patience) }
