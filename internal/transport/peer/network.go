// Package peer carries batches of opaque messages between nodes over TCP, and
// says which nodes can be reached and which are slow (detector.go). A message may be lost or, when a connection
// is replaced, overtaken; it is never altered or delivered to the wrong node.
//
// From the top: a Network has a remote for each node that it talks to, a remote
// has a link for each Lane, and a link outlives the connections that it uses.
// Either end may dial, and both then use that connection.
package peer

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/access"
)

// Lane is a connection of its own, so that votes overtake copying.
type Lane uint8

const (
	// Urgent is for whatever a client waits on.
	Urgent Lane = iota
	// Bulk is for pages of a catch-up.
	Bulk
	lanes
)

func (l Lane) String() string { return [lanes]string{"urgent", "bulk"}[l] }

// Handler is told what happens on a Network, whose methods other than Close it may call.
type Handler interface {
	// Receive is called on the connection's reader, so a slow call holds up
	// that lane of that node only. The bytes are valid only during the call.
	Receive(from uint32, lane Lane, messages [][]byte)
	// Changed reports a new answer of Network.Up. Calls come one at a time, in order.
	Changed(node uint32, up bool)
}

// Config describes one node's end of the network.
type Config struct {
	Cluster     [16]byte
	Fingerprint uint64 // of the founding placement
	Self        uint32
	Listener    net.Listener // closed by Close
	// Address says where a node, Self included, listens for peers.
	Address func(node uint32) (string, bool)
	// Guard, if set, makes every connection mutual TLS. CheckName then says why
	// the holder of a certificate for a name may not speak as a node.
	Guard     *access.Guard
	CheckName func(node uint32, name string) error

	Handler Handler
	Logger  *slog.Logger          // optional
	Metrics prometheus.Registerer // optional
}

// Network is one node's links to the others. It is safe for concurrent use.
type Network struct {
	config  Config
	start   time.Time // of its clock
	metrics *metrics
	reports *reports

	nearest, farthest atomic.Int64 // the smoothed round trips to those neighbours

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.RWMutex
	remotes map[uint32]*remote // nil once closed
}

// New starts to accept connections. The Handler may be called before it returns.
func New(config Config) *Network {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	n := &Network{config: config, start: time.Now().Add(-1), metrics: newMetrics(config.Metrics), remotes: map[uint32]*remote{}}
	n.reports = newReports(config.Logger, n.metrics.refusals)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.running.Go(n.accept)
	n.running.Go(n.watch)
	n.running.Go(func() { n.reports.announce(n.ctx, config.Handler) })
	return n
}

// Keep names the neighbours, in place of those named before. Their links are
// dialled at once, watched and kept. Others open on demand and close when idle.
func (n *Network) Keep(nodes []uint32) {
	for _, node := range nodes {
		n.open(node)
	}
	for _, r := range n.all() {
		r.links[Urgent].keep(slices.Contains(nodes, r.id))
	}
}

// Send queues a copy of the message until the next Flush. It never blocks: it
// drops the message if the node is down or the queue is full.
func (n *Network) Send(to uint32, lane Lane, message []byte) {
	r := n.open(to)
	if r == nil || r.state() == down || !r.links[lane].enqueue(message) {
		n.metrics.lanes[lane].dropped.Inc()
	}
}

// Flush sends what is queued for the node, one frame a lane. It never blocks.
func (n *Network) Flush(to uint32) {
	if r := n.find(to); r != nil {
		for _, l := range r.links {
			l.flush()
		}
	}
}

// Up reports whether the node is worth sending to. A neighbour is up while
// messages are known to pass both ways. Any other node is taken to be up,
// unless an attempt to reach it has lately failed.
func (n *Network) Up(node uint32) bool {
	r := n.find(node)
	return r == nil || r.up()
}

// Down reports whether the last attempt to reach the node failed. Before the first has ended, a neighbour is neither up nor down.
func (n *Network) Down(node uint32) bool {
	r := n.find(node)
	return r != nil && r.state() == down
}

// LastUp returns when a node that is Down was last up, or the zero time if it never was.
func (n *Network) LastUp(node uint32) time.Time {
	if r := n.find(node); r != nil && r.fell.Load() != 0 {
		return n.start.Add(time.Duration(r.fell.Load()))
	}
	return time.Time{}
}

// BrokeWithin reports whether the connection to the node has ended in the last while,
// so that urgent messages, to it or from it, may have been lost.
func (n *Network) BrokeWithin(node uint32, while time.Duration) bool {
	r := n.find(node)
	return r != nil && r.broke.Load() > max(int64(n.now())-int64(while), 0)
}

// Close ends every connection, and returns once the Handler will be called no more.
func (n *Network) Close() {
	n.mu.Lock()
	remotes := n.remotes
	n.remotes = nil
	n.mu.Unlock()
	for _, r := range remotes {
		r.close()
	}
	n.cancel()
	n.config.Listener.Close()
	n.running.Wait()
}

func (n *Network) find(node uint32) *remote {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.remotes[node]
}

// open returns the node's remote, making one if need be; or nil after Close.
func (n *Network) open(node uint32) *remote {
	if r := n.find(node); r != nil {
		return r
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.remotes != nil && n.remotes[node] == nil {
		n.remotes[node] = newRemote(n, node)
	}
	return n.remotes[node]
}

func (n *Network) all() []*remote {
	n.mu.RLock()
	defer n.mu.RUnlock()
	all := make([]*remote, 0, len(n.remotes))
	for _, r := range n.remotes {
		all = append(all, r)
	}
	return all
}
