package host

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// A node that returns votes at once, but would be a slow home: a new slot costs it reads of the disk until its filters are loaded,
// and it has yet to copy what it missed. While it is warming up it tells the other nodes so, and the clients that probe it. They go on
// asking other replicas first, as long as a group can do without it. Those stand in for it meanwhile (standins.go).

const (
	topicWarming = "warming"
	// A node says that it is warming up after each tick of its copying, but no more often than this.
	warmingInterval = 100 * time.Millisecond
	// warmingLasts is how long it is believed. A tick comes at least once a second.
	warmingLasts = 2 * time.Second
	// A node is warm while at most one in so many of its replicas is behind, so that it does not wait for the last few.
	behindOneIn = 16
)

// warmings holds when each other node last said that it was warming up, unless it has since said that it is warm.
type warmings struct {
	said atomic.Pointer[map[uint32]time.Time] // is replaced and never changed, since every call reads it
	mu   sync.Mutex                           // held to replace it
}

func (n *machine) hearWarming(question []byte) ([]byte, error) {
	w, r := &n.warmings, wire.NewReader(question)
	node, warming := r.Uint32(), r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	said := maps.Clone(*w.said.Load())
	if said[node] = time.Now(); !warming {
		delete(said, node)
	}
	w.said.Store(&said)
	return nil, nil
}

// Warming reports whether a node, which may be this one, is known to be warming up.
func (rs *Replicas) Warming(id uint32) bool {
	if id == rs.node.ID {
		h := rs.host.Load()
		return h != nil && h.warming.Load()
	}
	at, said := (*rs.node.warmings.said.Load())[id]
	return said && time.Since(at) < warmingLasts
}

// warmUp finds out whether its host is warming up. Only the repair loop uses it.
type warmUp struct {
	host    *host
	wasWarm bool // since the store opened
	told    time.Time
}

func (w *warmUp) update(now time.Time) {
	if now.Sub(w.told) < warmingInterval {
		return
	}
	h, warming := w.host, w.host.store.LoadsFilters() || w.isBehind()
	w.wasWarm = w.wasWarm || !warming
	if !h.warming.Swap(warming) && !warming {
		return
	}
	w.told = now
	question, out := wire.AppendBool(wire.AppendUint(nil, uint64(h.node.ID)), warming), h.node.Outbox.Begin()
	defer out.End()
	for _, id := range h.node.Peers.AllConnected() {
		h.node.RPC.Tell(out, id, topicWarming, question)
	}
}

// isBehind counts only replicas that would run both phases anyway, so a caller loses nothing by asking another.
func (w *warmUp) isBehind() bool {
	groups, behind := w.host.all(), 0
	for _, g := range groups {
		if !g.enter() {
			continue
		}
		r := g.replica
		if r.Voting() && (!w.wasWarm && r.CatchingUp() || r.Turns().PassedOver(r.Seat()) && !g.copying.IsLevel()) && g.reachesMajority() {
			behind++
		}
		g.mu.Unlock()
	}
	return behind*behindOneIn > len(groups)
}
