package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/service/admin"
	"github.com/verdict-project/verdict/internal/service/store"
	"github.com/verdict-project/verdict/internal/service/store/mark"
)

// The checks from inside. They stand where the core trusts the code around it, and so see a
// fault there at once, where a client might need several more failures to see a wrong answer.

// shadow is what one replica has been told is durable.
type shadow struct {
	machine *machine
	group   uint32
	seat    paxos.Seat
	disk    *store.Group
	header  replica.Header
	records map[string]paxos.Record
	// whole says that the disk was read at the start, so that records are all that it holds.
	whole bool
	// forgot is when it started without its past, until it has caught up.
	forgot time.Time

	flushing     replica.Batch
	savedAtFlush int // how many writes the disk had saved when that began
}

// watch is called by each function that package overlay lists as watched.
func (w *world) watch(function string, args ...any) {
	p := w.caller()
	defer p.uninterrupted()()
	switch function {
	case "mark.Open":
		args[0].(*mark.Options).Boot = p.machine.bootID()
	case "processMemoryIsShort returns":
		*args[0].(*bool) = false // that process is all the nodes, and what it holds depends on the collector
	case "host.startReplica":
		p.starting = &shadow{machine: p.machine, group: *args[2].(*uint32), records: map[string]paxos.Record{}}
	case "newMemory":
		p.starting.disk = *args[0].(**store.Group)
	case "replica.Start":
		disk := args[1].(*replica.Disk)
		*disk = watchedDisk{*disk, w, p.starting}
		w.replicaStarts(p.starting, *args[0].(*replica.Config), *args[2].(*replica.Header), *args[3].(*replica.Standing))
	case "replica.Start returns":
		w.shadows[*args[len(args)-1].(**replica.Replica)] = p.starting
	case "Replica.BeginFlush returns":
		s, d := w.shadows[*args[0].(**replica.Replica)], p.machine.data
		s.flushing, s.savedAtFlush = *args[1].(*replica.Batch), d.savedBefore+len(d.saved)
		w.flushBegins(s)
	case "Replica.EndFlush":
		w.flushEnds(w.shadows[*args[0].(**replica.Replica)])
	case "Message.Append":
		w.messageLeaves(p.machine, *args[0].(**replica.Message))
	default:
		panic("nothing watches " + function)
	}
}

// covers reports whether a record holds all that an earlier one did.
func covers(now, was paxos.Record) bool {
	if now.Decided || was.Decided {
		held := now.Decisions()
		return now.Decided && !slices.ContainsFunc(was.Decisions(), func(p paxos.Proposal) bool { return !slices.ContainsFunc(held, p.Same) })
	}
	return !now.Promised.Less(was.Promised) && !now.Voted.Less(was.Voted)
}

