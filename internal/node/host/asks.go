package host

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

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

// AskAll hands each request to its group's replica, and may reorder or overwrite them. If there is no replica, or it could not
// finish a round, the request is refused at once, so that the asker can try another. AskAll never blocks on the disk,
// but an answer may be delayed by it without limit or never come, so the asker needs a timer.
func (rs *Replicas) AskAll(out *mesh.Batch, asks []Ask) {
	h := rs.host.Load()
	if h != nil {
		h.repair.NoteCaller()
	}
	proposalsFirst(asks)
	runs := h.makeRuns(out, asks)
	defer runs.end()
	w := spareWarmed.Get().(*warmed)
	defer w.release()
	for i := range asks {
		if i%Run == 0 {
			w.warmAsks(h, asks[i:min(i+Run, len(asks))])
		}
		a := &asks[i]
		if g := w.groups[i%Run]; g.enterFor(out) {
			if g.memory.hint = w.hints[i%Run]; !a.Propose && g.tells(a.Slot) {
				runs.passOver(a)
				g.ask(&a.Request, a.Ticket)
			} else if !runs.add(g, a) && !g.defers(a) {
				g.take(out, &a.Request, a.Ticket)
			}
			g.memory.hint = nil
			g.leave(out)
		} else {
			out.Answer(a.Ticket, replica.Refused, "")
		}
	}
}

// proposalsFirst keeps the order of the proposals. A read can wait behind a proposal's run, while a proposal that followed a read
// of its slot would have to go in single messages.
func proposalsFirst(asks []Ask) {
	proposals := 0
	for i := range asks {
		if !asks[i].Propose {
			continue
		}
		if i != proposals {
			asks[i], asks[proposals] = asks[proposals], asks[i]
		}
		proposals++
	}
}

// tells reports whether the replica would answer for a slot at once, and may. The group must be entered.
func (g *group) tells(slot string) bool { return g.replica.Knows(slot) && g.voters.MayTell(g.replica) }

// isNew reports whether the replica votes, and is known to have nothing about a slot. The group must be entered.
func (g *group) isNew(slot string) bool {
	record, known := g.replica.Record(slot)
	return known && !record.Decided && record == paxos.Record{} && g.replica.Voting() && g.open.Find(slot) < 0
}

// take hands a request to the replica, now or once its record is in memory.
func (g *group) take(out *mesh.Batch, req *Request, from mesh.Ticket) {
	if g.replica.HasVoteInRun(req.Slot) && g.canRunRound() {
		g.park(req, from).behindRun = true // for the decision, which is nearly always on its way: the slot then need not leave its run
		return
	}
	g.leaveRun(req.Slot) // first, since only the run may have its record in memory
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
	g.leaveRun(req.Slot)
	switch known := g.replica.Knows(req.Slot); {
	case known && g.voters.MayTell(g.replica):
		g.ask(req, from)
	case known || !g.canRunRound():
		out.Answer(from, replica.Refused, "")
	case req.Propose && g.replica.Voting() && g.isCutOff():
		g.giveWay(out, g.park(req, from), time.Now())
	case req.Propose && g.rivalAtWork(req.Slot) && g.replica.Voting() && !g.proposes(req.Slot):
		g.park(req, from)
	default:
		g.ask(req, from)
	}
}

