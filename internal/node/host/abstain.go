package host

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/copying"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store"
)

// A node whose disk is full or has hung still answers probes as a voter, and one whose store is closed answers
// none, so its last answer stands. Either would be counted towards a majority that does not exist. Such a node
// therefore tells its neighbours, and the nodes that pass it calls, that it abstains. A healthy cluster sends nothing.
// This may change when a call is refused or a seat is claimed, and never an answer.
//
// An idle node would not notice that its disk had hung or filled, so it probes the disk once a second.

const (
	// hungDisk is longer than any flush or read that a caller still waits for.
	hungDisk = 2 * time.Second
	// abstentionLasts is how long a node is believed when it says that it abstains.
	abstentionLasts = 4 * copying.AbstainInterval
	// diskProbeInterval is the pause between two probes of a disk that is well.
	diskProbeInterval = time.Second

	topicAbstains = "abstains"
)

// abstention is the latest that a node has said of that.
type abstention struct {
	at          time.Time
	cannotFlush bool
	drained     bool
	process     uint64    // that said so
	closed      time.Time // when it last said that its store was closed. What its replicas said before is out of date.
}

// abstentions holds them by node.
type abstentions struct {
	last    atomic.Pointer[map[uint32]abstention] // is replaced and never changed, since every request reads it
	mu      sync.Mutex                            // held to replace it
	telling sync.Mutex                            // keeps this node's own announcements in order
}

func (a *abstentions) of(node uint32) abstention { return (*a.last.Load())[node] }

func (n *machine) hearAbstention(question []byte) ([]byte, error) {
	a, r := &n.abstentions, wire.NewReader(question)
	node, closed, cannotFlush, drained := r.Uint32(), r.Bool(), r.Bool(), r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	last := maps.Clone(*a.last.Load())
	said := last[node]
	if said.at, said.cannotFlush = time.Now(), cannotFlush; closed {
		said.closed = said.at
	}
	said.drained, said.process = drained, n.Links.Process(node)
	last[node] = said
	a.last.Store(&last)
	return nil, nil
}

// Abstains reports whether a node, which may be this one, is known to have a disk that it cannot vote with, or to be drained or lost.
func (rs *Replicas) Abstains(id uint32) bool {
	n := rs.node
	if id != n.ID {
		return time.Since(n.abstentions.of(id).at) < abstentionLasts
	}
	h := rs.host.Load()
	return h == nil || h.full() || h.hung() || rs.IsDrained(id) || rs.IsLost(id)
}

// full reports whether the disk has no room for a vote.
func (h *host) full() bool { return h.flusher.full.Load() || h.probe.full.Load() }

// cannotFlush reports whether a node, which may be this one, is known to have a disk whose flushes do not end.
// One whose reads hang may still vote for new slots.
func (n *machine) cannotFlush(id uint32) bool {
	if id == n.ID {
		h := n.replicas.host.Load()
		return h != nil && h.flusher.running() > hungDisk
	}
	said := n.abstentions.of(id)
	return said.cannotFlush && time.Since(said.at) < abstentionLasts
}

// hung reports whether the disk has long left a flush, the reads of records or a probe unanswered.
func (h *host) hung() bool {
	return max(h.flusher.running(), h.records.StuckFor(), h.probing()) > hungDisk && !h.full()
}

// diskProbe is what probeDisk has found.
type diskProbe struct {
	// began is when the call began that has yet to succeed, as a time since host.began, or 0 if there is none.
	began atomic.Int64
	full  atomic.Bool
}

// probing returns how long the disk has left a probe unanswered, or has failed it.
func (h *host) probing() time.Duration {
	if began := time.Duration(h.probe.began.Load()); began != 0 {
		return time.Since(h.began) - began
	}
	return 0
}

// probeDisk reads the disk until ctx ends, and writes to it as well while nothing else does.
func (h *host) probeDisk(ctx context.Context) {
	probe := h.store.NewProbe()
	defer func() { _ = probe.Close() }()
	pass := func(call func() error) {
		h.probe.began.Store(int64(time.Since(h.began)))
		defer h.probe.began.Store(0)
		for logged := false; ; {
			err := call()
			if h.probe.full.Store(errors.Is(err, store.ErrFull)); err == nil || !sleep.For(ctx, fullRetry) {
				return
			}
			if !logged {
				h.node.Log.Warn("a probe of the disk failed; this node counts as no voter for as long as that goes on", "error", err)
				logged = true
			}
		}
	}
	for sleep.For(ctx, diskProbeInterval) {
		if h.flusher.idleFor() > diskProbeInterval/2 {
			pass(probe.Write)
		}
		pass(probe.Read)
		h.MeasureRoom()
	}
}

// AnnounceAbstention tells the connected nodes whenever this node abstains, until ctx ends.
func (rs *Replicas) AnnounceAbstention(ctx context.Context) {
	n := rs.node
	for last := rs.host.Load(); sleep.For(ctx, copying.AbstainInterval); {
		h := rs.host.Load()
		closed := h == nil || h != last // perhaps only for a moment
		if last = h; closed || rs.Abstains(n.ID) {
			n.tellAbstention(closed)
		}
	}
}

func (n *machine) tellAbstention(closed bool) {
	n.abstentions.telling.Lock()
	defer n.abstentions.telling.Unlock()
	question, out := n.abstention(closed), n.Outbox.Begin()
	defer out.End()
	for _, id := range n.Peers.AllConnected() {
		n.RPC.Tell(out, id, topicAbstains, question)
	}
}

// abstention encodes what this node says of itself.
func (n *machine) abstention(closed bool) []byte {
	b := wire.AppendBool(wire.AppendBool(wire.AppendUint(nil, uint64(n.ID)), closed), n.cannotFlush(n.ID))
	return wire.AppendBool(b, n.orders.drained.Load())
}
