package replica

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// The flush gate. Two rules make a crash harmless:
//
//   - A promise or vote is held back while its slot has an unflushed write. That
//     includes a repeated one, and one addressed to this replica itself.
//   - Nothing at all leaves while the epoch, the standing or a marker is unflushed.

// stage is one batch of writes, with the messages that wait for it. A replica has two:
// the one being flushed, and the one that takes new writes meanwhile.
type stage struct {
	writes writes
	// header is set if the header is part of the batch, and gate if every
	// message must wait for that.
	header, gate bool
	markers      bool        // they are part of the batch
	turns        paxos.Turns // of the header, if they are new in the batch
	held         []*Message  // see held.go
}

// Urgency says how soon a replica wants a flush.
type Urgency uint8

const (
	// Clean: there is nothing to write.
	Clean Urgency = iota
	// Lazy: what there is can be recomputed, and nothing waits for it.
	Lazy
	// Urgent: messages wait for the flush.
	Urgent
)

// Urgency returns how soon BeginFlush should be called.
func (r *Replica) Urgency() Urgency {
	switch w := &r.waiting; {
	case w.gate || len(w.held) > 0 || w.writes.votes > 0 || r.inRuns.votes > 0:
		return Urgent
	case w.header || len(w.writes.list) > 0 || r.inRuns.unbegun > 0:
		return Lazy
	}
	return Clean
}

// Gated reports whether every message, even a request, now waits for a flush.
func (r *Replica) Gated() bool { return r.waiting.gate || r.flushing.gate }

// BeginFlush returns all that is waiting to be written. The caller makes it
// durable, and then calls EndFlush before it begins another.
func (r *Replica) BeginFlush() Batch {
	r.flushing, r.waiting = r.waiting, r.flushing
	batch := Batch{Writes: r.flushing.writes.list, InRuns: r.inRuns.beginFlush()}
	if r.flushing.header {
		header := r.header
		batch.Header = &header
	}
	if r.flushing.markers {
		batch.Markers, r.flushing.markers = r.markers, false
	}
	return batch
}

// EndFlush reports that the last Batch is durable, and releases what waited.
func (r *Replica) EndFlush() {
	held := r.flushing.held
	r.flushing.header, r.flushing.gate, r.flushing.held = false, false, nil
	r.endFlushOfTurns()
	r.admitRuns()
	r.endFlushInRuns()
	r.releaseVotes()
	r.flushing.writes.empty()
	for _, m := range held {
		r.release(m)
	}
}

// record returns the slot's newest record, flushed or not.
func (r *Replica) record(slot string) (record paxos.Record, ok bool) {
	if r.ingesting {
		return paxos.Record{}, false // see ingest.go
	}
	if i := r.inRuns.named(slot); i >= 0 && r.inRuns.list[i].now != unheardOf {
		e := &r.inRuns.list[i]
		return e.slot.record(e.now), true
	}
	if w := r.waiting.writes.find(slot); w != nil {
		return w.Now, true
	}
	if w := r.flushing.writes.find(slot); w != nil {
		return w.Now, true
	}
	record, err := r.disk.Record(slot)
	if err != nil {
		if q := r.questions.Get(slot); q != nil && errors.Is(err, ErrCold) {
			return q.record, true
		}
		r.effects.Err = err
		return paxos.Record{}, false
	}
	return record, true
}

// write replaces was, the slot's newest record.
func (r *Replica) write(slot string, was, now *paxos.Record) {
	if i := r.inRuns.named(slot); i >= 0 {
		r.leaveRun(i) // even if nothing changes, since a reply must then find the write that it waits for
	}
	if *now == *was {
		return
	}
	r.waiting.writes.put(slot, was, now)
	if q := r.questions.Get(slot); q != nil {
		q.record = *now
	}
	if now.Decided {
		r.waiting.dropReply(slot)
		r.flushing.dropReply(slot)
	}
}

// saveHeader stops all messages until the header, as it is now, is durable.
func (r *Replica) saveHeader() {
	r.waiting.header = true
	r.closeGate()
}

// closeGate stops all messages until the next flush has ended.
func (r *Replica) closeGate() {
	r.leaveRuns()
	r.waiting.gate = true
}

// send lets m go as soon as the two rules allow.
func (r *Replica) send(m *Message) {
	if s := r.blocker(m); s != nil {
		s.hold(m)
		return
	}
	r.release(m)
}

// blocker returns the last flush that m must wait for, if any.
func (r *Replica) blocker(m *Message) *stage {
	switch {
	case r.waiting.blocks(m):
		return &r.waiting
	case r.flushing.blocks(m):
		return &r.flushing
	}
	return nil
}

func (s *stage) blocks(m *Message) bool {
	if s.gate {
		return true
	}
	if m.Kind != Promise && m.Kind != Accepted {
		return false
	}
	return s.writes.find(m.Slot) != nil
}

// release sends m now. A message to this replica itself does not leave it.
func (r *Replica) release(m *Message) {
	if r.Recovering() {
		return // see recovery.go
	}
	if m.To == r.self {
		r.Receive(m)
		return
	}
	r.emit(m)
}
