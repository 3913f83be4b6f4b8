package host

import (
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
)

// What package copying needs of the host, the flusher and a group.

// fetchBacklog is the backlog of writes at which fetching pauses, so that
// the votes that share a flush with copied records do not wait long.
const fetchBacklog = 1 << 20

// HasRoom implements copying.Flusher.
func (f *flusher) HasRoom() bool {
	if f.backlog.Load() > fetchBacklog || f.stalled() {
		f.Wake()
		return false
	}
	return true
}

func (f *flusher) Flushes() int64         { return f.ended.Load() }
func (f *flusher) ChargeWrites(count int) { f.add(count * writeOverhead) }

// Groups implements copying.Host.
func (h *host) Groups() (groups []*copying.Group) {
	for _, g := range h.all() {
		groups = append(groups, &g.copying)
	}
	return groups
}

func (h *host) Map() *topology.Map                { return h.node.Map() }
func (h *host) Go(task func())                    { h.tasks.Go(task) }
func (h *host) Busy() bool                        { return h.node.cfg.Calls.Busy() }
func (h *host) Abstains(node uint32) bool         { return h.node.replicas.Abstains(node) }
func (h *host) IsStarved(node uint32) bool        { return h.node.replicas.IsStarved(node) }
func (h *host) ClosedStore(node uint32) time.Time { return h.node.abstentions.of(node).closed }

func (h *host) ClearsBacklog(while time.Duration) bool {
	return h.node.cfg.Calls.BusyWithin(while) && h.node.cfg.Store.Backlogged()
}

// owner is a group as a copying.Owner.
type owner struct{ *group }

func (g owner) Lock()                 { g.mu.Lock() }
func (g owner) Unlock()               { g.mu.Unlock() }
func (g owner) Enter() bool           { return g.enter() }
func (g owner) Leave(out *mesh.Batch) { g.leave(out) }
func (g owner) Obey()                 { g.obey() }

func (g owner) SolicitAgain() {
	g.replica.LeaveRuns()
	g.takeLeft()
	g.solicitAgain()
}

func (g owner) Pull(seat paxos.Seat, probe, ripeOnly bool, held *store.Range) {
	g.memory.ripeOnly, g.memory.held = ripeOnly, held
	g.replica.Pull(seat, probe)
	g.memory.held = nil
}

// fill has a page read and sent. One that compares a range waits for its turn, and must not keep a reader from the others meanwhile.
func (p *blankPage) fill() {
	h := p.group.host
	if !store.HasRange(replica.Summary(p.Page.Next)) {
		h.pages.Add(p, false)
		return
	}
	type question struct {
		from  uint32
		boot  uint64
		after replica.Cursor
	}
	asked := question{p.To, p.Pull.Boot, p.Pull.After}
	if _, again := p.group.comparing.LoadOrStore(asked, nil); again {
		return // the first page will do for both, and a source that is late must not get more work for it
	}
	h.Go(func() {
		err := h.repair.ReadInTurn(func(pause func()) error { p.read(pause); return nil })
		if p.group.comparing.Delete(asked); err == nil {
			out := h.node.Outbox.Begin()
			defer out.End()
			p.Finish(out)
		}
	})
}

func (g owner) Merge(out *mesh.Batch, page *replica.Message) (learned int) {
	g.deliver(page)
	return g.apply(out)
}

// hearNews has the replicas that another node names probe it.
func (n *machine) hearNews(question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	for from := r.Uint32(); r.Len() > 0; {
		if g := n.replicas.group(r.Uint32()); g.enter() {
			g.copying.ProbeSoon(from)
			g.mu.Unlock()
		}
	}
	n.replicas.WakeRepair()
	return nil, r.Finish()
}
