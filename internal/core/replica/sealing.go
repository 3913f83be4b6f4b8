package replica

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/seal"
)

// Sealing a span of names. To refuse proposals is not enough, since a read can later finish a vote that only a minority
// holds. So a seal is Paxos for all of the span's slots at once, with one more value, void, which means "never decided".
// It uses paxos.SealBallot, called S here, which is above every ordinary ballot. Each replica takes two steps:
//
//  1. Closed is its promise of S, for every slot of the span.
//  2. It copies a majority that has flushed that promise, which is phase one of S (as in home.go). It finishes each slot
//     for which it then holds a vote. Any slot that it does not now hold as decided had no vote in that majority, or has
//     been decided void. So S may propose void for all of those, and Sealed is the replica's vote for that.
//
// S proposes nothing but void, so any number of replicas may do this at once, and nobody has to lead or take over.
// They may disagree. Say that only c holds a vote for x: a copies b and votes void, while c tries to finish x. Then
// c needs a ballot above S, and ordinary Paxos decides between the two. Such a ballot proposes the highest vote that it
// finds, or else void. It also answers any request that meets a seal half way, so no slot waits for the seal to end.
//
// A caller is told Sealed only once a majority has flushed a vote for void in one ballot. A majority that is Sealed
// has done so already, and says so without a write.
//
// Copies must carry promises and votes (fence.go). Closed travels with every page. Sealed means "void, unless I hold a
// decision", so a replica takes it only with the page that ends a copy, when it holds all of its source's decisions.
//
// The span's decisions are final once a majority is Sealed, with one exception. A replica that had promised a ballot
// above S for some slot has not voted in S for that slot. So it finishes such slots too, before it attests the seal.

// Markers returns the replica's markers, which may not be flushed yet.
func (r *Replica) Markers() *seal.Markers { return r.markers }

// Close begins to seal a span, and cannot be undone. The caller then has the replica copy other seats to their end,
// and sweep the span, until EndSweep gives an attestation.
func (r *Replica) Close(span seal.Span) { r.mark(seal.Marker{Span: span, Stage: seal.Closed}) }

// closing is a span that is Closed, with the other seats that have been copied since they flushed that.
type closing struct {
	span   seal.Span
	copied paxos.Seats
}

// mark adds markers. No message leaves until they are durable.
func (r *Replica) mark(markers ...seal.Marker) {
	was := r.markers
	if r.markers = was.With(markers...); r.markers == was {
		return
	}
	r.waiting.markers = true
	r.closeGate()
	r.listClosing()
	if r.markers.Retired() != was.Retired() {
		r.endRetired()
	}
}

// listClosing makes r.closing follow r.markers.
func (r *Replica) listClosing() {
	copied := map[seal.Span]paxos.Seats{}
	for _, c := range r.closing {
		copied[c.span] = c.copied
	}
	r.closing = nil
	for m := range r.markers.Closed().All {
		r.closing = append(r.closing, closing{m.Span, copied[m.Span]})
	}
}

// takeMarkers takes in the markers of another disk. Whole is set if all of that disk's records have been merged.
func (r *Replica) takeMarkers(markers *seal.Markers, whole bool) {
	switch {
	case whole:
	case r.Voting():
		markers = markers.WithoutRecords() // which tells the caller to copy to the end
	default:
		markers = markers.WithoutSealed() // or each pull of a long catch-up would list thousands of spans as Closed
	}
	r.mark(markers.List()...)
}

// countClosed counts a page whose records have been merged as a promise of S, for the spans that its pull closed.
func (r *Replica) countClosed(m *Message) {
	if !m.Page.End || !sentByVoter(m) || r.fenced(m) {
		return
	}
	for i := range r.closing {
		c := &r.closing[i]
		if r.copiedMajority(c) || m.Pull.Closed.StageOf(c.span) == seal.Open {
			continue
		}
		if c.copied = c.copied.With(m.Seat); r.copiedMajority(c) && r.HasUnflushedRecords() {
			r.saveHeader() // a sweep looks at the disk, and must find the copied votes there
		}
	}
}

func (r *Replica) copiedMajority(c *closing) bool {
	return c.copied.With(r.header.Seat).Len() >= paxos.Majority(r.size())
}

// Sweep is one pass over the undecided records of a span. The caller shows it each such record that the disk holds
// after BeginSweep. It then has the same replica Read each slot that is Unfinished, and passes on the outcomes.
type Sweep struct {
	boot       uint64
	marker     seal.Marker // the span, and its stage when the sweep began
	markers    *seal.Markers
	attested   Attestation
	unfinished []string
	overtaken  bool
}

