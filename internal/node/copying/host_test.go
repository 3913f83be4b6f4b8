package copying

import (
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

// fakeLinks is a failure detector that says what a test has set.
type fakeLinks struct {
	mesh.FailureDetector
	up          func(uint32) bool
	brokeWithin func(uint32, time.Duration) bool
	load        peer.Load
}

func (f *fakeLinks) Up(id uint32) bool                               { return f.up(id) }
func (f *fakeLinks) Process(uint32) uint64                           { return 1 }
func (f *fakeLinks) BrokeWithin(id uint32, while time.Duration) bool { return f.brokeWithin(id, while) }
func (f *fakeLinks) RoundTrip(uint32) time.Duration                  { return 0 }
func (f *fakeLinks) Suspects(uint32, time.Duration) bool             { return false }
func (f *fakeLinks) Load(uint32) peer.Load                           { return f.load }
func (f *fakeLinks) BulkReceived(uint32) int64                       { return 0 }
func (f *fakeLinks) Underway(uint32, time.Time, time.Duration) bool  { return false }

func (g *Group) fakeLinks() *fakeLinks { return g.node.Links.(*fakeLinks) }

// fakeHost runs one replica on the test's goroutine. It ticks, sends and flushes nothing.
type fakeHost struct {
	sync.Mutex
	layout        *topology.Map
	pulls         *Group
	groups        []*Group
	busy, backlog bool
	flushes       int64
	starved       uint32
}

func (f *fakeHost) Map() *topology.Map               { return f.layout }
func (f *fakeHost) Groups() []*Group                 { return f.groups }
func (f *fakeHost) Go(func())                        { panic("no shipment is expected") }
func (f *fakeHost) Busy() bool                       { return f.busy }
func (f *fakeHost) ClearsBacklog(time.Duration) bool { return f.busy && f.backlog }
func (f *fakeHost) Abstains(uint32) bool             { return false }
func (f *fakeHost) ClosedStore(uint32) time.Time     { return time.Time{} }
func (f *fakeHost) Wake()                            {}
func (f *fakeHost) Flushes() int64                   { return f.flushes }
func (f *fakeHost) ChargeWrites(int)                 {}
func (f *fakeHost) HasRoom() bool                    { return true }
func (f *fakeHost) Enter() bool                      { return f.TryLock() }
func (f *fakeHost) Leave(*mesh.Batch)                { f.Unlock() }
func (f *fakeHost) Obey()                            {}
func (f *fakeHost) Pull(seat paxos.Seat, probe, _ bool, _ *store.Range) {
	f.pulls.replica.Pull(seat, probe)
}
func (f *fakeHost) SolicitAgain()                     {}
func (f *fakeHost) Ingest(*store.Table, uint64) error { return errors.ErrUnsupported }

func (f *fakeHost) Merge(_ *mesh.Batch, page *replica.Message) int {
	f.pulls.replica.Receive(page)
	return len(f.pulls.replica.Effects().Learned)
}

// loneReplica starts a blank replica of a group of three, with a permit to form it.
func loneReplica(t *testing.T) *Group {
	layout, _, err := topology.New([]topology.Node{
		{Name: "a", Address: "a:7400"}, {Name: "b", Address: "b:7400"}, {Name: "c", Address: "c:7400"},
	}, 1)
	if err != nil {
		t.Fatal(err)
	}
	self := layout.Nodes[0]
	m := mesh.New(t.Context(), self, nil, slog.New(slog.DiscardHandler))
	m.Links = &fakeLinks{up: func(uint32) bool { return false }, brokeWithin: func(uint32, time.Duration) bool { return false }}
	s, err := store.Open(store.Options{
		Dir: t.TempDir(), Cluster: layout.Cluster, Node: self.ID, NodeName: self.Name, FS: pebblefs.NewMem(), CounterDir: t.TempDir(), Logger: m.Log,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	cfg, _ := layout.Group(0).Replica(self.ID)
	cfg.Boot, cfg.Disk = 1, 1
	saved, evidence := s.Group(0).Saved()
	r, h := replica.Start(cfg, s.Group(0), saved, evidence), &fakeHost{layout: layout}
	r.Permit(cfg.Disk)
	h.pulls = new(New(m, h, h).NewGroup(h, 0, r, s.Group(0)))
	return h.pulls
}

func (g *Group) fakeHost() *fakeHost { return g.owner.(*fakeHost) }

// pageFrom hands a replica the last page of another seat.
func (g *Group) pageFrom(seat paxos.Seat, page replica.PullReply) {
	header := g.replica.Header()
	page.End = true
	g.TakePage(g.node.Outbox.Begin(), &replica.Message{
		Kind: replica.Page, From: header.Epoch[seat].Holder, Seat: seat, Epoch: header.Epoch,
		Pull: replica.PullRequest{Boot: header.Epoch[header.Seat].Boot, Doubts: replica.NoDoubts}, Page: &page,
	})
}

// loneVoter returns a replica that has founded a group of three, and the other seats.
func loneVoter(t *testing.T) (g *Group, b, c paxos.Seat) {
	g = loneReplica(t)
	g.fakeLinks().up = func(uint32) bool { return true }
	b, c = (g.replica.Header().Seat+1)%3, (g.replica.Header().Seat+2)%3
	g.pageFrom(b, replica.PullReply{})
	g.pageFrom(c, replica.PullReply{})
	return g, b, c
}

func (*fakeHost) LacksRoomToLearn(uint32) bool { return false }
func (f *fakeHost) IsStarved(id uint32) bool   { return id == f.starved }
func (*fakeHost) MeasureRoom()                 {}
