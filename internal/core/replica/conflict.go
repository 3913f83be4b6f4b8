package replica

import "github.com/verdict-project/verdict/internal/core/paxos"

// A slot that was decided twice: see paxos/conflict.go. Every second decision reaches a replica
// through merge, be it from a message or a page, so that is the one place
// where two can meet. None of this runs while the slot has one decision.

// announceDispute follows a change to a slot's decisions. The other seats are told at once,
// since each answers from its own record. Should that be lost, repair brings the record.
func (r *Replica) announceDispute(slot string, record paxos.Record) {
	if record.Conflicted() {
		r.effects.Conflicts = append(r.effects.Conflicts, slot)
		r.close(slot, Conflict, paxos.Proposal{})
	}
	m := r.message(Decided, slot)
	m.Proposal, m.Dispute = record.Proposal, record.Dispute
	r.sendToOthers(&m)
}
