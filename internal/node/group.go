package node

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// group is a replica with what it needs of the impure world: a lock, timers,
// and a note of who waits for each answer.
type group struct {
	host *host
	node *hostConfig
	id   uint32
	disk *store.Group

	refusal atomic.Pointer[refusal]

	mu      sync.Mutex
	replica *replica.Replica
	memory  *memory
	closed  bool
	queued  replica.Urgency // how it stands in the flusher's queue
	// flushing is the batch of the flush in progress.
	flushing []replica.Write
	// epoch is the last that went into a flush, and newEpoch is set until that ends.
	epoch    replica.Epoch
	newEpoch bool

	lastRequest replica.RequestID
	asks        map[replica.RequestID]ask
	open        map[string]*openSlot
	rivals      rivals

	copying copying
}

func newGroup(h *host, id uint32, m *memory, r *replica.Replica) *group {
	return &group{
		host: h, node: h.node, id: id, disk: m.disk, memory: m, replica: r, epoch: r.Header().Epoch,
		asks: map[replica.RequestID]ask{}, open: map[string]*openSlot{}, rivals: rivals{rounds: map[string]rival{}},
	}
}

// enter locks the group for an event, unless the group is nil or closed.
func (g *group) enter() bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	if g.closed {
		g.mu.Unlock()
		return false
	}
	return true
}

// leave carries out the effects of the events since enter, and unlocks.
func (g *group) leave(out *OutputBatch) {
	g.apply(out)
	g.mu.Unlock()
}

// apply carries out the replica's effects, and returns how many decisions it has
// learned. What could block or come back to this group waits for the output batch's end.
func (g *group) apply(out *OutputBatch) (learned int) {
	effects := g.replica.Effects()
	for i := range effects.Messages {
		g.send(out, &effects.Messages[i])
	}
	for _, answer := range effects.Answers {
		g.answer(out, answer)
	}
	var settled []string // slots for which proposals are parked
	for _, entry := range effects.Learned {
		g.node.Decided(entry.Slot)
		if s := g.open[entry.Slot]; s != nil && len(s.parked) > 0 {
			settled = append(settled, entry.Slot)
		}
	}
	for _, slot := range effects.Conflicts {
		g.node.Log.Error("a slot has conflicting decisions, and is refused until it is settled; see 'verdict conflicts'", "slot", slot, "group", g.id)
		g.node.Decided(slot)
	}
	if effects.Ballots > 0 {
		g.host.metrics.ballots.Add(float64(effects.Ballots))
	}
	if effects.Err != nil && !errors.Is(effects.Err, errCold) {
		g.host.fail(effects.Err)
	}
	if g.host.flusher.enqueue(g) {
		out.NeedFlush(g.host.flusher)
	}
	for _, slot := range settled {
		g.unpark(slot)
		g.apply(out)
	}
	return len(effects.Learned)
}

// beginFlush and endFlush are those of the replica. The group must be entered.
func (g *group) beginFlush() replica.Batch {
	batch := g.replica.BeginFlush()
	g.queued, g.flushing = replica.Clean, batch.Writes
	if batch.Header != nil && batch.Header.Epoch != g.epoch {
		g.epoch, g.newEpoch = batch.Header.Epoch, true
	}
	return batch
}

func (g *group) endFlush() {
	g.memory.flushed(g.flushing)
	g.flushing = nil
	g.replica.EndFlush()
	if g.newEpoch {
		g.newEpoch = false
		g.solicitAgain()
	}
}

// close refuses all that waits, and every later event.
func (g *group) close() {
	out := g.node.Outbox.Begin()
	defer out.End()
	if !g.enter() {
		return
	}
	defer g.mu.Unlock()
	g.closed = true
	for _, a := range g.asks {
		out.Answer(a.asker, replica.Refused, "")
	}
	for _, s := range g.open {
		s.timer.Stop()
		for _, p := range s.parked {
			out.Answer(p.asker, replica.Refused, "")
		}
	}
}
