package node

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
)

// A replica runs under its group's lock, on a goroutine that others wait for, so it is
// never given the disk: one read that hung would stop the node's heartbeats, and every
// request that it could have passed on. It is given memory, and an event that needs
// more waits aside until that has been read (lookup.go).

// errCold says that a record is not in memory. To the replica it is a failed read like
// any other, so the event has no effect, and it is never taken for "no vote".
var errCold = errors.New("the record is not in memory")

// memory is the replica.Disk of a group, and never blocks. The group must be entered.
type memory struct {
	disk *store.Group
	// pins are the slots that are open, or that a postponed event needs.
	pins map[string]*pin
	// last is what the store recalled last. It may forget that at any time, even
	// between an event's check and its use.
	last replica.Entry
}

// pin keeps a slot's record in memory. Every flush that ends replaces it, so a
// read of the disk that began after it was made cannot make it stale.
type pin struct {
	slot   string
	users  int
	known  bool
	record paxos.Record
}

func newMemory(disk *store.Group) *memory { return &memory{disk: disk, pins: map[string]*pin{}} }

// Record implements replica.Disk.
func (m *memory) Record(slot string) (paxos.Record, error) {
	if slot == m.last.Slot && slot != "" {
		return m.last.Record, nil
	}
	if p := m.pins[slot]; p != nil && p.known {
		return p.record, nil
	}
	record, ok := m.disk.Recall(slot)
	if !ok {
		return record, errCold
	}
	m.last = replica.Entry{Slot: slot, Record: record}
	return record, nil
}

// Summary implements replica.Disk.
func (m *memory) Summary(after replica.Cursor, probe bool) replica.Summary {
	return m.disk.Summary(after, probe)
}

// Changes implements replica.Disk. Only a probe is answered from memory. Any other page is
// left blank, with the caller's summary in the place of its cursor, for blankPage to fill.
func (m *memory) Changes(after replica.Cursor, have replica.Summary, probe bool) (replica.Changes, error) {
	if probe {
		return m.disk.Changes(after, have, probe)
	}
	return replica.Changes{Next: replica.Cursor(have)}, nil
}

// flushed takes in a batch that is durable. It must come before the replica's EndFlush.
func (m *memory) flushed(writes []replica.Write) {
	m.last = replica.Entry{}
	if len(m.pins) == 0 {
		return
	}
	for i := range writes {
		if p := m.pins[writes[i].Slot]; p != nil {
			p.record, p.known = writes[i].Now, true
		}
	}
}

// inMemory reports whether an event for the slot can run now. That holds until
// the group is left.
func (g *group) inMemory(slot string) bool {
	_, ok := g.replica.Record(slot)
	return ok
}

// pin keeps the slot's record in memory until unpin, from now or from when it is read.
// That may be an unflushed record, but the replica looks here only once it is flushed.
func (g *group) pin(slot string) *pin {
	p := g.memory.pins[slot]
	if p == nil {
		p = &pin{slot: slot}
		g.memory.pins[slot] = p
	}
	if p.users++; !p.known {
		p.record, p.known = g.replica.Record(slot)
	}
	return p
}

func (g *group) unpin(p *pin) {
	if p.users--; p.users == 0 {
		delete(g.memory.pins, p.slot)
	}
}
