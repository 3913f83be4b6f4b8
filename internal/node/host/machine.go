// Package host runs the replicas of one node against its store, its peers and the clock.
//
// A proposal passes through these files, in this order:
//
//   - asks.go, group.go: the request reaches a replica, and the replica's effects are carried out
//   - runs.go: new slots go to the other nodes many at a time
//   - message.go: the replica's messages arrive at the other nodes
//   - flusher.go: one goroutine makes the writes of all groups durable
//
// The others are:
//
//   - retry.go: when a round is tried again, and when it gives way to a rival, another replica's round for the same slot
//   - lossy.go: rivals whose links keep stalling
//   - aside.go, standins.go: when a node asks callers to go elsewhere, and when other seats become the homes of its slots
//   - starved.go, crowding.go, deferred.go: a slow node whose vote is needed does nothing else
//   - host.go, lookup.go: opening the store, and reading it without blocking a replica
//   - copying.go, ingest.go: what package copying needs, to bring the replicas what they have missed
//   - manymarkers.go: markers that do not fit a page
//   - damage.go: removing the files of a store that was damaged
//   - seating.go, copies.go, spare.go: following the map, and deleting the records of seats that were handed over
//   - room.go: learners leave the room that voting needs
//   - abstain.go, namesake.go: a disk that hangs, and a second machine under this node's name
//   - stamps.go, relay.go: a disk that was put back, if another node can prove it
//   - orders.go: a drain, and nodes that were declared lost
//   - founding.go, recovery.go: the node's part in verdict bootstrap and verdict recover
//   - status.go, metrics.go, records.go: what an operator is told, with package diagnosis, and may do
//
// Package replica decides what is safe. docs/architecture.md lists what the replicas take on trust from this one.
package host

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/markersets"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

// Config is what the replicas need of the rest of their node.
type Config struct {
	Store     store.Options
	TrustDisk bool                              // as in node.Config
	Unstamped bool                              // likewise
	Used      func() time.Duration              // likewise
	Idle      func() (idle, stolen, all uint64) // likewise
	Calls     Calls
	Metrics   prometheus.Registerer
}

// Calls is the part of a node that serves its clients.
type Calls interface {
	// Busy reports whether many calls are at work, and BusyWithin whether they have been lately.
	Busy() bool
	BusyWithin(while time.Duration) bool
	// HearOfDecision is called with a group locked, and must not block. The name may be lent: see replica.RunSlot.LentName.
	HearOfDecision(slot string)
}

// machine is the node as its replicas see it. It outlasts each opening of the store.
type machine struct {
	*mesh.Mesh
	*gossip.Keeper
	cfg      Config
	replicas *Replicas

	abstentions   abstentions
	conditions    conditions
	starvedOthers atomic.Pointer[starvedOthers] // nil while there are none
	overloadedAt  atomic.Pointer[time.Time]     // see noteQueueing
	fullAt        atomic.Int64                  // when its cores last had no time to spare, since host.began
	orders        orders
	gate          gate
	inquiries     sync.Map // the latest inquiry, by node
	damage        damage
	markerSets    *markersets.Sets
	ranWithoutTLS atomic.Bool // as the store has noted
	wasFull       atomic.Bool // at the last attempt to open the store
	// wasOpen is set once the store has opened.
	wasOpen atomic.Bool
	failed  chan error
	tap     atomic.Pointer[func(replica.Entry)] // nil while nobody watches
}

// New returns a node's replicas, with their store not yet open.
func New(m *mesh.Mesh, keeper *gossip.Keeper, cfg Config) *Replicas {
	if cfg.Used == nil {
		cfg.Used = func() time.Duration { return 0 }
	}
	n := &machine{Mesh: m, Keeper: keeper, cfg: cfg, failed: make(chan error, 1)}
	n.abstentions.last.Store(&map[uint32]abstention{})
	n.conditions.said.Store(&map[uint32]saidCondition{})
	n.replicas = &Replicas{node: n, opened: make(chan struct{})}
	n.replicas.metrics = newMetrics(n.replicas, cfg.Metrics)
	n.markerSets = markersets.New(m, func() bool { return n.Map().Level >= topology.MarkerPartsLevel })
	m.RPC.Handle(topicCopies, n.answerCopies)
	m.RPC.Handle(topicRetired, n.answerRetired)
	m.RPC.Handle(copying.TopicNews, n.hearNews)
	m.RPC.HandleBulk(copying.TopicPiece, n.answerPiece)
	m.RPC.Handle(topicSurvivor, n.answerSurvivor)
	m.RPC.Handle(topicAbstains, n.hearAbstention)
	m.RPC.Handle(topicCondition, n.hearCondition)
	m.RPC.Handle(topicRelay, n.hearRelayed)
	m.RPC.Handle(topicRollCall, n.answerRollCall)
	m.RPC.Handle(topicDrains, n.answerDrains)
	return n.replicas
}

// Failed delivers the error that stopped the replicas for good, such as a failed flush.
func (rs *Replicas) Failed() <-chan error { return rs.node.failed }

// Fail has Failed deliver an error, unless one is waiting there.
func (rs *Replicas) Fail(err error) {
	select {
	case rs.node.failed <- err:
	default:
	}
}

// HasStore reports whether the store is open.
func (rs *Replicas) HasStore() bool { return rs.host.Load() != nil }

// Suspects reports whether a node is late, or too far away.
func (rs *Replicas) Suspects(id uint32) bool {
	return rs.isLate(id) || id != rs.node.ID && rs.node.IsTooFar(id)
}

// isLate reports whether a node is so late that another replica should take over its rounds. That replica must
// first run phase one, which costs a flush, so the threshold is raised by that. It is also raised while the links to most nodes
// queue. Any node is then late now and again, and two phases would take several times the work, just when there is no time for it.
func (rs *Replicas) isLate(id uint32) bool {
	n := rs.node
	return id != n.ID && n.Links.Suspects(id, rs.ballotCost()+min(n.Hiccup(), mesh.Patience/2))
}
