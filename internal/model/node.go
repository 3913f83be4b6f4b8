package model

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/stamps"
)

// node is a machine: a disk, and the process that runs on it.
type node struct {
	group *group `check:"-"`
	id    int

	disk disk
	// backup is an earlier image, to which the disk may be put back.
	backup *image
	// losses is used with Scenario.LaterLosses: see later.go.
	losses losses
	// stamping is used with Scenario.Stamps and PutBack, and formed is then set once the search has begun: see stamps.go.
	stamping stamping
	formed   bool
	// other is the node's other machine, and spared is set once the node has gone to a spare one: see machines.go.
	other  *machine
	spared bool
	// boots numbers the process, and settled is the map that it started with.
	boots   uint8
	settled bool
	// returned is set at the old holder once a later map has given it its seat back.
	returned bool
	// edition is the map that the node has stored, and control is the coordinator's alone: see moves.go.
	edition edition
	control control
	// restored is set once the disk has gone back to its snapshot.
	restored bool
	// proposed and reads count what clients have asked here, in any process.
	proposed [len(slotNames)]uint8
	reads    uint8
	// unrecorded is a decision that a client was told, although the replica's record did not show it.
	unrecorded [len(slotNames)]paxos.Proposal
	// calm is set once the faults have stopped, after which timeouts cost nothing.
	calm bool
	// connected holds the nodes that reach each other in the calm.
	connected nodeSet

	process
}

// process is what a crash loses.
type process struct {
	replica *replica.Replica
	// keeper has the stamps, and saving those whose save has begun.
	keeper *stamps.Keeper
	saving *stamps.Book
	// answered is for a roll call: see export.go.
	answered nodeSet
	// shown is set once anything outside the process may hold its boot id.
	shown bool
	// idle is set if the map gives the node no replica.
	idle bool
	// rehomed is set once it has learned of the new homes.
	rehomed bool
	// table is the page that it is putting on its disk as a table, if any.
	table packet
	// sweep waits for its read, or to be ended, and latePage is the last page sent: see sealing.go.
	sweep    *replica.Sweep
	latePage *replica.Message

	// runs are sorted by id.
	runs []knownRun

	lastID   replica.RequestID
	requests []request // those not yet answered
	// timers marks the slots for which the replica has asked for a timeout. Only
	// progress depends on that; safety must survive a timeout at any moment.
	timers [len(slotNames)]bool
}

// request is a client's proposal or read.
type request struct {
	id       replica.RequestID
	slot     string
	proposal paxos.Proposal // zero for a read
	read     uint8          // its number at this node
}

func (n *node) start(evidence replica.Standing) {
	cfg := n.group.config(n.id, n.settled)
	if n.returned {
		cfg.Term = returnTerm
	}
	if n.group.Steps {
		mapped, runs := n.group.row(n.edition).Replica(cfg.Self)
		if !runs {
			n.startIdle()
			return
		}
		cfg.Term, cfg.Holders, cfg.Learner = mapped.Term, mapped.Holders, mapped.Learner
	}
	cfg.Boot, cfg.Reticent, cfg.Stamped = bootID(n.boots), n.group.Reticent, n.group.Introductions
	saved := &n.disk.durable
	saved.evidence, cfg.Disk = max(saved.evidence, evidence), saved.id()
	cfg.Markers = saved.markers.read()
	n.process = process{requests: []request{}, runs: []knownRun{}, replica: replica.Start(cfg, &n.disk, saved.savedHeader(), saved.evidence)}
	n.openStamps(evidence)
	n.permitAtStart()
	n.noteClaim()
}

// restart loses the process and whatever is not durable. A new id would only
// multiply the states if nothing can hold the old one.
func (n *node) restart(evidence replica.Standing) {
	if n.shown {
		n.boots++
	}
	n.disk.endFlush(false)
	n.start(evidence)
}

// noteClaim notes an incarnation that bears this process's id.
func (n *node) noteClaim() {
	header := n.replica.Header()
	n.shown = n.shown || header.Epoch[header.Seat].Boot == bootID(n.boots)
}

func (n *node) open(r request) replica.RequestID {
	n.shown = true
	n.lastID++
	r.id = n.lastID
	n.requests = append(n.requests, r)
	return r.id
}

// close forgets a request that was answered or given up.
func (n *node) close(id replica.RequestID) request {
	i := slices.IndexFunc(n.requests, func(r request) bool { return r.id == id })
	if i < 0 {
		panic(fmt.Sprintf("an answer to request %d, which is not waiting for one", id))
	}
	r := n.requests[i]
	n.requests = slices.Delete(n.requests, i, i+1)
	return r
}

