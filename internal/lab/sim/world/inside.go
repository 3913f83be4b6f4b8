package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"reflect"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

// The checks from inside. They stand where the core trusts the code around it, and so see a
// fault there at once, where a client might need several more failures to see a wrong answer.

// shadow is what one replica has been told is durable.
type shadow struct {
	machine *machine
	group   uint32
	seat    paxos.Seat
	disk    *store.Group
	host    reflect.Value // what runs it
	header  replica.Header
	records map[string]paxos.Record
	markers *seal.Markers
	// startedAs is the standing of its disk at its start, before any other replica could tell it.
	startedAs replica.Standing
	// votedIn is the last incarnation in which its node has flushed that it votes, on any disk.
	votedIn replica.Incarnation
	// whole says that the disk was read at the start, so that records are all that it holds.
	whole bool
	// forgot is when it started without its past, until it has caught up.
	forgot time.Time
	root   *disk.Inode // of the data device, which is another once a step has put other files there

	// shipped has the records of the tables that the replica has been sent since it last ingested one.
	shipped map[*store.Table][]replica.Entry
	// ingesting is the last of them that went to the store, and ingestedBefore what lastIngest was then.
	ingesting      *store.Table
	ingestedBefore uint64

	flushing     replica.Batch
	savedAtFlush int // how many writes the disk had saved when that began
}

// argument returns the first of a watched function's arguments and results that has some type.
func argument[T any](args []any) *T {
	for _, arg := range args {
		if found, is := arg.(*T); is {
			return found
		}
	}
	panic(fmt.Sprintf("a watched function no longer has an argument or a result of type %T", *new(T)))
}

// watch is called by each function that package overlay lists as watched.
func (w *world) watch(function string, args ...any) (onReturn func()) {
	p := w.caller()
	defer p.uninterrupted()()
	m, after := p.machine, func() {}
	switch function {
	case "openRollbackCounter":
		argument[evidence.Options](args).Boot = m.bootID()
	case "processMemoryIsShort": // that process is all the nodes, and what it holds depends on the collector
		after = func() { *argument[bool](args) = false }
	case "socket.Inspect": // the kernel's least round trip to a client, and when that last sent something
		after = func() {
			state := argument[socket.State](args)
			state.RoundTrip, state.Silence = 2*w.setup.Latency, (*argument[net.Conn](args)).(*conn).silence()
		}
	case "lateness.add": // its last result says that the node is slow
		if w.setup.Fickle && (int(time.Since(w.origin)/(700*time.Millisecond))+m.number)%4 == 0 {
			after = func() { *args[len(args)-1].(*bool) = true }
		}
	case "starvation.update": // a node that is slow has waited for its processor
		if *argument[bool](args) {
			own := reflect.ValueOf(args[3]).Elem()
			*(*time.Duration)(own.FieldByName("waits").Addr().UnsafePointer()) = 20 * time.Millisecond
		}
	case "standIns.raise": // its result is how long calls have asked for a turn
		if w.setup.Fickle {
			after = func() { *args[len(args)-1].(*time.Duration) = time.Hour }
		}
	case "Replica.NextTurn":
		w.result.Faults["turn"]++
	case "node.newNode":
		p.metrics = argument[node.Config](args).Metrics.(prometheus.Gatherer)
	case "admission.trade":
		p.admission = reflect.ValueOf(args[0]).Elem().Elem()
	case "Store.SetMeta":
		after = func() {
			if layout, err := topology.Parse(*argument[[]byte](args)); err == nil && *argument[error](args) == nil {
				m.storedMap = layout.Version
				w.noteGrants(layout)
			}
		}
	case "host.startReplica":
		first := p.starting == nil
		p.starting = &shadow{machine: m, group: *argument[uint32](args), records: map[string]paxos.Record{}}
		if version := (*argument[*topology.Map](args)).Version; !m.harm.lossy && first {
			w.judge(history.Remembers, version >= m.storedMap, "", "node %s starts with version %d of the map, and had stored %d", m.name, version, m.storedMap)
		} else if m.harm.lossy {
			m.storedMap = 0
		}
	case "newMemory":
		p.starting.disk = *argument[*store.Group](args)
	case "newGroup":
		s := p.starting
		after = func() { s.host = reflect.ValueOf(args[len(args)-1]).Elem().Elem() }
	case "replica.Start":
		disk := argument[replica.Disk](args)
		*disk = watchedDisk{*disk, w, p.starting}
		w.replicaStarts(p.starting, *argument[replica.Config](args), *argument[replica.Header](args), *argument[replica.Standing](args))
		after = func() { w.shadows[*argument[*replica.Replica](args)] = p.starting }
	case "Replica.BeginFlush":
		after = func() { w.flushBegins(w.shadows[*argument[*replica.Replica](args)], *argument[replica.Batch](args)) }
	case "Replica.EndFlush":
		w.flushEnds(w.shadows[*argument[*replica.Replica](args)])
	case "Table.count":
		m.recordIsShipped(*argument[*store.Table](args), *argument[string](args), *argument[[]byte](args))
	case "Table.Ingest":
		table := *argument[*store.Table](args)
		if w.ingestBegins(m, table); table.Next == "" { // a restore's, of which no replica is told
			after = func() {
				if *argument[error](args) == nil {
					w.noteIngested(m.receiverOf(table), table)
				}
			}
		}
	case "Replica.EndIngest":
		w.tableIsIngested(w.shadows[*argument[*replica.Replica](args)], *argument[replica.Table](args))
	case "Message.encode":
		w.messageLeaves(m, *argument[*replica.Message](args))
	case "withBit":
		s := *argument[*replica.RunSlot](args)
		message := s.Single(*argument[replica.Kind](args), replica.NodeID(m.number+1), s.Run().Home, &replica.Epoch{})
		w.messageLeaves(m, &message)
	case "Group.ReadPage":
		after = w.pageIsRead(m, *argument[*store.Group](args), argument[replica.Changes](args))
	default:
		panic("nothing watches " + function)
	}
	return func() {
		defer p.uninterrupted()()
		after()
	}
}

