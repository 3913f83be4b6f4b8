package main

import (
	"reflect"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/store"
)

func (m *machine) receiverOf(table *store.Table) *shadow {
	return m.replicas[uint32(reflect.ValueOf(table).Elem().FieldByName("group").Elem().FieldByName("id").Uint())]
}

// recordIsShipped notes a record that is written to a shipped table.
func (m *machine) recordIsShipped(table *store.Table, slot string, encoded []byte) {
	s := m.receiverOf(table)
	if s.shipped == nil {
		s.shipped = map[*store.Table][]replica.Entry{}
	}
	r := wire.NewReader(encoded)
	s.shipped[table] = append(s.shipped[table], replica.Entry{Slot: strings.Clone(slot), Record: paxos.ReadRecord(&r)})
}

// ingestBegins notes the votes in a table, as flushBegins does those in a flush.
func (w *world) ingestBegins(m *machine, table *store.Table) {
	s := m.receiverOf(table)
	s.ingesting, s.ingestedBefore = table, s.lastIngest()
	for _, e := range s.shipped[table] {
		w.recordIsWritten(s, e.Slot, e.Record)
	}
}

// lastIngest returns the number of the store's last commit that added a table to the group.
func (s *shadow) lastIngest() uint64 {
	return reflect.ValueOf(s.disk).Elem().FieldByName("shipped").Uint()
}

// onDisk returns a slot's durable record. A table's records are durable once the store has committed it, and the copy of
// another seat may end before the replica is told so.
func (s *shadow) onDisk(slot string) paxos.Record {
	for _, e := range s.shipped[s.ingesting] {
		if e.Slot == slot && s.lastIngest() > s.ingestedBefore {
			return e.Record
		}
	}
	return s.records[slot]
}

// tableIsIngested is for a table that a replica is told of.
func (w *world) tableIsIngested(s *shadow, ingested replica.Table) {
	for table := range s.shipped {
		if table.Table == ingested { // any other was given up
			w.noteIngested(s, table)
			break
		}
	}
	s.shipped = nil
}

// noteIngested requires that the table met no record. From then on its own count as flushed.
func (w *world) noteIngested(s *shadow, table *store.Table) {
	for _, e := range s.shipped[table] {
		was := s.records[e.Slot]
		w.judge(history.Remembers, was == paxos.Record{}, e.Slot, "node %s ingests %+v where it holds %+v", s.machine.name, e.Record, was)
		s.records[e.Slot] = e.Record
	}
	s.takeMarkers(s.markers)
}
