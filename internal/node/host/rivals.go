package host

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/byslot"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// What a replica knows of other replicas' rounds, so that it can give way to them (retry.go). A mistake here costs only time.

// rivals are the other replicas' rounds that have lately asked this one: the highest for each undecided slot.
type rivals struct {
	rounds byslot.Table[rival]
	swept  time.Time
	// homes has the rounds of home ballots instead, oldest first. Nearly all rounds are such, and nearly none is ever looked
	// for. So they are only appended, and it takes the slot's record to show whether one is still at work.
	homes []homeRound
}

type homeRound struct {
	abandoned bool
	tag, node uint32        // the slot's byslot.Tag, and its home
	heard     time.Duration // since host.began
}

// maxHomeRounds bounds the search for one.
const maxHomeRounds = 1 << 14

func (rs *rivals) hearHome(m *replica.Message, now time.Duration) {
	if half := len(rs.homes) / 2; half > 0 && len(rs.homes) == cap(rs.homes) && (2*half >= maxHomeRounds || now-rs.homes[half].heard > RoundLasts) {
		rs.homes = slices.Delete(rs.homes, 0, half)
	}
	rs.homes = append(rs.homes, homeRound{tag: byslot.Tag(m.Slot), node: m.From, heard: now})
}

// home returns the latest round in which a node has asked for the slot as its home, or nil.
func (rs *rivals) home(slot string, node uint32) *homeRound {
	tag := byslot.Tag(slot)
	for i := len(rs.homes) - 1; i >= 0; i-- {
		if r := &rs.homes[i]; r.tag == tag && r.node == node {
			return r
		}
	}
	return nil
}

// rival returns the highest round of another replica that has asked for an undecided slot, or the zero rival.
func (g *group) rival(slot string) rival {
	if i := g.rivals.rounds.Find(slot); i >= 0 {
		return *g.rivals.rounds.At(i)
	}
	if record, _ := g.replica.Record(slot); record.Promised.IsHome() {
		if r := g.rivals.home(slot, g.replica.Epoch()[record.Promised.Seat].Holder); r != nil && !r.abandoned {
			return rival{record.Promised, r.node, g.host.began.Add(r.heard)}
		}
	}
	return rival{}
}

type rival struct {
	ballot paxos.Ballot
	node   uint32
	heard  time.Time
}

// lasts returns how long a rival's round counts as at work after it has asked this replica.
//
// A large Accept may take more than RoundLasts to cross a slow link, while a Prepare is small and overtakes it. Replicas
// that read the slot would then preempt each other for ever. So the wait grows once several ballots have failed.
func (g *group) lasts(slot string, r rival) time.Duration {
	if longer := r.lastsIfLarge(); longer > RoundLasts {
		if record, _ := g.replica.Record(slot); (&Request{Slot: slot, Proposal: record.Proposal}).Large() {
			return longer
		}
	}
	return RoundLasts
}

func (r rival) lastsIfLarge() time.Duration {
	const roundsPerStep, steps = 8, 3
	return RoundLasts * time.Duration(1+min(r.ballot.Round%paxos.SealRound/roundsPerStep, steps))
}

func (rs *rivals) hear(m *replica.Message, now time.Time) {
	if now.Sub(rs.swept) > RoundLasts {
		rs.swept = now
		for slot, r := range rs.rounds.All {
			if now.Sub(r.heard) > r.lastsIfLarge()+mesh.Patience {
				rs.rounds.Delete(slot)
			}
		}
	}
	if i := rs.rounds.Find(m.Slot); i < 0 {
		rs.rounds.Add(m.Slot, rival{m.Ballot, m.From, now})
	} else if r := rs.rounds.At(i); !m.Ballot.Less(r.ballot) {
		*r = rival{m.Ballot, m.From, now}
	}
}

// noteRival takes in what a message shows of other replicas' rounds.
func (g *group) noteRival(out *mesh.Batch, m *replica.Message) {
	switch m.Kind {
	case replica.Prepare, replica.Accept:
		if m.Ballot.IsHome() {
			g.rivals.hearHome(m, out.Now().Sub(g.host.began))
		} else if m.Ballot != paxos.SealBallot() { // all replicas share that ballot, so its rounds preempt no other
			g.rivals.hear(m, out.Now())
		}
	case replica.Decided, replica.Mark, replica.Void, replica.Gone:
		g.rivals.rounds.Delete(m.Slot)
	case replica.Reject:
		if s := g.open.Get(m.Slot); s != nil && s.rejectedFor.Less(m.Other) {
			now := time.Now()
			if g.isUnheardRival(s, m.Other, now) {
				s.yieldsUntil = now.Add(min(4*g.node.replicas.ballotCost()+2*g.node.Links.RoundTrip(m.From), RoundLasts))
			}
			s.rejectedFor = m.Other
			g.planLook(s, now.Add(g.afterRejection(m.Slot, s)))
		}
	case replica.Promise, replica.Accepted, replica.Query, replica.NoVote, replica.HasVote, replica.Pull, replica.Page, replica.Lack:
	}
}

// isUnheardRival reports whether a ballot that a rejection names is that of a live round, across a link that has failed. It is
// live if it came after this replica's: it then overtakes that later than a round trip, or follows an earlier rival's.
// Such a round is left both its phases, of two flushes each.
func (g *group) isUnheardRival(s *openSlot, ballot paxos.Ballot, now time.Time) bool {
	owner := g.replica.Holder(ballot.Seat)
	if ballot.Round >= paxos.SealRound || !g.rival(s.slot).ballot.Less(ballot) || !g.node.replicas.isLate(owner) {
		return false
	}
	return s.rejectedFor != paxos.Ballot{} || now.Sub(s.began) > g.node.replicas.ballotCost()/2
}

