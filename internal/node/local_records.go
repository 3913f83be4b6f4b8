package node

import (
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// What operators' commands may do with a replica's records (package records). All wait for the disk.

// Record returns what the group's replica holds for a slot, and the replica's state.
func (rs *Replicas) Record(group uint32, slot string) (record paxos.Record, state ReplicaState, err error) {
	g := rs.group(group)
	if g == nil {
		return record, "", ErrNoReplica
	}
	look := func() {
		record, _ = g.replica.Record(slot)
		state = g.state()
	}
	if g.host.records.behind() || !g.withRecords(look, slot) {
		err = errors.New("it cannot read its disk")
	}
	return record, state, err
}

// Scan is [store.Group.Scan] on the disk of a replica that has caught up. The
// attestation is taken first, so the records include all that it speaks for.
func (rs *Replicas) Scan(group uint32, prefix, after string, visit func(replica.Entry) bool) (replica.Attestation, error) {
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
	err := g.disk.Scan(prefix, after, visit)
	if rs.group(group) != g {
		return attestation, ErrNoReplica // and its records may have been discarded meanwhile
	}
	return attestation, err
}

// ScanConflicts is [store.Group.ScanConflicts], whether or not the replica has caught up.
func (rs *Replicas) ScanConflicts(group uint32, after string, visit func(replica.Entry) bool) error {
	g := rs.group(group)
	if g == nil {
		return ErrNoReplica
	}
	return g.disk.ScanConflicts(after, visit)
}

// Learn has the group's replica merge a settled record, and returns once that is durable.
func (rs *Replicas) Learn(group uint32, slot string, settled paxos.Record) error {
	g := rs.group(group)
	if g == nil || !g.withRecords(func() { g.replica.Learn(slot, settled) }, slot) {
		return ErrNoReplica
	}
	for began := time.Now(); time.Since(began) < Deadline; time.Sleep(busyTick) {
		g.host.flusher.Wake()
		if stored, err := g.disk.Record(slot); err != nil || stored.Merge(settled) == stored {
			return err
		}
	}
	return errors.New("its disk has not stored the settlement yet")
}