// replicaStarts holds a disk to all that was flushed to it, unless it has been harmed and is not taken for current.
func (w *world) replicaStarts(s *shadow, cfg replica.Config, saved replica.Header, evidence replica.Standing) {
	m := s.machine
	old, standing := m.replicas[s.group], max(saved.Standing, evidence)
	m.replicas[s.group], s.seat = s, cfg.Seat
	sameSeat := old != nil && old.header.Joined && old.header.Term == cfg.Term && old.header.Seat == cfg.Seat
	remembers := sameSeat && (!m.harm.lossy || saved.Joined && standing == replica.Current)
	if remembers {
		s.header, s.records = old.header, old.records
		w.judge(history.Remembers, saved.Joined && (standing != replica.Behind || old.header.Standing == replica.Behind), "",
			"node %s has lost nothing, and yet starts group %d as %v, with the header %+v", m.name, s.group, standing, saved)
		for seat, life := range old.header.Epoch {
			w.judge(history.Remembers, !saved.Epoch[seat].Less(life), "", "node %s starts group %d in epoch %v, and had flushed %v", m.name, s.group, saved.Epoch, old.header.Epoch)
		}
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
	if s.records, s.whole = found, true; !remembers && !(saved.Joined && standing == replica.Current) {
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
	}
	return record, err
}

// flushBegins notes each vote. Two values under one ballot are a wrong answer that has yet to be given.
func (w *world) flushBegins(s *shadow) {
	for _, write := range s.flushing.Writes {
		slot, vote := w.slotNamed[write.Slot], write.Now
		if slot != nil && !vote.Promised.IsZero() {
			slot.promised[vote.Promised] = true
		}
		if slot == nil || vote.Decided || !vote.HasVote() {
			continue
		}
		if other, used := slot.ballots[vote.Voted]; used {
			w.judge(history.Chosen, other.Same(vote.Proposal) || slot.excused, slot.name, "ballot %v has votes for %+v and for %+v", vote.Voted, other, vote.Proposal)
		}
		slot.ballots[vote.Voted] = vote.Proposal
		slot.voters[vote.Proposal.Value] = slot.voters[vote.Proposal.Value].With(s.seat)
	}
}

func (w *world) decisionIsTold(s *slot) {
	defer w.caller().uninterrupted()()
	voters := s.voters[s.value].Len()
	w.judge(history.Chosen, voters > w.tolerance(), s.name, "a caller is told %.40q, for which only %d seats have written a vote", s.value, voters)
}

// flushEnds requires that each slot's name has reached the device since the flush began.
func (w *world) flushEnds(s *shadow) {
	m := s.machine
	for _, write := range s.flushing.Writes {
		if write.Was != write.Now && !m.harm.rotten {
			w.judge(history.FlushedFirst, m.data.hasSaved(write.Slot, s.savedAtFlush), write.Slot, "node %s ends a flush whose write is not durable", m.name)
		}
		if was := s.records[write.Slot]; !covers(write.Now, was) {
			w.judge(history.Remembers, false, write.Slot, "node %s writes %+v over %+v", m.name, write.Now, was)
		}
		if write.Now.Dispute != "" && !w.excused(write.Slot) {
			w.judge(history.OneDecision, false, write.Slot, "node %s holds two decisions: %+v", m.name, write.Now.Decisions())
		}
		s.records[write.Slot] = write.Now
	}
	if h := s.flushing.Header; h != nil {
		if s.header = *h; h.Joined && h.Standing == replica.Current && !s.forgot.IsZero() {
			w.caughtUp(s)
		}
	}
	s.flushing = replica.Batch{}
}

// caughtUp requires the decision, or a vote for it, of each slot that was confirmed before the copy began.
func (w *world) caughtUp(s *shadow) {
	for _, slot := range w.slots {
		if record := s.records[slot.name]; slot.group == s.group && slot.told && slot.toldAt.Before(s.forgot) && !slot.excused {
			w.judge(history.CopiesAll, (record.Decided || record.HasVote()) && record.Proposal.Value == slot.value, slot.name,
				"node %s begins to vote with %+v, and the decision is %.40q", s.machine.name, record, slot.value)
		}
	}
	s.forgot = time.Time{}
}

func (w *world) messageLeaves(m *machine, message *replica.Message) {
	said := paxos.Record{Promised: message.Ballot}
	if message.Kind == replica.Accepted {
		said.Voted = message.Ballot
	} else if message.Kind != replica.Promise {
		return
	}
	s := m.replicas[w.layout.Locate(message.Slot).Group]
	flushed := s.records[message.Slot]
	w.judge(history.FlushedFirst, !s.whole || covers(flushed, said), message.Slot, "node %s sends %v for ballot %v, and has flushed only %+v", m.name, message.Kind, message.Ballot, flushed)
}

// converge waits for repair to make the copies agree, which nobody asks it to.
func (w *world) converge() bool {
	var slot, what string
	agreed := w.await(time.Second, func() bool {
		slot, what = w.disagreement()
		return what == ""
	})
	return w.judge(history.Converges, agreed, slot, "%s", what)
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
