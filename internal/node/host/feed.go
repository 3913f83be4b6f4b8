package host

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store"
)

// This file is what package feed needs of the replicas.

// Tap has hear called with each decision that ends a caller's wait here, or with nil ends that. The group is locked
// meanwhile, so hear must not block.
func (rs *Replicas) Tap(hear func(replica.Entry)) {
	if hear == nil {
		rs.node.tap.Store(nil)
	} else {
		rs.node.tap.Store(&hear)
	}
}

func (g *group) tellTap(slot string, answer *replica.Answer) {
	if hear := g.node.tap.Load(); hear != nil && (answer.Outcome == replica.Won || answer.Outcome == replica.Lost || answer.Outcome == replica.Chosen) {
		(*hear)(replica.Entry{Slot: slot, Record: paxos.Decision(answer.Decision)})
	}
}

// Bookmark is [store.Store.Bookmark].
func (rs *Replicas) Bookmark() (store.Bookmark, error) {
	if h := rs.host.Load(); h != nil {
		return h.store.Bookmark(), nil
	}
	return store.Bookmark{}, errors.New("its store is not open")
}

// NamesSince is [store.Group.NamesSince], with an attestation that has yet to pass [RollCall.Back].
func (rs *Replicas) NamesSince(id uint32, since store.Bookmark, at store.Place, visit func(slot string, decided bool) bool) (replica.Attestation, store.Place, error) {
	attestation, err := rs.attested(id, func(g *group) (err error) {
		at, err = g.disk.NamesSince(since, at, visit)
		return err
	})
	return attestation, at, err
}

// ConflictsAmong is [store.Group.ConflictsAmong].
func (rs *Replicas) ConflictsAmong(id uint32, slots []string) ([]string, error) {
	if g := rs.group(id); g != nil {
		return g.disk.ConflictsAmong(slots), nil
	}
	return nil, ErrNoReplica
}

// Decision returns a slot's record if this node's replica knows it as decided, and otherwise the zero Record. It waits
// for the disk, but not in the queue of callers' look-ups.
func (rs *Replicas) Decision(id uint32, slot string) (paxos.Record, error) {
	g := rs.group(id)
	if g == nil {
		return paxos.Record{}, nil
	}
	record, err := g.disk.Record(slot)
	if err == nil && !record.Decided && g.enter() { // its mark may be waiting for a flush
		if record = (paxos.Record{}); g.replica.Knows(slot) {
			record, _ = g.replica.Record(slot)
		}
		g.mu.Unlock()
	}
	return record, err
}

// Vote names a slot for which a replica has stored a vote.
type Vote struct {
	Group uint32
	Slot  string
}

// Votes returns about limit slots at most, which lately had a vote and no decision, from the replicas that could finish a round.
func (rs *Replicas) Votes(limit int) (votes []Vote) {
	groups := rs.host.Load().all()
	for first, i := rand.Int(), 0; i < len(groups) && len(votes) < limit; i++ {
		g := groups[(first%len(groups)+i)%len(groups)]
		slots := g.disk.Votes(limit - len(votes))
		if slices.ContainsFunc(slots, func(slot string) bool { return g.disk.Markers().Stage(slot) == seal.Sealed }) {
			// This drops the names of votes that a seal has outranked. An error fails the store.
			_ = g.disk.ScanUndecided("", func(replica.Entry) bool { return true })
		}
		if len(slots) == 0 || !g.enter() {
			continue
		}
		able := g.replica.Voting() && g.canRunRound()
		if g.mu.Unlock(); able {
			for _, slot := range slots {
				votes = append(votes, Vote{g.id, slot})
			}
		}
	}
	return votes
}

// Unfinished returns the vote's stored record, and whether that still has no decision. It waits for the disk.
func (rs *Replicas) Unfinished(v Vote) (paxos.Record, bool) {
	g := rs.group(v.Group)
	if g == nil {
		return paxos.Record{}, false
	}
	record, err := g.disk.Record(v.Slot)
	return record, err == nil && replica.Unfinished(record, g.latestMarkers().Stage(v.Slot))
}

// LatestMarkers returns those that a group's replica knows of, flushed or not.
func (rs *Replicas) LatestMarkers(id uint32) *seal.Markers { return rs.group(id).latestMarkers() }

func (g *group) latestMarkers() *seal.Markers {
	if !g.enter() {
		return nil
	}
	defer g.mu.Unlock()
	return g.replica.Markers()
}