// BeginSweep returns false while the replica has yet to copy a majority that has closed the span, to flush, or to vote.
func (r *Replica) BeginSweep(span seal.Span) (*Sweep, bool) {
	stage := r.markers.StageOf(span)
	copied := slices.ContainsFunc(r.closing, func(c closing) bool { return c.span.Includes(span) && r.copiedMajority(&c) })
	if !r.Voting() || r.Gated() || stage < seal.Sealed && !copied {
		return nil, false
	}
	return &Sweep{
		boot: r.boot, marker: seal.Marker{Span: span, Stage: stage}, markers: r.markers,
		attested: Attestation{r.header.Seat, r.header.Epoch},
	}, true
}

// Found takes in a record of the disk, whether or not it is in the span.
func (s *Sweep) Found(e Entry) {
	if s.marker.Span.Contains(e.Slot) && Unfinished(e.Record, s.markers.Stage(e.Slot)) {
		s.unfinished = append(s.unfinished, e.Slot)
	}
}

// Unfinished returns the slots that have yet to be read to a final outcome.
func (s *Sweep) Unfinished() []string { return slices.Clone(s.unfinished) }

// Answered takes in the outcome of a read. Retired does not say whether the slot was decided, so such a sweep comes to
// nothing. The next one passes over the slot, once a page has brought the marker.
func (s *Sweep) Answered(slot string, outcome Outcome) {
	s.overtaken = s.overtaken || outcome == Retired
	if outcome != Undecided && outcome != Refused {
		s.unfinished = slices.DeleteFunc(s.unfinished, func(other string) bool { return other == slot })
	}
}

// EndSweep acts on a sweep that has nothing Unfinished. A span that was Closed becomes Sealed, and needs one more sweep.
// Otherwise EndSweep attests the stage that it returns. A span has reached that stage in the group, for good, once such
// attestations are Conclusive.
func (r *Replica) EndSweep(s *Sweep) (_ Attestation, _ seal.Stage, attests bool) {
	switch {
	case s.boot != r.boot || len(s.unfinished) > 0 || s.overtaken:
	case s.marker.Stage == seal.Closed:
		r.mark(seal.Marker{Span: s.marker.Span, Stage: seal.Sealed})
	default:
		return s.attested, s.marker.Stage, true
	}
	return Attestation{}, seal.Open, false
}

// Unfinished reports whether a record may yet lead to a decision, given its slot's stage at the same replica.
func Unfinished(record paxos.Record, stage seal.Stage) bool {
	switch {
	case record.Decided || record.IsVoid() || stage == seal.Retired:
		return false
	case stage == seal.Sealed:
		return record.Promised.Round > paxos.SealRound
	}
	return record.HasVote()
}

// votedVoid reports whether a slot's stage is a vote in S, which it is unless a higher ballot was promised.
func votedVoid(record *paxos.Record, stage seal.Stage) bool {
	return stage == seal.Sealed && record.Promised.Round <= paxos.SealRound
}

// prepareClosed starts a round for an undecided slot if a marker covers it, and reports whether one does.
func (r *Replica) prepareClosed(slot string, q *question, record paxos.Record) bool {
	switch stage := r.markers.Stage(slot); {
	case stage == seal.Open:
		return false
	case votedVoid(&record, stage) && q.round.Rival <= paxos.SealRound:
		q.round = paxos.Skip(paxos.SealBallot(), paxos.Proposal{})
		r.solicit(slot, q)
	default:
		round := max(record.Promised.Round, q.round.Rival, paxos.SealRound) + 1
		r.begin(slot, q, record, paxos.Prepare(paxos.Ballot{Round: round, Seat: r.header.Seat, Boot: r.boot}))
	}
	return true
}

// announceVoid ends a round that has chosen void. If S chose it, the markers say so, and nothing is stored. So late
// proposals cannot fill the disk.
func (r *Replica) announceVoid(slot string, q *question) {
	if q.round.Ballot == paxos.SealBallot() {
		r.close(slot, r.voidOutcome(slot), paxos.Proposal{})
		return
	}
	void := r.message(Void, slot)
	r.broadcast(&void)
}

// voidOutcome is what a caller is told of a slot that will never have a decision.
func (r *Replica) voidOutcome(slot string) Outcome {
	if r.markers.HalfRetired(slot) {
		return Retired
	}
	return Sealed
}
