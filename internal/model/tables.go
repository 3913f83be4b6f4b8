package model

import (
	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// With Tables, a node takes the records of a page as a shipped table whenever its replica allows that. It then uses
// nothing else of the page, such as its epoch, since a table has nothing else.

func tableOf(m *replica.Message) replica.Table {
	t := replica.Table{Seat: m.Seat, After: m.Pull.After, Next: m.Page.Next, First: m.Page.Entries[0].Slot, Retired: m.Page.Markers.Retired()}
	for _, entry := range m.Page.Entries {
		t.First = min(t.First, entry.Slot)
	}
	return t
}

// receiveTable reports whether the node has taken a packet as a table.
func (n *node) receiveTable(p packet) bool {
	m := n.group.decode(p)
	if m.Kind != replica.Page || len(m.Page.Entries) == 0 || m.Pull.Boot != bootID(n.boots) {
		return false // a shipment ends with the process that asked for it
	}
	if !n.replica.BeginIngest(tableOf(&m), n.disk.visible().last()) {
		return false
	}
	n.table = p
	return true
}

// last returns the greatest slot that has a record.
func (held *records) last() (slot string) {
	for i, record := range held {
		if record != (paxos.Record{}) {
			slot = max(slot, slotNames[i])
		}
	}
	return slot
}

func (n *node) offerIngest(offer offer) {
	if n.table == "" {
		return
	}
	offer("put the table on the disk", "", func(env *check.Env) {
		m := n.group.decode(n.table)
		if n.disk.durable = *n.disk.durable.overwritten(m.Page.Entries); n.disk.flushing != nil {
			n.disk.flushing = n.disk.flushing.overwritten(m.Page.Entries)
		}
		n.table = ""
		n.replica.EndIngest(tableOf(&m))
		env.Reach(goalIngested)
	})
	offer("give the table up", "", func(*check.Env) {
		n.table = ""
		n.replica.AbandonIngest()
	})
}

// overwritten returns the image after a table, which takes no account of what was there.
func (im image) overwritten(entries []replica.Entry) *image {
	for _, entry := range entries {
		im.records[slotIndex(entry.Slot)] = entry.Record
	}
	return &im
}