// covers reports whether a record holds all that an earlier one did.
func covers(now, was paxos.Record) bool {
	if now.Decided || was.Decided {
		held := now.Decisions()
		return now.Decided && !slices.ContainsFunc(was.Decisions(), func(p paxos.Proposal) bool { return !slices.ContainsFunc(held, p.Same) })
	}
	return now.IsVoid() || !now.Promised.Less(was.Promised) && !now.Voted.Less(was.Voted)
}

// replicaStarts holds a disk to all that was flushed to it, unless it has been harmed and is not taken for current.
func (w *world) replicaStarts(s *shadow, cfg replica.Config, saved replica.Header, evidence replica.Standing) {
	m := s.machine
	old, standing := m.replicas[s.group], max(saved.Standing, evidence)
	m.replicas[s.group], s.seat, s.startedAs, m.oldCounters = s, cfg.Seat, standing, false
	if old != nil {
		s.votedIn = old.votedIn
	}
	sameSeat := old != nil && old.header.Joined && old.header.Term == cfg.Term && old.header.Seat == cfg.Seat
	remembers := sameSeat && (!m.harm.lossy || m.harm.moved || saved.Joined && standing == replica.Current)
	m.wentBack = m.wentBack || m.harm.rolledBack() && standing != replica.Behind && !w.setup.Unstamped
	m.foundBehind = saved.Joined && evidence == replica.Behind
	if remembers {
		s.header, s.records = old.header, old.records
		w.judge(history.Remembers, saved.Joined && (standing != replica.Behind || old.header.Standing == replica.Behind || m.harm.moved || m.wentBack), "",
			"node %s has lost nothing, and yet starts group %d as %v, with the header %+v", m.name, s.group, standing, saved)
		for seat, incarnation := range old.header.Epoch {
			w.judge(history.Remembers, !saved.Epoch[seat].Less(incarnation), "", "node %s starts group %d in epoch %v, and had flushed %v", m.name, s.group, saved.Epoch, old.header.Epoch)
		}
	}
	if s.takeMarkers(cfg.Markers); remembers && old.markers != nil {
		marker, lacks := w.lacksMarker(s, old.markers)
		w.judge(history.Remembers, !lacks, "", "node %s starts group %d without the flushed marker %v", m.name, s.group, marker)
	}
	if s.root = m.data.Root; old != nil && old.root == s.root && !old.forgot.IsZero() && !m.harm.rotten {
		catchingUp := old.flushing.Header == nil || old.flushing.Header.Standing != replica.Current
		w.judge(history.Remembers, !catchingUp || !saved.Joined || standing != replica.Current, "", "node %s starts group %d as current, and had not caught up", m.name, s.group)
	}
	if m.harm.rotten {
		return // to read the disk here would find the damage for the node
	}
	found, err := w.readAll(s)
	if err != nil {
		return
	}
	for slot, was := range s.records {
		w.judge(history.Remembers, covers(found[slot], was), slot, "node %s starts with %+v on a disk that is %v, and had flushed %+v", m.name, found[slot], standing, was)
	}
	// A parked snapshot has forgotten nothing, and need not copy, unless the node has come to vote since.
	parked := saved.Parked && standing == replica.Unknown && !saved.Epoch[saved.Seat].Less(s.votedIn)
	if s.records, s.whole = found, true; !remembers && !parked && !(saved.Joined && standing == replica.Current) {
		s.forgot = time.Now()
	}
}

