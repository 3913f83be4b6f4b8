package node

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// The two kinds of read that a group leaves to a reader (reader.go): the records that an event needs,
// and the records of a page. To the protocol each is a message that was delayed or lost.

// lookup is an event that waits for records.
type lookup struct {
	group *group
	event func(*OutputBatch) // runs with the group entered
	asker Asker              // if set, is refused should the event never run

	pins []*pin
	cold []coldRecord
	err  error
}

type coldRecord struct {
	pin    *pin
	record paxos.Record
}

// lookUp pins the slots of an event. The group must be entered.
func (g *group) lookUp(event func(*OutputBatch), slots ...string) *lookup {
	l := &lookup{group: g, event: event, pins: make([]*pin, len(slots))}
	for i, slot := range slots {
		if l.pins[i] = g.pin(slot); !l.pins[i].known {
			l.cold = append(l.cold, coldRecord{pin: l.pins[i]})
		}
	}
	return l
}

// start runs the event now if it lacks nothing, and otherwise leaves it to r.
// The group must be entered.
func (l *lookup) start(out *OutputBatch, r *reader) {
	if len(l.cold) == 0 || !r.add(l) {
		l.conclude(out, len(l.cold) == 0)
	}
}

func (l *lookup) read() {
	for i := 0; i < len(l.cold) && l.err == nil; i++ {
		l.cold[i].record, l.err = l.group.disk.Record(l.cold[i].pin.slot)
	}
	if l.err != nil {
		l.group.host.fail(l.err)
	}
}

func (l *lookup) finish(out *OutputBatch) {
	if !l.group.enter() {
		l.refuse(out)
		return
	}
	defer l.group.leave(out)
	for _, c := range l.cold {
		if l.err == nil && !c.pin.known { // or else a flush has ended with a newer record
			c.pin.record, c.pin.known = c.record, true
		}
	}
	l.conclude(out, l.err == nil)
}

func (l *lookup) conclude(out *OutputBatch, found bool) {
	if found {
		l.event(out)
	} else {
		l.refuse(out)
	}
	for _, p := range l.pins {
		l.group.unpin(p)
	}
}

func (l *lookup) refuse(out *OutputBatch) {
	if l.asker != nil {
		out.Answer(l.asker, replica.Refused, "")
	}
}

// withRecords runs an event once it has read the slots' records, and reports whether
// it did. It waits for the disk, so it is for a goroutine that nobody waits for.
func (g *group) withRecords(event func(), slots ...string) (ran bool) {
	out := g.node.Outbox.Begin()
	defer out.End()
	if !g.enter() {
		return false
	}
	l := g.lookUp(func(*OutputBatch) { event(); ran = true }, slots...)
	g.mu.Unlock()
	l.read()
	l.finish(out)
	return ran
}

func slotsOf(entries []replica.Entry) []string {
	slots := make([]string, len(entries))
	for i := range entries {
		slots[i] = entries[i].Slot
	}
	return slots
}

// blankPage is a page that the replica has sent, and whose records are still to be read.
// It must show all that was flushed when it was made. To read it later does, because
// records only grow for as long as their replica runs.
type blankPage struct {
	group *group
	replica.Message
	err error
}

func (p *blankPage) read() {
	p.Page.Changes, p.err = p.group.disk.Changes(p.Pull.After, replica.Summary(p.Page.Next), false)
	if p.err != nil {
		p.group.host.fail(p.err)
	}
}

func (p *blankPage) finish(out *OutputBatch) {
	if p.err == nil && p.group.enter() {
		p.group.mu.Unlock()
		p.group.transmit(out, &p.Message)
	}
}
