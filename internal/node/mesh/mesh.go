// Package mesh is how the parts of one node reach the other nodes. It knows nothing of slots or replicas' states.
//
//   - outbox.go: messages, answers and flushes leave in batches
//   - timers.go: many timers share one goroutine, and one batch
//   - rpc.go: questions to other nodes, by topic
//   - load.go: when a link counts as full
package mesh

import (
	"context"
	"log/slog"
	"runtime"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// Mesh is one node's identity and links. The parts of the node share it.
type Mesh struct {
	ID    uint32
	Name  string
	Guard *access.Guard // nil for plain text
	Log   *slog.Logger
	Ctx   context.Context // ends when the node stops

	Outbox *Outbox
	Timers Timers
	RPC    *RPC

	// Started is closed once Peers and Links are set. The network may call in before that.
	Started chan struct{}
	Peers   *peer.Network
	Links   FailureDetector // Peers, except in tests
}

// New returns the mesh of a node, which can send nothing until Connect.
func New(ctx context.Context, self topology.Node, guard *access.Guard, log *slog.Logger) *Mesh {
	m := &Mesh{ID: self.ID, Name: self.Name, Guard: guard, Log: log, Ctx: ctx, Outbox: NewOutbox(), Started: make(chan struct{})}
	m.Outbox.Cores = Cores()
	m.Timers.outbox, m.RPC = m.Outbox, &RPC{mesh: m}
	return m
}

// Connect gives the mesh its network.
func (m *Mesh) Connect(peers *peer.Network) {
	m.Peers, m.Links = peers, peers
	m.Outbox.Connect(peers)
	close(m.Started)
}

// Up reports whether the link to a node is up.
func (m *Mesh) Up(id uint32) bool { return m.Links.Up(id) }

// CarriesBulk reports whether the link to a node is up, and makes progress with large messages too.
func (m *Mesh) CarriesBulk(id uint32) bool { return m.Links.Up(id) && !m.Links.BulkStalls(id) }

// FailureDetector is what a [peer.Network] knows of the links to other nodes.
type FailureDetector interface {
	Up(node uint32) bool
	Suspects(node uint32, cost time.Duration) bool
	IsLossy(node uint32) bool
	NoteLeisure(spare bool, next time.Duration)
	BrokeWithin(node uint32, while time.Duration) bool
	Process(node uint32) uint64
	BulkBacklog(node uint32) int
	BulkStalls(node uint32) bool
	RoundTrip(node uint32) time.Duration
	LongestTimeout() time.Duration
	Queueing() time.Duration
	Load(node uint32) peer.Load
	BulkReceived(node uint32) int64
	Underway(node uint32, sent time.Time, patience time.Duration) bool
}

// Cores returns how many cores the node may use. On one core it has two threads.
func Cores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }
