package host

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// group wraps a replica, which is a pure state machine, with a lock, timers, and a record of who waits for each
// answer.
type group struct {
	host *host
	node *machine
	id   uint32
	disk *store.Group

	refusal atomic.Pointer[refusal]

	mu      sync.Mutex
	replica *replica.Replica
	memory  *memory
	closed  bool
	queued  replica.Urgency // the urgency with which it is in the flusher's queue; Clean if it is not
	// flushing is the batch of the flush in progress.
	flushing []replica.Write
	// epoch is the epoch in the last header that went into a flush. newEpoch is set until that flush ends.
	epoch    replica.Epoch
	newEpoch bool
	voters   replica.VotersMet

	lastRequest replica.RequestID
	asks        map[replica.RequestID]ask
	open        map[string]*openSlot
	rivals      rivals

	copying       copying
	displacements displacements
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
func (g *group) leave(out *mesh.Batch) {
	g.apply(out)
	g.mu.Unlock()
}

// apply carries out the replica's effects, and returns how many decisions it has
// learned. What could block or come back to this group waits for the output batch's end.
func (g *group) apply(out *mesh.Batch) (learned int) {
	effects := g.replica.Effects()
	for i := range effects.Messages {
		g.send(out, &effects.Messages[i])
	}
	for _, answer := range effects.Answers {
		g.answer(out, answer)
	}
	var settled []string // slots for which proposals are parked
	for _, entry := range effects.Learned {
		g.node.cfg.Calls.HearOfDecision(entry.Slot)
		if s := g.open[entry.Slot]; s != nil && len(s.parked) > 0 {
			settled = append(settled, entry.Slot)
		}
	}
	for _, slot := range effects.Conflicts {
		g.node.Log.Error("a slot has conflicting decisions, and is refused until a recovery; see 'verdict conflicts'", "slot", slot, "group", g.id)
		g.node.cfg.Calls.HearOfDecision(slot)
	}
	if effects.Displaced {
		g.noteDisplaced(time.Now())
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
	for slot, s := range g.open {
		g.node.Timers.Stop(&s.timer)
		g.sendAbandoned(out, slot) // the node's links may stay up, and then nothing else would show it
		for _, p := range s.parked {
			out.Answer(p.asker, replica.Refused, "")
		}
	}
}

// Request is a proposal, or else a read.
type Request struct {
	Slot     string
	Propose  bool
	Proposal paxos.Proposal
}

// Ask is a request to the replica of one group, and where its answer goes.
type Ask struct {
	Request
	mesh.Ticket
}

// AskAll hands each request to its group's replica, and may reorder them. If there is no replica, or it could not
// finish a round, the request is refused at once, so that the asker can try another. AskAll never blocks on the disk,
// but an answer may be delayed by it without limit or never come, so the asker needs a timer.
func (rs *Replicas) AskAll(out *mesh.Batch, asks []Ask) {
	for i := range asks {
		a := &asks[i]
		if g := rs.group(a.Group); g.enter() {
			g.take(out, &a.Request, a.Ticket)
			g.leave(out)
		} else {
			out.Answer(a.Ticket, replica.Refused, "")
		}
	}
}

// take hands a request to the replica, now or once its record is in memory.
func (g *group) take(out *mesh.Batch, req *Request, from mesh.Ticket) {
	if !g.replica.Voting() || g.inMemory(req.Slot) {
		g.askOrRefuse(out, req, from)
		return
	}
	later := *req
	l := g.lookUp(func(out *mesh.Batch) { g.askOrRefuse(out, &later, from) }, req.Slot)
	l.asker = from
	l.start(out, g.host.records)
}

func (g *group) askOrRefuse(out *mesh.Batch, req *Request, from mesh.Ticket) {
	switch {
	case !g.canRunRound() && !g.replica.Knows(req.Slot), !g.voters.MayTell(g.replica) && g.replica.Knows(req.Slot):
		out.Answer(from, replica.Refused, "")
	case req.Propose && g.rivalAtWork(req.Slot) && g.replica.Voting() && !g.replica.Knows(req.Slot) && !g.proposes(req.Slot):
		g.park(req, from)
	case g.jams(req):
		out.Answer(from, replica.Refused, mesh.LinksFull)
	default:
		g.ask(req, from)
	}
}

// AskIfDecided is like AskAll if the replica has the slot's decision in memory. Otherwise it does nothing, and
// returns false.
func (rs *Replicas) AskIfDecided(out *mesh.Batch, req *Request, from mesh.Ticket) bool {
	g := rs.group(from.Group)
	if !g.enter() {
		return false
	}
	defer g.leave(out)
	known := g.voters.MayTell(g.replica) && g.replica.Knows(req.Slot)
	if known {
		g.ask(req, from)
	}
	return known
}

// deliver hands a message to the replica, whose records must be in memory.
func (g *group) deliver(m *replica.Message) {
	g.replica.Receive(m)
	g.voters.Meet(g.replica, m)
}

// canRunRound reports whether this replica's links and disk would let a round finish. A slow disk does not delay a
// round, since the others' votes make a majority, except while all messages wait for a flush of the header
// (replica.Replica.Gated). The group must be entered.
func (g *group) canRunRound() bool {
	flusher := g.host.flusher
	if flusher.stalled() || g.replica.Gated() && flusher.flushTime() > mesh.Patience {
		return false
	}
	return g.reachesMajority()
}

// reachesMajority reports whether a majority of the seats are in reach, leaving out those that said in their last
// page that they do not vote, and those whose disks hang. The return of either is soon known.
func (g *group) reachesMajority() bool {
	epoch, reached := g.replica.Header().Epoch, 0
	for seat, incarnation := range epoch[:epoch.Size()] {
		s := &g.copying.seats[seat]
		inReach := incarnation.Holder == g.node.ID || g.node.Up(incarnation.Holder) && (s.heard.IsZero() || s.voting())
		if inReach && !g.node.cannotFlush(incarnation.Holder) {
			reached++
		}
	}
	return reached >= paxos.Majority(epoch.Size())
}

// ask is a request that the replica has not answered yet.
type ask struct {
	slot     string
	proposes bool
	proposal paxos.Proposal
	asker    mesh.Ticket
	since    time.Time
}

// ask hands a request to the replica. The group must be entered, and the slot in memory.
func (g *group) ask(req *Request, from mesh.Ticket) {
	g.lastRequest++
	id := g.lastRequest
	a := ask{slot: req.Slot, proposes: req.Propose, proposal: req.Proposal, asker: from, since: time.Now()}
	if req.Propose {
		g.host.flusher.charge(len(req.Slot) + len(req.Proposal.Value))
		g.replica.ProposeUnder(g.node.security(req.Proposal.Key), id, req.Slot, req.Proposal)
	} else {
		g.replica.Read(id, req.Slot)
	}
	if g.replica.Open(req.Slot) {
		s := g.openSlot(req.Slot)
		s.asks, s.prepared = append(s.asks, id), s.prepared || req.Propose
	}
	g.asks[id] = a
}

func (g *group) answer(out *mesh.Batch, answer replica.Answer) {
	a := g.asks[answer.Request]
	delete(g.asks, answer.Request)
	out.Answer(a.asker, answer.Outcome, answer.Decision.Value)
	g.closeIfDone(out, a.slot)
}

// Large reports whether the request's messages may be large. Their ballot and epoch take up to envelope bytes.
func (r *Request) Large() bool {
	const envelope = 160
	return len(r.Slot)+len(r.Proposal.Owner)+len(r.Proposal.Key)+len(r.Proposal.Value)+envelope >= peer.Large
}

// jams reports whether a request would begin a round that the links have no room for. The group must be entered.
func (g *group) jams(req *Request) bool {
	return req.Large() && !g.replica.Knows(req.Slot) && !g.proposes(req.Slot) && g.node.MajorityNeeds(g.node.Map().Groups[g.id], mesh.Jammed)
}

// waitsForLinks reports whether what a round has sent a while ago is more likely to be in a queue than lost.
func (g *group) waitsForLinks(while time.Duration) bool {
	return while < 2*mesh.Patience && g.node.MajorityNeeds(g.node.Map().Groups[g.id], mesh.Queues)
}