func (w *world) readAll(s *shadow) (records map[string]paxos.Record, err error) {
	records = map[string]paxos.Record{}
	w.inspect(s.machine, func() {
		err = s.disk.Scan("", "", func(e replica.Entry) bool {
			records[e.Slot] = e.Record
			return true
		})
	})
	return records, err
}

// watchedDisk checks each record that a replica is shown, and so the caches and the filter.
type watchedDisk struct {
	replica.Disk
	world  *world
	shadow *shadow
}

func (d watchedDisk) Record(slot string) (paxos.Record, error) {
	record, err := d.Disk.Record(slot)
	defer d.world.caller().uninterrupted()()
	if was, flushed := d.shadow.records[slot]; err == nil && flushed {
		if covers(record, was) {
			d.world.findings.Kept(history.Remembers)
		} else {
			d.world.judge(history.Remembers, false, slot, "node %s shows its replica %+v, and has flushed %+v", d.shadow.machine.name, record, was)
		}
	} else if err == nil && d.shadow.whole && record != (paxos.Record{}) && !slices.ContainsFunc(d.shadow.flushing.Writes, func(w replica.Write) bool { return w.Slot == slot }) {
		d.world.judge(history.Remembers, false, slot, "node %s shows its replica %+v, and has written nothing", d.shadow.machine.name, record)
	}
	return record, err
}

// flushBegins notes each vote. Two values under one ballot are a wrong answer that has yet to be given.
func (w *world) flushBegins(s *shadow, batch replica.Batch) {
	d := s.machine.data
	batch.Writes, batch.InRuns = slices.Collect(batch.AllWrites), nil
	s.flushing, s.savedAtFlush = batch, d.SavedBefore+len(d.Saved)
	if h := batch.Header; h != nil && h.Joined {
		s.machine.seated[s.group] = true
	}
	for _, write := range s.flushing.Writes {
		w.recordIsWritten(s, write.Slot, write.Now)
	}
}

// recordIsWritten notes a record that a flush or a shipped table is about to put on a disk.
func (w *world) recordIsWritten(s *shadow, name string, vote paxos.Record) {
	slot := w.slotNamed[name]
	if slot != nil && !vote.Promised.IsZero() {
		slot.promised[vote.Promised] = true
	}
	if slot == nil || vote.Decided || !vote.HasVote() {
		return
	}
	if other, used := slot.ballots[vote.Voted]; used {
		w.judge(history.Chosen, other.Same(vote.Proposal), slot.name, "ballot %v has votes for %+v and for %+v", vote.Voted, other, vote.Proposal)
	}
	slot.ballots[vote.Voted] = vote.Proposal
	if vote.Proposal != (paxos.Proposal{}) { // a vote for void is none for the empty value
		slot.voters[vote.Proposal.Value] = slot.voters[vote.Proposal.Value].With(s.seat)
	}
}

func (w *world) decisionIsTold(s *slot) {
	defer w.caller().uninterrupted()()
	voters := s.voters[s.value].Len()
	w.judge(history.Chosen, voters > w.tolerance(), s.name, "a caller is told %.40q, for which only %d seats have written a vote", s.value, voters)
}

// lastCommit returns the first bytes of the commit that last wrote to a group: its lineage and its number.
func lastCommit(disk *store.Group) string {
	group := reflect.ValueOf(disk).Elem()
	lineage := group.FieldByName("store").Elem().FieldByName("position").FieldByName("Lineage").Uint()
	return string(wire.AppendWord(wire.AppendWord(nil, lineage), group.FieldByName("flush").Uint()))
}

