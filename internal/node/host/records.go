package host

import (
	"errors"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

// Record returns what the group's replica holds for a slot, and the replica's state.
func (rs *Replicas) Record(group uint32, slot string) (record paxos.Record, state diagnosis.ReplicaState, err error) {
	h := rs.host.Load()
	g := h.group(group)
	switch {
	case h == nil:
		return record, "", errors.New("its store is not open")
	case g == nil:
		return record, "", ErrNoReplica
	}
	look := func() {
		record, _ = g.replica.Record(slot)
		state = g.view().State()
	}
	if g.host.records.Behind() || !g.withRecords(look, slot) {
		err = errors.New("it cannot read its disk")
	}
	return record, state, err
}

// Scan is [store.Group.Scan] on the disk of a replica that has caught up.
func (rs *Replicas) Scan(id uint32, prefix, after string, visit func(replica.Entry) bool) (replica.Attestation, error) {
	return rs.backed(id, func(g *group) error { return g.disk.Scan(prefix, after, visit) })
}

// Attest returns the attestation of a replica that has caught up.
func (rs *Replicas) Attest(id uint32) (replica.Attestation, error) {
	return rs.backed(id, func(*group) error { return nil })
}

// backed is attested, with a roll call of its own.
func (rs *Replicas) backed(group uint32, read func(*group) error) (replica.Attestation, error) {
	roll := rs.CallRoll(false)
	defer roll.End()
	attestation, err := rs.attested(group, read)
	if err == nil {
		err = roll.Back(attestation)
	}
	return attestation, err
}

// attested reads the disk of a replica that has caught up. The attestation is taken first, so the records include all
// that it speaks for.
func (rs *Replicas) attested(group uint32, read func(*group) error) (replica.Attestation, error) {
	g := rs.group(group)
	if !g.enter() {
		return replica.Attestation{}, ErrNoReplica
	}
	saved, _ := g.disk.Saved()
	attestation, ok := g.replica.Attest(saved)
	g.mu.Unlock()
	if !ok {
		return attestation, errors.New("its replica has not caught up")
	}
	err := read(g)
	if rs.group(group) != g {
		return attestation, ErrNoReplica // and its records may have been discarded meanwhile
	}
	return attestation, err
}

// ScanConflicts is [store.Group.scanConflicts], whether or not the replica has caught up.
func (rs *Replicas) ScanConflicts(group uint32, after string, visit func(replica.Entry) bool) error {
	g := rs.group(group)
	if g == nil {
		return ErrNoReplica
	}
	return g.disk.ScanConflicts(after, visit)
}

// Headers returns a replica's header as it is and as it is stored, and whether the replica has flushed its epoch and will
// not change that by itself. With no replica of the group, only the stored header may be set.
func (rs *Replicas) Headers(group uint32) (present, stored replica.Header, steady bool) {
	h := rs.host.Load()
	if h != nil {
		stored, _ = h.store.Group(group).Saved()
	}
	if g := h.group(group); g.enter() {
		defer g.mu.Unlock()
		present, steady = g.replica.Header(), !g.replica.CatchingUp() && !g.replica.Gated()
	}
	return present, stored, steady
}
