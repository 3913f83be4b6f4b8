package host

import (
	"errors"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Vouch takes an operator's word that this node's disk is current, where
// nothing else shows it. It returns the number of replicas that were in doubt.
func (rs *Replicas) Vouch() int {
	count := rs.eachGroup(func(g *group) bool { return g.replica.Vouch() })
	rs.node.Log.Warn("an operator vouched for the disk", "replicas", count)
	return count
}

// AcceptLoss lets this node's replicas vote once they have copied all that can
// still be reached, though that may not be all that was decided. It returns the
// number of replicas that were waiting. An heir whose forerunner is up is not among them.
func (rs *Replicas) AcceptLoss() int {
	count := rs.eachGroup(func(g *group) bool {
		if g.replica.Voting() || g.replica.Retired() || g.forerunnerUp() {
			return false
		}
		g.copying.lossAccepted = time.Now()
		return true
	})
	rs.node.Log.Warn("an operator accepted the loss of what cannot be copied", "replicas", count)
	return count
}

// forerunnerUp reports whether the replica is an heir, and the node that it is to take the
// seat from is in reach. To accept a loss here would fence that node without copying it,
// and it may have the last vote for a decision. Nor is there a need: the group can go on with it.
func (g *group) forerunnerUp() bool {
	seat := g.node.Map().Groups[g.id][g.replica.Header().Seat]
	return g.heir() && seat.Moving() && seat.From != g.node.ID && g.node.Up(seat.From)
}

// eachGroup enters each group in turn, and counts those for which f is true.
func (rs *Replicas) eachGroup(f func(*group) bool) (count int) {
	t := rs.node.Outbox.Begin()
	defer t.End()
	for _, g := range rs.host.Load().all() {
		if g.enter() {
			if f(g) {
				count++
			}
			g.leave(t)
		}
	}
	return count
}

// Record returns what the group's replica holds for a slot, and the replica's state.
func (rs *Replicas) Record(group uint32, slot string) (record paxos.Record, state State, err error) {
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
// witness is taken first, so the records include all that it speaks for.
func (rs *Replicas) Scan(group uint32, prefix, after string, visit func(replica.Entry) bool) (replica.Witness, error) {
	g := rs.group(group)
	if !g.enter() {
		return replica.Witness{}, ErrNoReplica
	}
	saved, _ := g.disk.Saved()
	witness, ok := g.replica.Witness(saved)
	g.mu.Unlock()
	if !ok {
		return witness, errors.New("its replica has not caught up")
	}
	err := g.disk.Scan(prefix, after, visit)
	if rs.group(group) != g {
		return witness, ErrNoReplica // and its records may have been discarded meanwhile
	}
	return witness, err
}