// flushEnds requires that the commit, and each slot's name, has reached the device since the flush began. A decision
// for the replica's own vote is stored without the name.
func (w *world) flushEnds(s *shadow) {
	m := s.machine
	for _, write := range s.flushing.Writes {
		if write.Was != write.Now && !m.harm.rotten {
			marked := write.Now.Decided && write.Now.Proposal == write.Was.Proposal
			saved := m.data.HasSaved(lastCommit(s.disk), s.savedAtFlush) && (marked || m.data.HasSaved(write.Slot, s.savedAtFlush))
			w.judge(history.FlushedFirst, saved, write.Slot, "node %s ends a flush whose write is not durable", m.name)
		}
		if was := s.records[write.Slot]; !covers(write.Now, was) {
			w.judge(history.Remembers, false, write.Slot, "node %s writes %+v over %+v", m.name, write.Now, was)
		}
		if write.Now.Dispute != "" {
			w.judge(history.OneDecision, false, write.Slot, "node %s holds two decisions: %+v", m.name, write.Now.Decisions())
		}
		s.records[write.Slot] = write.Now
	}
	if s.flushing.Markers != nil {
		s.takeMarkers(s.flushing.Markers)
	}
	if h := s.flushing.Header; h != nil {
		if h.Joined && h.Standing == replica.Current && s.votedIn.Less(h.Epoch[h.Seat]) {
			s.votedIn = h.Epoch[h.Seat]
		}
		w.cursorsMove(s, h)
		w.spareStaysKnown(s, h)
		if h.Epoch[h.Seat].Term == h.Term && s.header.Epoch[h.Seat].Term < h.Term {
			select {
			case w.claimed <- m:
			default:
			}
		}
		if s.header = *h; h.Joined && h.Standing == replica.Current && !s.forgot.IsZero() {
			w.caughtUp(s)
		}
	}
	s.flushing = replica.Batch{}
}

// copyEnd names the end of a copy, by the cursor that a replica keeps for it.
type copyEnd struct {
	group  uint32
	cursor replica.Cursor
}

// pageIsRead notes what a source held when it began to read a page that ends a copy.
func (w *world) pageIsRead(m *machine, disk *store.Group, page *replica.Changes) (onReturn func()) {
	for _, s := range m.replicas {
		if s.disk == disk && len(s.records) <= 100 { // more would take too long
			held := maps.Clone(s.records)
			return func() {
				if end := (copyEnd{s.group, page.Next}); page.End && w.copyEnds[end] == nil {
					w.copyEnds[end] = held
				}
			}
		}
	}
	return func() {}
}

// cursorsMove requires all that the source held of a replica that stores the end of a copy. The other sources would hide a gap.
func (w *world) cursorsMove(s *shadow, h *replica.Header) {
	for seat, cursor := range h.Cursors {
		if cursor == s.header.Cursors[seat] || !s.whole {
			continue
		}
		for slot, was := range w.copyEnds[copyEnd{s.group, cursor}] {
			if !covers(s.onDisk(slot), was) && !s.retired(slot) {
				w.judge(history.CopiesAll, false, slot, "node %s has copied seat %d to its end and holds %+v, where that held %+v", s.machine.name, seat, s.records[slot], was)
			}
		}
	}
}

// caughtUp requires the decision, or a vote for it, of each slot that was confirmed before the copy began.
func (w *world) caughtUp(s *shadow) {
	for _, slot := range w.slots {
		if record := s.records[slot.name]; slot.group == s.group && slot.told && slot.toldAt.Before(s.forgot) && !s.retired(slot.name) {
			w.judge(history.CopiesAll, (record.Decided || record.HasVote()) && record.Proposal.Value == slot.value, slot.name,
				"node %s begins to vote with %+v, and the decision is %.40q", s.machine.name, record, slot.value)
		}
	}
	s.forgot = time.Time{}
}

// trace logs a message, and leaves no mark on the run: neither in its hash nor in its count of branches.
func (w *world) trace(m *machine, message *replica.Message) {
	defer func(countdown int) { hook.Countdown = countdown }(hook.Countdown)
	hook.Countdown = 1 << 30
	for to := range message.Recipients {
		print(fmt.Sprintf("at=%v TRACE %s to n%d: %v ballot=%v other=%v %.20q\n", time.Since(w.origin).Round(time.Microsecond),
			m.name, to-1, message.Kind, message.Ballot, message.Other, message.Proposal.Value))
	}
}