// Receive implements check.Node.
func (n *node) Receive(env *check.Env, from int, message any) {
	if p, ok := message.(runPacket); ok {
		n.receiveRun(env, p)
		return
	}
	if n.group.LaterLosses > 0 && n.receiveLoss(from, message.(packet)) {
		return
	}
	if n.group.Recovery && n.receiveMerging(env, from, message.(packet)) {
		return
	}
	if n.group.Steps && (n.receiveStep(env, from, message.(packet)) || n.idle) {
		return
	}
	if n.group.Tables && n.receiveTable(message.(packet)) {
		return
	}
	if n.group.waits() && !n.calm && n.savingHeader() {
		return // it stays in the network
	}
	if n.group.stamped() {
		if message = n.admit(env, from, message.(packet)); message == packet("") {
			return
		}
	}
	m := n.group.decode(message)
	m.From, m.To = nodeID(from), nodeID(n.id)
	n.handle(env, func() { n.replica.Receive(&m) })
}

// savingHeader reports whether a new epoch, standing or marker waits for a flush.
func (n *node) savingHeader() bool {
	if n.disk.flushing == nil && n.replica.Urgency() != replica.Urgent {
		return false
	}
	header, saved := n.replica.Header(), n.disk.durable.savedHeader()
	saved.Cursors = header.Cursors
	return header != saved || n.replica.Markers().StageOf(span) != n.disk.durable.stage()
}

// handle gives the replica an event, and carries out its effects.
func (n *node) handle(env *check.Env, event func()) {
	voted, retired, sought := n.replica.Voting(), n.replica.Retired(), n.replica.SeeksWitnesses()
	event()
	n.flushPromptly(env)
	n.noteClaim()
	if !voted && n.replica.Voting() {
		env.Reach(goalCaughtUp)
	}
	if !retired && n.replica.Retired() {
		env.Reach(goalRetired)
		if n.lostSeats().Has(n.replica.Header().Seat) {
			env.Reach(goalHeardEnd)
		}
	}
	if sought && n.replica.Voting() {
		env.Reach(goalResumed)
	}
	effects := n.replica.Effects()
	for i := range effects.Messages {
		n.send(env, &effects.Messages[i])
	}
	for _, slot := range effects.Timers {
		n.timers[slotIndex(slot)] = n.group.Progress
	}
	for _, entry := range effects.Learned {
		env.Observe(learned{entry.Slot, entry.Record.Proposal})
	}
	n.applyRuns(env, &effects.Runs)
	for _, answer := range effects.Answers {
		n.answer(env, n.close(answer.Request), answer)
	}
}

func (n *node) send(env *check.Env, m *replica.Message) {
	switch {
	case m.Kind == replica.Reject:
		env.Reach(goalPreempted)
	case m.Kind == replica.Accept && !slices.ContainsFunc(n.requests, func(r request) bool { return r.proposal == m.Proposal }):
		env.Reach(goalAdopted)
	case m.Kind == replica.Page && m.Page.Unclaimed != 0:
		n.shown = true
	}
	noteTurn(env, m.Ballot.Turn)
	n.keepPage(m)
	encoded := packet(m.Append(make([]byte, 0, 256)))
	for to := range m.Recipients {
		if to == 0 || int(to) > n.group.nodes() {
			panic(fmt.Sprintf("a %v is addressed to nobody", m.Kind))
		}
		env.Send(int(to)-1, n.greeted(to, encoded))
	}
}

func (n *node) answer(env *check.Env, r request, answer replica.Answer) {
	if r.read == sweepRead {
		n.answerSweep(env, r.slot, answer.Outcome)
		return
	}
	switch answer.Outcome {
	case replica.Refused:
		return
	case replica.Won:
		env.Reach(goalDecided)
	case replica.Chosen:
		env.Reach(goalRead)
	case replica.Undecided:
		env.Reach(goalUndecided)
	case replica.Sealed:
		env.Reach(goalToldSealed)
	case replica.Retired:
		env.Reach(goalToldRetired)
	case replica.Conflict:
		env.Reach(goalToldConflict)
	case replica.Lost, replica.Unclear:
	}
	if answer.Outcome != replica.Undecided && n.disk.failing == noFault { // to look must not use a read error up
		if record, _ := n.replica.Record(r.slot); !record.Decided {
			n.unrecorded[slotIndex(r.slot)] = answer.Decision
		}
	}
	env.Observe(told{r.slot, r.proposal, r.read, answer.Outcome, answer.Decision})
}
