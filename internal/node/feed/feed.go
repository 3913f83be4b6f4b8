// Package feed gives a watcher every decision under a prefix at least once, from any node.
//
// Two facts make it complete:
//
//   - A decision has durable votes on a majority. So of any majority of disks that attest after it was chosen
//     (replica.Attestation), one holds a vote for it or the decision. A read turns such a vote into the decision.
//   - No disk holds a decision before it is chosen. Say that each node gave a bookmark of its store before a moment,
//     and that a watcher has all that was chosen by that moment. Whatever it lacks is then stored after those
//     bookmarks, on every replica. So one bookmark for each node is a cursor from which any majority can go on.
//
// No clock, and no choice of replica, can leave a decision out.
//
//	watcher.go              one watcher: it joins the hub, and meanwhile catches up from its cursor
//	cursor.go, format.go    what a watcher has been given, and how that is written
//	catchup.go              takes the groups in turn, by their change logs (backlog.go) or else by listing them (scan.go)
//	hub.go, queue.go        the one upstream that all of a node's watchers share
//	survey.go               asks a majority of each group what it has stored since some bookmarks
//	source.go               answers those questions, and pushes each decision as its caller is told
//	sweeper.go              finishes old votes, whether or not anybody watches
package feed

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Cluster is what the feed needs of the rest of its node.
type Cluster interface {
	Map() *topology.Map
	// Holders returns the nodes that may vote in a group.
	Holders(group uint32) []uint32
	// List returns a group's first decisions under a prefix and after a slot, from a majority.
	List(ctx context.Context, group uint32, prefix, after string) (Listing, error)
	// Resolve reads a slot, which finishes its round if need be, and returns its decision if it has one, or its retirement.
	Resolve(ctx context.Context, slot string) (Listing, error)
	// ReadHere reads a slot at this node's own replica, and reports whether it got an answer.
	ReadHere(ctx context.Context, slot string) bool
	// HasCallers reports whether clients keep the node at work.
	HasCallers() bool
}

// Listing is a page of a group's decisions.
type Listing struct {
	Decisions []replica.Entry
	Retired   *seal.Markers // as they were after the decisions had been read
	Next      string        // the slot after which to go on, or empty at the end
}

// Feed is one node's part in all feeds.
type Feed struct {
	mesh    *mesh.Mesh
	cluster Cluster
	source  *source
	listing chan struct{} // has an element for each page that is being listed
	// setBytes is the memory in which watchers that catch up keep the names that they were given, or will be.
	setBytes atomic.Int64

	mu  sync.Mutex
	hub *hub // nil while nobody watches

	watchers             prometheus.Gauge
	lapses, scans, swept prometheus.Counter
}

// New returns a node's feed, and registers the handlers that serve those of other nodes.
func New(m *mesh.Mesh, replicas *host.Replicas, cluster Cluster, metrics prometheus.Registerer) *Feed {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	f := &Feed{
		mesh: m, cluster: cluster, source: newSource(m, replicas), listing: make(chan struct{}, 2*scansAhead),
		watchers: promauto.With(metrics).NewGauge(prometheus.GaugeOpts{Name: "verdict_watchers", Help: "Feeds that this node serves."}),
		lapses:   counter("verdict_watcher_lapses_total", "Times that a watcher fell behind, and had to catch up from its cursor."),
		scans:    counter("verdict_watcher_rescans_total", "Groups that a watcher was sent again, since no majority's change logs reached back to its cursor."),
		swept:    counter("verdict_swept_votes_total", "Reads by which this node finished a vote that had been left undecided."),
	}
	m.RPC.Handle(topicPush, f.hearPush)
	return f
}
