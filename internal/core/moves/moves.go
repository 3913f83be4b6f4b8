// Package moves is how a seat passes from one node to another, as a pure state machine. The state is one group's row of
// the cluster map. A move takes three steps, each of which the cluster decides:
//
//	Enrol    c, learner f    f copies the group. It has no seat, no replica waits for it, and Drop undoes the step.
//	Grant    c>f             The seat is f's for good. f claims it, copies a majority that has flushed the claim, and votes.
//	Finish   f               f has flushed that it votes. Only now does c stop its replica, and may discard its records.
//
// Package replica makes the claim and the copy safe, if each term of a seat has one holder and later holders have greater
// terms. A learner's term is the version of the map that enrolled it. A seat has one learner at a time, and only that
// learner can be granted the seat, so both conditions hold.
//
// A grant is never called off, since f may have claimed the seat unseen. If f dies, the seat moves on by the same steps,
// to a learner g. No map shows whether c or f was the last to vote, so both keep their replicas until g has finished.
//
// A seat has no vote between the claim and the end of the copy. So a group is granted one seat at a time, though it may
// have a learner for each. No rule here looks at another group.
//
// There is one exception, Rescue. Say that a and b hold the other seats, and b dies before f has claimed. Then f cannot copy a majority
// without c, and b's learner would wait for f for ever. So the seat of a holder that is away is granted out of turn,
// if too few holders vote for any move to end. That seat has no vote to lose, and claims that cross are safe. If no node but f is left to
// take b's seat, then f's seat first moves on to c, by the usual steps.
//
// Nor does a seat wait for a new holder that is away, if a majority votes without both. To the group that is a move while one node is down.
package moves

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Tenure is a node, with the term in which it holds a seat or is to hold it. The zero Tenure is nobody.
type Tenure struct{ Node, Term uint32 }

// Seat says who holds one seat of a group.
type Seat struct {
	Node uint32
	// Term is the version of the map that chose Node for the seat; 0 for founders.
	Term uint32
	// From and FromTerm name the old holder, from Grant until Finish. That node votes until it hears of Node's claim.
	From, FromTerm uint32
	// Skipped is the last node that was granted the seat after From, and lost it to Node without having finished.
	Skipped Tenure
	// Learner is copying the group, to be granted this seat.
	Learner Tenure
}

// Moving reports whether the seat has been granted to a new holder that has yet to finish.
func (s Seat) Moving() bool { return s.From != 0 }

// Holder returns the node that was last granted the seat.
func (s Seat) Holder() Tenure { return Tenure{s.Node, s.Term} }

// Incumbent returns the last holder that is known to have voted in the seat.
func (s Seat) Incumbent() Tenure {
	if s.Moving() {
		return Tenure{s.From, s.FromTerm}
	}
	return s.Holder()
}

// Replicas returns the replicas that run for the seat, the oldest first. A node runs only one: that of its latest
// grant, or else that of a learner.
func (s Seat) Replicas() []Tenure {
	all := []Tenure{{s.From, s.FromTerm}, s.Skipped, s.Holder(), s.Learner}
	return slices.DeleteFunc(all, func(t Tenure) bool { return t.Node == 0 || t != s.tenureOf(t.Node) })
}

func (s Seat) tenureOf(node uint32) Tenure {
	switch node {
	case s.Node:
		return s.Holder()
	case s.Skipped.Node:
		return s.Skipped
	case s.From:
		return s.Incumbent()
	case s.Learner.Node:
		return s.Learner
	}
	return Tenure{}
}

// Names reports whether the node runs a replica for the seat.
func (s Seat) Names(node uint32) bool { return node != 0 && s.tenureOf(node).Node == node }

// Returning reports whether the learner is an earlier holder that still runs its replica. It keeps that replica, which
// may be voting, and so copies nothing until the grant.
func (s Seat) Returning() bool { return s.Learner.Node != 0 && s.tenureOf(s.Learner.Node) != s.Learner }

// Group is the seats of one group. No method changes it.
type Group []Seat

// SeatOf returns the seat for which the node runs a replica, if there is one.
func (g Group) SeatOf(node uint32) (paxos.Seat, bool) {
	for i := range g {
		if g[i].Names(node) {
			return paxos.Seat(i), true
		}
	}
	return 0, false
}

// Replica returns the replica that the node has to run, if any. It says who may make the first claim of a term: neither
// a learner, nor a skipped holder, whose claim would only keep the next holder from inheriting the seat.
func (g Group) Replica(node uint32) (cfg replica.Config, runs bool) {
	if cfg.Seat, runs = g.SeatOf(node); !runs {
		return cfg, false
	}
	for i, seat := range g {
		// To name a new holder would fence the old one, perhaps long before the new one can vote.
		cfg.Holders[i] = replica.Incarnation{Term: seat.Incumbent().Term, Holder: seat.Incumbent().Node}
	}
	own := g[cfg.Seat].tenureOf(node)
	cfg.Self, cfg.Term, cfg.Learner = node, own.Term, own == g[cfg.Seat].Learner || own == g[cfg.Seat].Skipped
	return cfg, true
}

// Continues reports whether a running replica can serve as the one that a later row calls for. If not, it is started afresh.
func Continues(r *replica.Replica, want replica.Config) bool {
	header := r.Header()
	if header.Term < want.Term {
		return false
	}
	if !r.Inheriting() {
		return true
	}
	for seat, holder := range want.Holders {
		if header.Epoch[seat].Term < holder.Term {
			return false // nobody calls a learner, so it would go on asking a holder that has left
		}
	}
	// It may have begun under an old map, though it had finished and its disk has since forgotten. It would then wait for
	// an old holder that runs no replica.
	return header.Term != want.Holders[want.Seat].Term
}

// MayDiscard reports whether a node that has stored this row may delete its records of the group.
//
// No catch-up needs them once the row has no replica for the node. They are still a copy of last resort, for a
// recovery, so they also stay until every holder has reported a full copy.
func (g Group) MayDiscard(node uint32, hasFullCopy func(holder uint32) bool) bool {
	return !slices.ContainsFunc(g, func(s Seat) bool { return s.Names(node) || s.Moving() || !hasFullCopy(s.Node) })
}