func (w *world) messageLeaves(m *machine, message *replica.Message) {
	if message.Slot != "" && message.Slot == hook.Ordered.Trace {
		w.trace(m, message)
	}
	if message.Kind == replica.Pull && !message.Pull.Probe {
		w.delayCatchUp(m, 2*(w.setup.Latency+w.setup.Far+w.setup.Read)+w.setup.Sync)
	}
	said := paxos.Record{Promised: message.Ballot}
	if message.Kind == replica.Accepted {
		said.Voted = message.Ballot
	} else if message.Kind != replica.Promise {
		return
	}
	s := m.replicas[w.layout.Locate(message.Slot).Group]
	flushed := s.records[message.Slot]
	marked := s.retired(message.Slot) || message.Ballot == paxos.SealBallot() && s.markers.Stage(message.Slot) == seal.Sealed
	w.judge(history.FlushedFirst, !s.whole || marked || covers(flushed, said), message.Slot, "node %s sends %v for ballot %v, and has flushed only %+v", m.name, message.Kind, message.Ballot, flushed)
}

// converge waits for repair to make the copies agree, which nobody asks it to.
func (w *world) converge() bool {
	var slot, what string
	agreed := w.await(time.Second, func() bool {
		if slot, what = w.disagreement(); what == "" {
			what = w.leak()
		}
		return what == ""
	})
	return w.judge(history.Converges, agreed, slot, "%s", what)
}

// leak names a count of calls that has not come back to zero. In time it would refuse every call.
func (w *world) leak() string {
	for _, m := range w.members() {
		if a := m.process.admission; a.IsValid() && (int(a.FieldByName("used").Int()) != a.FieldByName("free").Len() || a.FieldByName("weight").Int() != 0) {
			return "node " + m.name + " still counts calls that have ended"
		}
		for _, group := range w.layout.GroupsOf(uint32(m.number + 1)) {
			if m.replicas[group].host.FieldByName("open").FieldByName("entries").Len() > 0 {
				return "node " + m.name + " keeps a slot open for which nobody waits"
			}
			if g := m.replicas[group].host; g.FieldByName("host").Elem().FieldByName("runs").FieldByName("byID").Len() == 0 {
				if in := g.FieldByName("replica").Elem().FieldByName("inRuns"); int64(in.FieldByName("list").Len()) > in.FieldByName("unbegun").Int()+int64(in.FieldByName("flushing").Len()) {
					return "node " + m.name + " keeps a slot in a run that it has forgotten"
				}
			}
		}
	}
	for _, lane := range reflect.ValueOf(w.record.GoClient()).Elem().FieldByName("lanes").Seq2() {
		for _, link := range lane.FieldByName("links").Seq2() {
			if link.Elem().FieldByName("inFlight").Int() != 0 {
				return "the Go client still counts calls that have ended"
			}
		}
	}
	return ""
}

// disagreement reads the disks of each group's members, and names a slot on whose decision they do not agree.
func (w *world) disagreement() (slot, what string) {
	var file []byte
	for _, m := range w.members() {
		layout, err := (&admin.Client{Addresses: []string{m.address()}, Timeout: time.Second}).Map(context.Background())
		if err != nil || layout.Version < w.layout.Version || file != nil && !bytes.Equal(file, layout.Marshal()) {
			return "", fmt.Sprintf("node %s has another map than the rest (%v)", m.name, err)
		}
		w.layout, file = layout, layout.Marshal()
	}
	for group, seats := range w.layout.Groups {
		var first map[string]paxos.Record
		for i, seat := range seats {
			m := w.machines[seat.Node-1]
			records, err := w.readAll(m.replicas[uint32(group)])
			if err != nil {
				return "", fmt.Sprintf("node %s cannot be read: %v", m.name, err)
			}
			if marker, lacks := w.lacksMarker(m.replicas[uint32(group)], w.books.confirmed); lacks {
				return "", fmt.Sprintf("in group %d, node %s lacks the marker %v", group, m.name, marker)
			}
			if i == 0 {
				first = records
			}
			for _, slot := range slices.Concat(slices.Sorted(maps.Keys(first)), slices.Sorted(maps.Keys(records))) {
				if a, b := first[slot], records[slot]; (a.Decided || b.Decided) && a != b {
					return slot, fmt.Sprintf("node %s holds %+v, and node %s holds %+v", w.machines[seats[0].Node-1].name, a, m.name, b)
				}
			}
		}
	}
	return "", ""
}