// AskIfDecided is like AskAll if the replica has the slot's decision in memory. Otherwise it does nothing, and
// returns false.
func (rs *Replicas) AskIfDecided(out *mesh.Batch, req *Request, from mesh.Ticket) bool {
	g := rs.group(from.Group)
	if !g.enterFor(out) {
		return false
	}
	defer g.leave(out)
	if !g.tells(req.Slot) {
		return false
	} else if record, _ := g.replica.Record(req.Slot); record.IsVoid() {
		return false // sealedUndated may refuse, and this asker could not try another replica
	}
	g.ask(req, from)
	return true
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
// page that they do not vote, those whose disks hang, and those that are drained. The return of each is soon known.
func (g *group) reachesMajority() bool {
	epoch, reached := g.replica.Epoch(), 0
	for seat, incarnation := range epoch[:epoch.Size()] {
		if g.node.couldVote(incarnation.Holder) && (incarnation.Holder == g.node.ID || g.copying.MayVote(paxos.Seat(seat))) {
			reached++
		}
	}
	return reached >= paxos.Majority(epoch.Size())
}

// couldVote is the part of that which is the same for all of a node's replicas.
func (n *machine) couldVote(id uint32) bool {
	return (id == n.ID || n.Up(id)) && !n.cannotFlush(id) && !n.replicas.IsDrained(id)
}

// ask is a request that the replica has not answered yet, and whose slot is not in a run.
type ask struct {
	id       replica.RequestID // 0 in a free place
	slot     string
	open     *openSlot // nil if it is answered at once
	proposes bool
	asker    mesh.Ticket
	since    time.Time
}

// asks holds each request at the place that its id gives, modulo the table's size. Ids whose place is taken are skipped.
type asks struct {
	last    replica.RequestID
	waiting int
	places  []ask // a power of two, and at most half full
}

// keptAsks bounds the places that an idle group keeps.
const keptAsks = 64

func (as *asks) place(id replica.RequestID) *ask { return &as.places[int(id)&(len(as.places)-1)] }

// newID returns an id that has never been used.
func (as *asks) newID() replica.RequestID {
	for as.last++; as.waiting > 0 && as.place(as.last).id != 0; {
		as.last++
	}
	return as.last
}

// add returns a new request, which is valid until the next add. Only an id from before other requests can find its place taken.
func (as *asks) add(id replica.RequestID) *ask {
	for as.waiting++; 2*as.waiting > len(as.places) || as.place(id).id != 0; {
		old := as.places
		as.places = make([]ask, max(2*len(old), 2))
		for _, a := range old {
			if a.id != 0 {
				*as.place(a.id) = a
			}
		}
	}
	a := as.place(id)
	a.id = id
	return a
}

// get returns a request, or the zero ask if it has ended.
func (as *asks) get(id replica.RequestID) ask {
	if as.waiting == 0 || as.place(id).id != id {
		return ask{}
	}
	return *as.place(id)
}

// end is get, and forgets the request.
func (as *asks) end(id replica.RequestID) ask {
	a := as.get(id)
	if a.id != 0 {
		*as.place(id) = ask{}
		if as.waiting--; as.waiting == 0 && len(as.places) > keptAsks {
			as.places = nil
		}
	}
	return a
}

// ask hands a request to the replica. The group must be entered, and the slot in memory.
func (g *group) ask(req *Request, from mesh.Ticket) {
	a := g.asks.add(g.asks.newID())
	if a.slot, a.proposes, a.asker = req.Slot, req.Propose, from; req.Propose {
		g.replica.ProposeUnder(g.node.security(req.Proposal.Key), a.id, req.Slot, req.Proposal)
	} else {
		g.replica.Read(a.id, req.Slot)
	}
	if g.replica.Open(req.Slot) {
		a.since = time.Now()
		s := g.openSlot(req.Slot, a.since)
		if req.Propose {
			g.host.flusher.charge(len(req.Slot) + len(req.Proposal.Value))
			if !s.prepared {
				g.timeRound(s, a.since.Sub(g.host.began))
				g.noteProposal(req.Slot, a.since.Sub(g.host.began))
			}
		}
		a.open, s.asks, s.prepared = s, append(s.asks, a.id), s.prepared || req.Propose
	}
}

func (g *group) answer(out *mesh.Batch, answer *replica.Answer) {
	a := g.asks.end(answer.Request)
	outcome, value := answer.Outcome, answer.Decision.Value
	if outcome == replica.Sealed && stream.IsUndated(a.slot) {
		outcome, value = g.sealedUndated(a.slot)
	}
	if out.Answer(a.asker, outcome, value); a.open != nil {
		if a.open.timed != 0 && a.proposes {
			g.host.phases.end(a.open.timed, time.Since(g.host.began))
		}
		g.tellTap(a.open.slot, answer)
		g.closeIfDone(out, a.open)
	}
}

// MayHaveBeenDeleted is the value of an answer Sealed that a client must be given as Retired: see [stream.MayHaveBeenDeleted].
// The outcome stays, since a seal's sweep and an import would take Retired for a marker.
const MayHaveBeenDeleted = "may have been deleted"

// sealedUndated returns the answer for such a name as 2027/01/ID. A replica may have missed a retirement, so it leaves the answer to
// the others until it has the seal, and has copied a majority since. A sweep begins only then, and so is not held up.
func (g *group) sealedUndated(slot string) (replica.Outcome, string) {
	markers := g.replica.Markers()
	if stream.MayHaveBeenDeleted(slot, markers) {
		return replica.Sealed, MayHaveBeenDeleted
	} else if markers.Stage(slot) == seal.Sealed {
		return replica.Sealed, ""
	} else if _, copied := g.replica.BeginSweep(seal.Slot(slot)); copied {
		return replica.Sealed, ""
	}
	return replica.Refused, ""
}

// Large reports whether the request's messages may be large. Their ballot and epoch take up to envelope bytes.
func (r *Request) Large() bool {
	const envelope = 160
	return r.size()+envelope >= peer.Large
}

func (r *Request) size() int {
	return len(r.Slot) + len(r.Proposal.Owner) + len(r.Proposal.Key) + len(r.Proposal.Value)
}

// RepeatNews calls HearOfDecision if the replica would answer for the slot by itself, now or once it has read the record.
func (rs *Replicas) RepeatNews(out *mesh.Batch, slot string) {
	g := rs.group(rs.node.Map().GroupOf(slot))
	if !g.enterFor(out) {
		return
	}
	defer g.leave(out)
	if g.replica.Voting() {
		g.lookUp(func(*mesh.Batch) {
			if g.replica.Knows(slot) {
				g.node.cfg.Calls.HearOfDecision(slot)
			}
		}, slot).start(out, g.host.records)
	}
}
