package host

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node/gossip"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/vfs"
)

// fakeLinks is a failure detector that says what a test has set.
type fakeLinks struct {
	silent         bool // a suspect is so late that a majority of them cuts the replica off
	up, suspects   func(uint32) bool
	lossy          uint32
	brokeWithin    func(uint32, time.Duration) bool
	roundTrip      func(uint32) time.Duration
	longestTimeout func() time.Duration
	queueing       time.Duration
}

func (f *fakeLinks) NoteLeisure(bool, time.Duration)                 {}
func (f *fakeLinks) Up(id uint32) bool                               { return f.up(id) }
func (f *fakeLinks) Process(uint32) uint64                           { return 1 }
func (f *fakeLinks) BrokeWithin(id uint32, while time.Duration) bool { return f.brokeWithin(id, while) }
func (f *fakeLinks) RoundTrip(id uint32) time.Duration               { return f.roundTrip(id) }
func (f *fakeLinks) LongestTimeout() time.Duration                   { return f.longestTimeout() }
func (f *fakeLinks) Queueing() time.Duration                         { return f.queueing }
func (f *fakeLinks) BulkBacklog(uint32) int                          { return 0 }
func (f *fakeLinks) BulkStalls(uint32) bool                          { return false }
func (f *fakeLinks) Load(uint32) peer.Load                           { return peer.Load{} }
func (f *fakeLinks) IsLossy(id uint32) bool                          { return id != 0 && id == f.lossy }
func (f *fakeLinks) BulkReceived(uint32) int64                       { return 0 }
func (f *fakeLinks) Underway(uint32, time.Time, time.Duration) bool  { return false }

func (f *fakeLinks) Suspects(id uint32, cost time.Duration) bool {
	return f.suspects != nil && f.suspects(id) && (f.silent || cost < mesh.Patience/2)
}

func (g *group) fakeLinks() *fakeLinks { return g.node.Links.(*fakeLinks) }

type fakeCalls struct{ busy bool }

func (f fakeCalls) Busy() bool                    { return f.busy }
func (f fakeCalls) BusyWithin(time.Duration) bool { return f.busy }
func (fakeCalls) HearOfDecision(string)           {}

// loneReplica opens a replica on fs, which does nothing unless the test makes it.
func loneReplica(t *testing.T, fs vfs.FS) *group {
	layout, _, err := topology.New([]topology.Node{
		{Name: "a", Address: "a:7400"}, {Name: "b", Address: "b:7400"}, {Name: "c", Address: "c:7400"},
	}, 1)
	if err != nil {
		t.Fatal(err)
	}
	self := layout.Nodes[0]
	m := mesh.New(t.Context(), self, nil, slog.New(slog.DiscardHandler))
	m.Links = &fakeLinks{
		up:          func(uint32) bool { return false },
		brokeWithin: func(uint32, time.Duration) bool { return false },
		roundTrip:   func(uint32) time.Duration { return 0 },
	}
	rs := New(m, gossip.New(m, layout, nil), Config{
		Store: store.Options{Dir: t.TempDir(), Cluster: layout.Cluster, Node: self.ID, NodeName: self.Name, FS: fs, CounterDir: t.TempDir(), Logger: m.Log},
		Calls: fakeCalls{}, Metrics: prometheus.NewRegistry(),
	})
	if err := rs.Open(); err != nil {
		t.Fatal(err)
	}
	<-rs.opened
	t.Cleanup(func() { _ = rs.host.Load().store.Close() })
	rs.group(0).replica.Permit(rs.host.Load().diskID)
	return rs.group(0)
}