// afterRejection returns how soon to look at a slot whose round has been preempted. The rival may be alive though
// this replica cannot hear it, and then needs about as long as this round took: a quicker retry would preempt it in
// turn, for ever. A ballot that a dead round has left behind shows at once, and so costs no wait.
func (g *group) afterRejection(slot string, s *openSlot) time.Duration {
	if g.rivalAtWork(slot) {
		return g.nextLook(0)
	}
	return max(g.nextLook(0), min(time.Since(s.began), mesh.Patience))
}

// rivalAtWork reports whether another replica's round is likely to decide the slot. A round does not count if its
// ballot is below one that has preempted this replica's: it has been preempted too.
func (g *group) rivalAtWork(slot string) bool {
	r := g.rival(slot)
	if s := g.open.Get(slot); s != nil && !s.yieldsUntil.IsZero() && time.Now().Before(s.yieldsUntil) {
		return true
	} else if r.heard.IsZero() || s != nil && r.ballot.Less(s.rejectedFor) {
		return false
	}
	silence := time.Since(r.heard)
	if lasts := g.lasts(slot, r); lasts > RoundLasts { // the duel itself fills the links, and makes the rival seem unwell
		return silence < lasts && !g.node.Links.BrokeWithin(r.node, silence)
	}
	inTime := !g.node.IsTooFar(r.node) && !g.overrules(r)
	return inTime && silence < RoundLasts && g.linkIsSound(r.node, silence) || g.node.Up(r.node) && g.standsBack(silence, r.ballot.Round > 1 || !g.onlyReads(slot))
}

// onlyReads reports whether requests wait for the slot, and none is a proposal.
func (g *group) onlyReads(slot string) bool {
	s := g.open.Get(slot)
	return s != nil && len(s.parked) == 0 && !g.proposes(slot)
}

// linkIsSound reports whether a node is not late, and its connection has held for a while.
func (g *group) linkIsSound(node uint32, while time.Duration) bool {
	return !g.node.replicas.isLate(node) && !g.node.Links.BrokeWithin(node, while)
}

// standsBack reports whether a replica that has waited a while should go on leaving a slot to the others, because it has
// sound links to no majority. Its own links are then the likeliest reason why a rival seems unwell, and a ballot from here
// would preempt a round that can end for one that cannot.
// It waits longer than a replica with sound links would, so that such a replica goes first.
// Where a duel threatens, a link that is too long is not sound either. A read that meets a first round begins none.
func (g *group) standsBack(waited time.Duration, duel bool) bool {
	if waited >= RoundLasts+mesh.Patience {
		return false
	}
	epoch, sound := g.replica.Epoch(), 0
	for _, incarnation := range epoch[:epoch.Size()] {
		if incarnation.Holder == g.node.ID || g.linkIsSound(incarnation.Holder, RoundLasts) && !(duel && g.node.IsTooFar(incarnation.Holder)) {
			sound++
		}
	}
	return sound < paxos.Majority(epoch.Size())
}

// sendAbandoned tells the other seats to wait no longer for this replica's round.
func (g *group) sendAbandoned(out *mesh.Batch, slot string) {
	epoch := g.replica.Epoch()
	for _, incarnation := range epoch[:epoch.Size()] {
		if incarnation.Holder != g.node.ID {
			out.Send(incarnation.Holder, peer.Urgent, wire.AppendString(wire.AppendUint(out.Message(mesh.TagAbandoned), uint64(g.id)), slot))
		}
	}
}

// ReceiveAbandoned takes in another node's notice that it has dropped its round for a slot.
func (rs *Replicas) ReceiveAbandoned(from uint32, r *wire.Reader) error {
	group, slot := r.Uint32(), r.Text()
	if err := r.Finish(); err != nil {
		return err
	}
	if g := rs.group(group); g.enter() {
		defer g.mu.Unlock()
		g.leaveRun(slot)
		g.rivals.abandon(slot, from)
	}
	return nil
}

func (rs *rivals) abandon(slot string, node uint32) {
	if rs.rounds.Get(slot).node == node {
		rs.rounds.Delete(slot)
	} else if r := rs.home(slot, node); r != nil {
		r.abandoned = true
	}
}

// tellOvertaken follows another node's message. A higher ballot or a decision makes the replica drop the reply that waited
// for its flush, and the round that is owed the reply may not hear that node. So its request is repeated for it.
// The replica can answer that only with a rejection or the decision, and writes nothing.
func (g *group) tellOvertaken(slot string, ballot paxos.Ballot, by uint32) {
	now, _ := g.replica.Record(slot)
	owner := g.replica.Holder(ballot.Seat)
	if ballot == (paxos.Ballot{}) || ballot.Round >= paxos.SealRound || owner == by || !now.Decided && !ballot.Less(now.Promised) {
		return
	}
	g.replica.Receive(&replica.Message{
		Kind: replica.Prepare, From: owner, To: g.node.ID, Seat: ballot.Seat, Epoch: *g.replica.Epoch(), Slot: slot, Ballot: ballot,
	})
	if s := g.open.Get(slot); s != nil && owner == g.node.ID {
		g.planLook(s, time.Now())
	}
}
