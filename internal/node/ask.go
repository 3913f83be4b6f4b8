package node

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// replicaRequest is a proposal, or else a read.
type replicaRequest struct {
	Slot     string
	Propose  bool
	Proposal paxos.Proposal
}

// Ask hands a request to the group's replica. If there is none, or it could not
// finish a round, the answer is a refusal at once, so that the asker loses no time.
// It never waits for the disk. The answer may, so the asker needs a timer.
func (rs *Replicas) Ask(out *OutputBatch, group uint32, req *replicaRequest, from Asker) {
	g := rs.group(group)
	if !g.enter() {
		out.Answer(from, replica.Refused, "")
		return
	}
	defer g.leave(out)
	g.take(out, req, from)
}

// take hands a request to the replica, now or once its record is in memory.
func (g *group) take(out *OutputBatch, req *replicaRequest, from Asker) {
	if !g.replica.Voting() || g.inMemory(req.Slot) {
		g.askOrRefuse(out, req, from)
		return
	}
	later := *req
	l := g.lookUp(func(out *OutputBatch) { g.askOrRefuse(out, &later, from) }, req.Slot)
	l.asker = from
	l.start(out, g.host.records)
}

func (g *group) askOrRefuse(out *OutputBatch, req *replicaRequest, from Asker) {
	switch {
	case !g.canRunRound() && !g.replica.Knows(req.Slot):
		out.Answer(from, replica.Refused, "")
	case req.Propose && g.rivalAtWork(req.Slot) && g.replica.Voting() && !g.replica.Knows(req.Slot) && !g.proposes(req.Slot):
		g.park(req, from)
	default:
		g.ask(req, from)
	}
}

// AskIfDecided is Ask if the replica has the slot's decision in memory, and otherwise returns false.
func (rs *Replicas) AskIfDecided(out *OutputBatch, group uint32, req *replicaRequest, from Asker) bool {
	g := rs.group(group)
	if !g.enter() {
		return false
	}
	defer g.leave(out)
	known := g.replica.Knows(req.Slot)
	if known {
		g.ask(req, from)
	}
	return known
}

// canRunRound reports whether this replica's links and disk would let a round
// finish. A slow disk holds up no round, except while the replica is gated.
// The group must be entered.
func (g *group) canRunRound() bool {
	flusher := g.host.flusher
	if flusher.stalled() || g.replica.Gated() && flusher.flushTime() > Patience {
		return false
	}
	header := g.replica.Header()
	size, reached := header.Epoch.Size(), 0
	for _, incarnation := range header.Epoch[:size] {
		if incarnation.Holder == g.node.ID || g.node.Up(incarnation.Holder) {
			reached++
		}
	}
	return reached >= paxos.Majority(size)
}

// ask is a request that the replica has not answered yet.
type ask struct {
	slot     string
	proposes bool
	asker    Asker
	since    time.Time
}

// ask hands a request to the replica. The group must be entered, and the slot in memory.
func (g *group) ask(req *replicaRequest, from Asker) {
	g.lastRequest++
	id := g.lastRequest
	a := ask{slot: req.Slot, proposes: req.Propose, asker: from, since: time.Now()}
	if req.Propose {
		g.host.flusher.charge(len(req.Slot) + len(req.Proposal.Value))
		g.replica.Propose(id, req.Slot, req.Proposal)
	} else {
		g.replica.Read(id, req.Slot)
	}
	if g.replica.Open(req.Slot) {
		s := g.openSlot(req.Slot)
		s.asks = append(s.asks, id)
	}
	g.asks[id] = a
}

func (g *group) answer(out *OutputBatch, answer replica.Answer) {
	a := g.asks[answer.Request]
	delete(g.asks, answer.Request)
	out.Answer(a.asker, answer.Outcome, answer.Decision.Value)
	g.closeIfDone(out, a.slot)
}
