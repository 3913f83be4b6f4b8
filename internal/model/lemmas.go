package model

import (
	"fmt"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// argument is the proof of agreement, step by step: that of Paxos, and that of the
// fence (replica/fence.go). Each lemma rests on those before it.
func (g *group) argument() check.Argument {
	lemma := func(name string, holds func(facts) error) check.Lemma {
		return check.Lemma{Name: name, Check: func(nodes, sent []any) error { return holds(facts{g.Replicas, nodes, sent}) }}
	}
	lemmas := []check.Lemma{
		lemma("a disk is behind until it has caught up", facts.gapsAreAdmitted),
		lemma("an incarnation votes only once a majority knows of it", g.incarnationsAreKnown),
		lemma("what was said is remembered or fenced", facts.wordsAreKept),
		lemma("each phase ends with a quorum", g.phasesHaveQuorums),
		lemma("a ballot has one proposal", facts.ballotsAreUnique),
		lemma("what a quorum said outlives its disks", facts.quorumsAreKept),
		lemma("no ballot overrules one that could still choose", facts.acceptsAreSafe),
		lemma("a decision has a majority of votes in one ballot", facts.decisionsWereChosen),
		lemma("every majority holds the decision", facts.decisionsAreHeld),
	}
	if g.Seal {
		lemmas = append(lemmas, lemma("a seal has the promises of a quorum", facts.sealsHaveQuorums))
	}
	return check.Argument{Node: memberOf, Message: wordsOf, Lemmas: lemmas}
}

// gapsAreAdmitted is what lets others count a source as it describes itself.
func (f facts) gapsAreAdmitted() error {
	for _, each := range f.nodes {
		if m := each.(*member); m.isBehind && !m.admits {
			return fmt.Errorf("%s is known to lack what its seat has said, and no longer says so", nodeName(m.node))
		}
	}
	return nil
}

// incarnationsAreKnown is what makes the next claim in a seat outrank all that have voted
// there. A renewal keeps its term and count, and so needs nobody to know of it.
func (g *group) incarnationsAreKnown(f facts) error {
	known := func(s *speaker) error {
		incarnation := s.incarnation()
		if incarnation.Term == 0 && incarnation.Count == 1 && !g.Forming || sameClaim(incarnation, g.spare) || sameClaim(incarnation, g.resumed[s.seat]) || g.isRecovered(incarnation) {
			return nil // a majority knew of it before the search began
		}
		incarnation.Boot = 0
		knowers := paxos.Seats(0).With(s.seat)
		for w := range f.words {
			if !isBelow(w.epoch[s.seat], incarnation) {
				knowers = knowers.With(w.seat)
			}
		}
		if knowers.Len() <= f.size/2 {
			return fmt.Errorf("%s votes in an incarnation that only %d of %d seats have shown that they know", nodeName(s.node), knowers.Len(), f.size)
		}
		return nil
	}
	for m := range f.voters {
		if err := known(&m.speaker); err != nil {
			return err
		}
	}
	for w := range f.words {
		if w.binds() {
			if err := known(&w.speaker); err != nil {
				return err
			}
		}
	}
	return nil
}

// wordsAreKept: unless a voter's incarnation is above the one that spoke, its disk holds
// the promise, the vote, the epoch, the homes and the turns that were shown.
func (f facts) wordsAreKept() error {
	for w := range f.words {
		m := f.nodes[w.node].(*member)
		switch {
		case !m.votes || isBelow(w.incarnation(), m.incarnation()) || m.wasReplacedBy(w):
		case w.binds() && !m.keeps(w):
			return fmt.Errorf("%s votes in no later incarnation than its reply to ballot %s, which its disk does not hold", nodeName(m.node), ballotText(w.ballot))
		case w.incarnation() == m.incarnation() && w.epoch != m.epoch && !m.knowsAllOf(&w.epoch):
			return fmt.Errorf("%s has shown the epoch %s, which its disk does not hold", nodeName(m.node), epochText("", w.epoch))
		case w.incarnation() == m.incarnation() && w.homes > m.homes:
			return fmt.Errorf("%s has promised to reject the homes before map %d, and its disk does not say so", nodeName(m.node), w.homes.Version())
		case w.incarnation() == m.incarnation() && m.turns.Merge(w.turns) != m.turns:
			return fmt.Errorf("%s has shown a promise%s, and its disk does not hold it", nodeName(m.node), turnsText(w.turns))
		}
	}
	return nil
}

func (m *member) knowsAllOf(epoch *replica.Epoch) bool {
	for seat, incarnation := range epoch {
		if isBelow(m.epoch[seat], incarnation) {
			return false
		}
	}
	return true
}

// phasesHaveQuorums: when a proposer first sends an accept or a decision, a majority
// has agreed to the phase before it, in incarnations that the proposer takes to be present.
func (g *group) phasesHaveQuorums(f facts) error {
	never := func(*member, *paxos.Record) bool { return false }
	backed := func(w *word, kind replica.Kind, ballot *word) bool {
		return f.quorum([]*speaker{&w.speaker}, f.backers(kind, ballot, never)) != nil
	}
	accepts := make([]*word, 0, 8)
	for w := range f.firsts(replica.Accept) {
		if w.ballot == paxos.SealBallot() {
			continue // its promises are pages, and it decides no proposal
		}
		// In a hurry, the first accept to leave may be a repeat, made in a later epoch.
		if accepts = append(accepts, w); w.ballot.Round > 0 && !g.Hurried && !backed(w, replica.Promise, w) {
			return fmt.Errorf("%s sent the accept of ballot %s without the promises of a majority", nodeName(w.node), ballotText(w.ballot))
		}
	}
	for w := range f.firsts(replica.Decided) {
		if !slices.ContainsFunc(accepts, func(a *word) bool { return a.proposal == w.proposal && backed(w, replica.Accepted, a) }) {
			return fmt.Errorf("%s announced %s without the votes of a majority", nodeName(w.node), proposalText(w.proposal))
		}
	}
	return nil
}

// sealsHaveQuorums is phasesHaveQuorums for the ballot of a seal, whose promises are pages.
func (f facts) sealsHaveQuorums() error {
	for m := range f.voters {
		if !m.sweeps {
			continue
		}
		promised := paxos.Seats(0).With(m.seat)
		for w := range f.words {
			if w.closedFor.has(m.node) && !m.fences(&w.speaker) {
				promised = promised.With(w.seat)
			}
		}
		if promised.Len() <= f.size/2 {
			return fmt.Errorf("%s would vote for the seal, with the promises of only %d seats in their present incarnations", nodeName(m.node), promised.Len())
		}
	}
	return nil
}

// rivals yields each pair of accepts that offer one slot different proposals.
func (f facts) rivals(yield func(a, b *word) bool) {
	accepts := slices.AppendSeq(make([]*word, 0, 8), f.firsts(replica.Accept))
	for _, a := range accepts {
		for _, b := range accepts {
			if a.slot == b.slot && a.proposal != b.proposal && !yield(a, b) {
				return
			}
		}
	}
}

func (f facts) ballotsAreUnique() error {
	for a, b := range f.rivals {
		if a.ballot == b.ballot {
			return fmt.Errorf("ballot %s went out with %s and with %s", ballotText(a.ballot), proposalText(a.proposal), proposalText(b.proposal))
		}
	}
	return nil
}

// quorumsAreKept: a later incarnation may lack a reply of its seat only if no quorum can count it.
func (f facts) quorumsAreKept() error {
	for w := range f.words {
		if !w.binds() {
			continue
		}
		for m := range f.voters {
			if m.seat != w.seat || m.incarnation().Term < w.incarnation().Term || m.wasReplacedBy(w) || m.keeps(w) {
				continue
			}
			holds := func(_ *member, r *paxos.Record) bool {
				return r.Voted == w.ballot || w.kind == replica.Promise && r.Promised == w.ballot
			}
			if quorum := f.quorum([]*speaker{&w.speaker}, f.backers(w.kind, w, holds)); quorum != nil {
				return fmt.Errorf("%s are a quorum for ballot %s, yet %s votes without what its seat said", namesOf(quorum), ballotText(w.ballot), nodeName(m.node))
			}
		}
	}
	return nil
}

// acceptsAreSafe is the invariant of Paxos. A vote counts for nothing if it tells
// the proposer that its own incarnation has ended.
func (f facts) acceptsAreSafe() error {
	for low, high := range f.rivals {
		if !isLower(low.ballot, high.ballot) {
			continue
		}
		if !low.ballot.Less(high.ballot) { // a broken promise would take a vote for each, and a third round that finds both
			return fmt.Errorf("acceptors do not take ballot %s for lower than %s", ballotText(low.ballot), ballotText(high.ballot))
		}
		mayVote := func(m *member, r *paxos.Record) bool {
			superseded := low.ballot.Round == 0 && (low.ballot.Homes < m.homes || outdates(m.turns, low.ballot))
			return !isLower(low.ballot, r.Promised) && !superseded && low.ballot.Round >= m.floor
		}
		backers := slices.DeleteFunc(f.backers(replica.Accepted, low, mayVote), func(s *speaker) bool { return s.fences(&low.speaker) })
		if quorum := f.quorum(nil, backers); quorum != nil {
			return fmt.Errorf("ballot %s offers %s, though %s have voted, or still may, for %s in the lower ballot %s",
				ballotText(high.ballot), proposalText(high.proposal), namesOf(quorum), proposalText(low.proposal), ballotText(low.ballot))
		}
	}
	return nil
}

// decisionsWereChosen covers a decision however a replica came by it, and also one that
// it only told a client. A proposer's vote for its own ballot is in no message, and is assumed.
func (f facts) decisionsWereChosen() error {
	chosen := func(slot int, decision paxos.Proposal) bool {
		for accept := range f.firsts(replica.Accept) {
			if accept.slot != slot || accept.proposal != decision {
				continue
			}
			voters := paxos.Seats(0).With(accept.seat)
			for w := range f.words {
				if w.kind == replica.Accepted && w.slot == slot && w.ballot == accept.ballot {
					voters = voters.With(w.seat)
				}
			}
			if voters.Len() > f.size/2 {
				return true
			}
		}
		return false
	}
	for _, each := range f.nodes {
		m := each.(*member)
		for slot, decision := range m.decisions {
			if decision != (paxos.Proposal{}) && !chosen(slot, decision) {
				return fmt.Errorf("%s takes %s for decided, which no ballot has chosen", nodeName(m.node), proposalText(decision))
			}
		}
	}
	return nil
}

// decisionsAreHeld: phase one at any majority would find what has been decided.
func (f facts) decisionsAreHeld() error {
	for w := range f.firsts(replica.Decided) {
		for top := range f.voters {
			highest := &top.records[w.slot]
			if highest.Decided || highest.Proposal == w.proposal {
				continue
			}
			others := make([]*speaker, 0, paxos.MaxSeats+1)
			for m := range f.voters {
				if r := &m.records[w.slot]; !r.Decided && !isLower(highest.Voted, r.Voted) {
					others = append(others, &m.speaker)
				}
			}
			if quorum := f.quorum([]*speaker{&top.speaker}, others); quorum != nil {
				return fmt.Errorf("%s is decided, but among %s the highest is: %s", proposalText(w.proposal), namesOf(quorum), voteText(highest.Voted, highest.Proposal))
			}
		}
	}
	return nil
}
