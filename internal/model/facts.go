package model

import (
	"iter"
	"slices"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// What the lemmas look at: disks, messages, and what a replica says of itself.

// speaker is a seat's incarnation, and what it knew of the others when it spoke.
type speaker struct {
	node  int
	seat  paxos.Seat
	epoch replica.Epoch
}

func (s *speaker) incarnation() replica.Incarnation { return s.epoch[s.seat] }

// mayJoin reports whether one quorum could count both: they are of two seats, and
// neither knows that the other's incarnation has ended.
func (s *speaker) mayJoin(other *speaker) bool {
	return s.seat != other.seat && !s.fences(other) && !other.fences(s)
}

func (s *speaker) fences(other *speaker) bool {
	return isBelow(other.incarnation(), s.epoch[other.seat])
}

// isBelow and isLower order incarnations and ballots as the argument does, whatever the code does.
func isBelow(a, b replica.Incarnation) bool {
	if a.Term != b.Term {
		return a.Term < b.Term
	}
	return a.Count < b.Count || a.Count == b.Count && a.Boot < b.Boot
}

// sameClaim reports whether two incarnations differ only by renewals.
func sameClaim(a, b replica.Incarnation) bool {
	a.Boot, b.Boot = a.Boot>>bootShift, b.Boot>>bootShift
	return a == b
}

func isLower(a, b paxos.Ballot) bool {
	switch {
	case a.Round != b.Round:
		return a.Round < b.Round
	case a.Homes != b.Homes:
		return a.Homes < b.Homes
	case a.Turn != b.Turn:
		return slices.Compare(a.Turn[:], b.Turn[:]) < 0
	case a.Seat != b.Seat:
		return a.Seat < b.Seat
	}
	return a.Era < b.Era || a.Era == b.Era && a.Boot < b.Boot
}

// member is a node's disk, and whether its replica would now speak for it.
type member struct {
	speaker
	votes   bool
	records records
	homes   paxos.HomesID
	turns   paxos.Turns
	floor   uint64
	// decisions are those that its disk holds, or that it has told a client without recording them.
	decisions [len(slotNames)]paxos.Proposal
	// isBehind is what the disk shows, and admits whether the replica says so or has just caught up, and perhaps parked since.
	isBehind, admits bool
	// spared is set if the node has had two machines.
	spared bool
	// sweeps is set if the replica would now sweep the first slot's span, and so vote for its seal.
	sweeps bool
}

func memberOf(each check.Node) any {
	n := each.(*node)
	header, saved := n.replica.Header(), n.disk.durable.savedHeader()
	m := &member{
		speaker:   speaker{n.id, header.Seat, saved.Epoch},
		votes:     n.replica.Voting() && !n.replica.Gated(),
		records:   n.disk.durable.records,
		homes:     saved.Homes,
		turns:     saved.Turns,
		floor:     saved.Floor,
		decisions: n.unrecorded,
		spared:    n.spared,
		isBehind:  max(saved.Standing, n.disk.durable.evidence) == replica.Behind || header.Term > 0 && !saved.Joined,
		admits:    header.Standing == replica.Behind || (header.Standing == replica.Current || header.Parked || n.replica.SeeksWitnesses()) && header.Joined,
	}
	for slot, record := range m.records {
		if record.Decided {
			m.decisions[slot] = record.Proposal
		}
	}
	if n.group.Seal && n.replica.Markers().StageOf(span) == seal.Closed {
		_, m.sweeps = n.replica.BeginSweep(span)
	}
	m.records[0] = underMarker(m.records[0], n.disk.durable.stage())
	m.epoch[m.seat] = header.Epoch[m.seat]
	return m
}

// word is a message that was sent.
type word struct {
	speaker
	kind     replica.Kind
	slot     int
	ballot   paxos.Ballot
	proposal paxos.Proposal
	homes    paxos.HomesID
	turns    paxos.Turns
	// closedFor has the node to which a voter's page promises the seal of that span, if any.
	closedFor nodeSet
}

// wordsOf returns the words of a message. One about a run has those of the single messages that it stands for.
func wordsOf(sent check.Message) any {
	if p, ok := sent.Body.(runPacket); ok {
		var words []word
		for _, m := range p.singles() {
			words = append(words, wordOf(sent.From, m))
		}
		return words
	}
	m, _ := replica.DecodeMessage(0, 0, bare(sent.Body)) // its receiver will object
	w := wordOf(sent.From, m)
	if m.Kind == replica.Page && m.Page.End && m.Page.Standing == replica.Current && m.Pull.Closed.StageOf(span) != seal.Open {
		w.closedFor = 1 << sent.To
	}
	return []word{w}
}

func wordOf(from int, m replica.Message) word {
	if m.Dispute != "" {
		m.Kind = 0 // no ballot has chosen a conflict
	}
	return word{speaker{from, m.Seat, m.Epoch}, m.Kind, slotIndex(m.Slot), m.Ballot, m.Proposal, m.Homes, m.Turns, 0}
}

// binds reports whether w is a promise or a vote.
func (w *word) binds() bool { return w.kind == replica.Promise || w.kind == replica.Accepted }

// keeps reports whether the disk holds all that the promise or vote w did.
func (m *member) keeps(w *word) bool {
	r := &m.records[w.slot]
	return r.Decided || !isLower(r.Promised, w.ballot) && (w.kind == replica.Promise || !isLower(r.Voted, w.ballot))
}

// wasReplacedBy reports whether w came from the node's other machine, in an incarnation that fences this machine's.
// This machine may not have heard of that yet, but no quorum counts it.
func (m *member) wasReplacedBy(w *word) bool {
	own, other := m.incarnation(), w.incarnation()
	own.Boot, other.Boot = 0, 0
	return m.spared && m.node == w.node && isBelow(own, other)
}

// facts is a state of the whole group.
type facts struct {
	size        int
	nodes, sent []any
}

func (f facts) voters(yield func(*member) bool) {
	for _, each := range f.nodes {
		if m := each.(*member); m.votes && !yield(m) {
			return
		}
	}
}

func (f facts) words(yield func(*word) bool) {
	for _, each := range f.sent {
		words := each.([]word)
		for i := range words {
			if !yield(&words[i]) {
				return
			}
		}
	}
}

// firsts yields the words of a kind, but for those that repeat a slot, ballot and proposal. A mark counts as
// the decision that it stands for.
func (f facts) firsts(kind replica.Kind) iter.Seq[*word] {
	return func(yield func(*word) bool) {
		seen := make([]*word, 0, 8)
		for w := range f.words {
			if w.kind == replica.Mark && kind == replica.Decided {
				w = f.spelledOut(w)
			}
			same := func(other *word) bool {
				return other.slot == w.slot && other.ballot == w.ballot && other.proposal == w.proposal
			}
			if w.kind != kind || slices.ContainsFunc(seen, same) {
				continue
			}
			if seen = append(seen, w); !yield(w) {
				return
			}
		}
	}
}

// spelledOut returns the decision that a mark announces: the proposal that went out in its ballot.
func (f facts) spelledOut(mark *word) *word {
	decided := &word{speaker: mark.speaker, kind: replica.Decided, slot: mark.slot, homes: mark.homes}
	for w := range f.words {
		if w.kind == replica.Accept && w.slot == mark.slot && w.ballot == mark.ballot {
			decided.proposal = w.proposal
		}
	}
	return decided
}

// backers returns those who have given the kind of reply to w's ballot, and the
// voters who are ready to.
func (f facts) backers(kind replica.Kind, w *word, ready func(*member, *paxos.Record) bool) (backers []*speaker) {
	for other := range f.words {
		if other.kind == kind && other.slot == w.slot && other.ballot == w.ballot {
			backers = append(backers, &other.speaker)
		}
	}
	for m := range f.voters {
		if r := &m.records[w.slot]; !r.Decided && ready(m, r) {
			backers = append(backers, &m.speaker)
		}
	}
	return backers
}

// quorum fills begun up to a majority that could be counted together, or returns nil.
func (f facts) quorum(begun, among []*speaker) []*speaker {
	if len(begun) >= f.size/2+1 {
		return begun
	}
next:
	for i, s := range among {
		for _, other := range begun {
			if !s.mayJoin(other) {
				continue next
			}
		}
		if quorum := f.quorum(append(begun, s), among[i+1:]); quorum != nil {
			return quorum
		}
	}
	return nil
}

func namesOf(speakers []*speaker) string {
	var nodes nodeSet
	for _, s := range speakers {
		nodes |= 1 << s.node
	}
	return nodes.String()
}
