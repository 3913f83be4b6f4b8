package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/store"
)

// FORMERLY package host runs a node's replicas against its store, its peers and the clock.
// It carries out what package replica decides, and decides nothing about safety itself.
//
// Start with [Replicas], which is all that other packages see.
//
//   - ask.go, message.go: requests and messages go to their group (group.go)
//   - flusher.go: the one goroutine that makes all groups' writes durable
//   - retry.go: when a round is tried again, and when it gives way to another
//   - copying.go, repair.go, salvage.go: copying what was missed, in the background
//   - seating.go, reclaim.go: following the map
//   - status.go, ready.go, trouble.go, overrule.go: what an operator is told, and may do
//
// There is no central loop. Whichever goroutine has an event, be it a client's, a
// peer's or a timer's, locks the group and runs the replica itself, because each
// hand-over between goroutines would add to every caller's wait.
//
// That takes one rule: nothing waits for the disk on such a goroutine, or under a group's
// lock. A replica sees only memory.go. What else it needs is read aside (lookup.go, reader.go).

// hostConfig is what replicas need of the node that they run in.
type hostConfig struct {
	ID    uint32
	Store store.Options
	// TrustDisk vouches at every start for a disk of unknown standing.
	TrustDisk bool

	Map func() *topology.Map
	// LearnMap is given the cluster file that the store holds, and NewMap signals a change of Map.
	LearnMap func(file []byte) error
	NewMap   <-chan struct{}

	Outbox *Outbox
	// Up, Down and LastUp say what is known of the link to a node, and Answering asks nodes whether they are there.
	Up, Down  func(node uint32) bool
	LastUp    func(node uint32) time.Time
	Answering func(ctx context.Context, nodes []uint32) []uint32
	// Suspects, BrokeWithin, RoundTrip and LongestTimeout are those of the failure detector: see package peer.
	Suspects       func(node uint32) bool
	BrokeWithin    func(node uint32, while time.Duration) bool
	RoundTrip      func(node uint32) time.Duration
	LongestTimeout func() time.Duration
	// FullCopies asks nodes of which groups they have a full copy, by the given map.
	FullCopies func(ctx context.Context, layout *topology.Map, nodes []uint32) map[uint32][]uint32
	// Busy reports whether many calls are in flight.
	Busy func() bool
	// Decided is told of each decision that a replica learns. It must not block or call back.
	Decided func(slot string)

	Log     *slog.Logger
	Metrics prometheus.Registerer
}

// Replicas are all the replicas of one node.
type Replicas struct {
	node    *hostConfig
	metrics *metrics
	// host is nil while the store is closed: damaged, on a full disk, or slow to open.
	host    atomic.Pointer[host]
	opened  chan struct{} // closed when the first opening has ended
	openErr error         // of that opening
}

// openPatience is how long a node that starts waits for its store. After that it goes
// ahead and passes requests on, since the others' majority owes its clients an answer.
const openPatience = 2 * time.Second

// openReplicas opens the store and starts the replicas, which send nothing until Run or an
// event. A full disk is no error, nor is a slow one: Run waits for them.
func openReplicas(node hostConfig) (*Replicas, error) {
	rs := &Replicas{node: &node, opened: make(chan struct{})}
	rs.metrics = newMetrics(rs, node.Metrics)
	go func() {
		defer close(rs.opened)
		rs.openErr = rs.open()
	}()
	select {
	case <-rs.opened:
		if rs.openErr != nil && !errors.Is(rs.openErr, store.ErrFull) {
			return nil, rs.openErr
		}
	case <-time.After(openPatience):
		node.Log.Warn("the store is slow to open; this node only passes requests on until it has")
	}
	return rs, nil
}

func (rs *Replicas) open() error {
	h, err := openHost(rs.node, rs.metrics)
	rs.host.Store(h)
	return err
}

// Run keeps the replicas going until ctx ends, and then closes the store. It opens the
// store again after damage or a full disk, and returns any other failure.
func (rs *Replicas) Run(ctx context.Context) error {
	<-rs.opened
	for err := rs.openErr; ; err = rs.open() {
		if err == nil {
			h := rs.host.Load()
			err = h.run(ctx)
			rs.host.Store(nil)
			h.close()
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, store.ErrDamaged):
			rs.node.Log.Error("the store is damaged; setting it aside and catching up from the other nodes", "error", err)
		case errors.Is(err, store.ErrFull):
			rs.node.Log.Error("the disk is full; this node only passes requests on until there is room", "error", err)
			if !sleep(ctx, 4*fullRetry) {
				return nil
			}
		default:
			return fmt.Errorf("the store failed: %w", err)
		}
	}
}

// Has reports whether the node runs a replica of the group.
func (rs *Replicas) Has(group uint32) bool { return rs.group(group) != nil }

// PeerUp says that a node has come into reach, so there may be something to copy.
func (rs *Replicas) PeerUp() {
	if h := rs.host.Load(); h != nil {
		h.repair.wake()
	}
}

// group returns the replica of a group, or nil.
func (rs *Replicas) group(id uint32) *group { return rs.host.Load().group(id) }
