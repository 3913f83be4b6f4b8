package host

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A replica has no clock, so its group's timer looks at each slot for as long as somebody waits for it.
//
// A timeout alone is no reason to retry. A live TCP connection loses nothing, so on slow disks or a busy machine
// the replies are still on their way, and a new ballot would preempt a round that is nearly over. A replica
// therefore has two rules:
//
//   - It asks again only when a connection has broken, or a seat has come back (solicitAgain). If a seat has dropped a request
//     for another reason, the call goes on to another replica. A round that outlives its request is repeated for the later ones.
//   - It begins no ballot while another replica's round is at work on the slot.
//
// A proposer sends to every seat, so a round that has not reached this replica lately is taken to be dead. That
// tells the rounds which an outage left half done, and which must be finished, from those that are only slow. A
// replica that drops its round undecided, as a read does that finds no vote, tells the others.

// RoundLasts is how long a round counts as at work after it has asked this
// replica. A phase may wait for the flush in progress, and then for its own.
const RoundLasts = 2 * mesh.Patience

// requestLasts is how long a replica works for a request.
const requestLasts = 2 * mesh.Deadline

// openSlot is a slot for which requests wait here.
type openSlot struct {
	slot     string
	lookAt   time.Time
	due      int       // its index in the group's dueSlots
	began    time.Time // when the replica began its latest round
	asked    time.Time // when it last asked the other seats
	gaveWay  time.Time // those who asked before then have been told that it is cut off
	asks     []replica.RequestID
	firstAsk [1]replica.RequestID // the memory of asks, at first
	// parked are the proposals that wait for a rival's round, and the requests that wait for a run. The replica has not seen them yet.
	parked      []parked
	pin         *pin          // set once one is parked: the replica keeps no record for it, and would refuse it if the store's had left memory
	rejectedFor paxos.Ballot  // the highest that a rejection has named
	yieldsUntil time.Time     // to a round that it cannot hear: see isUnheardRival
	timed       time.Duration // when its round began, if the host's phaseTimer times that
	closed      bool
	behindRun   bool // requests were parked because the slot was in its run, and no look has followed
	prepared    bool // the replica has asked for promises or votes
}

type parked struct {
	Request
	asker mesh.Ticket
	since time.Time
}

// openSlot returns the slot's entry, and makes one if need be.
func (g *group) openSlot(slot string, now time.Time) *openSlot {
	s := g.open.Get(slot)
	if s == nil {
		s = &openSlot{slot: slot, lookAt: now.Add(RoundLasts), began: now, asked: now}
		s.asks = s.firstAsk[:0]
		g.open.Add(slot, s)
		heap.Push(&g.due, s)
		g.planLook(s, now.Add(g.nextLook(0)))
	}
	return s
}

// planLook says when to look at a slot next. The timer is moved only to make it earlier, which a new slot seldom does.
func (g *group) planLook(s *openSlot, at time.Time) {
	s.lookAt = at
	if heap.Fix(&g.due, s.due); g.lookAt.IsZero() || at.Before(g.lookAt) {
		g.lookAt = at
		g.node.Timers.SetAt(&g.timer, at)
	}
}

// dueSlots implements heap.Interface for a group's open slots, with the next to be looked at first.
type dueSlots []*openSlot

func (h dueSlots) Len() int           { return len(h) }
func (h dueSlots) Less(i, j int) bool { return h[i].lookAt.Before(h[j].lookAt) }

func (h dueSlots) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].due, h[j].due = i, j
}

func (h *dueSlots) Push(s any) {
	s.(*openSlot).due = len(*h)
	*h = append(*h, s.(*openSlot))
}

func (h *dueSlots) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return s
}

// lookAtOpenSlots looks at those that are due, and at no others.
func (g *group) lookAtOpenSlots(out *mesh.Batch) {
	if !g.enterFor(out) {
		return
	}
	defer g.leave(out)
	now := time.Now()
	g.lookAt = now // so that the looks do not move the timer
	for len(g.due) > 0 && !g.due[0].lookAt.After(now) {
		g.look(out, g.due[0].slot, g.due[0], now)
	}
	if g.lookAt = (time.Time{}); len(g.due) > 0 {
		g.planLook(g.due[0], g.due[0].lookAt)
	}
}

// nextLook has a random part, which lets one of two proposers that cannot hear each other get ahead.
func (g *group) nextLook(waited time.Duration) time.Duration {
	delay := mesh.Backoff(g.node.Links.LongestTimeout(), waited)
	return delay + rand.N(delay/4)
}

// closeIfDone drops the slot's entry if nobody waits for the slot any more.
func (g *group) closeIfDone(out *mesh.Batch, s *openSlot) {
	slot := s.slot
	if s.closed || g.replica.Open(slot) {
		return
	}
	if s.prepared && !g.replica.Knows(slot) {
		g.sendAbandoned(out, slot)
	}
	if s.prepared = false; len(s.parked) == 0 {
		s.closed = true
		if g.open.Delete(slot); s.pin != nil {
			g.unpin(s.pin)
		}
		heap.Remove(&g.due, s.due)
	}
	if g.open.Len() == 0 {
		g.lookAt = time.Time{}
		g.node.Timers.Stop(&g.timer)
	}
}

func (g *group) look(out *mesh.Batch, slot string, s *openSlot, now time.Time) {
	if s.behindRun && g.replica.HasVoteInRun(slot) && g.replica.Open(slot) { // the run's own timer decides, and ends the run in time
		g.planLook(s, now.Add(g.nextLook(now.Sub(s.asked))))
		return
	}
	if g.leaveRun(slot); s.behindRun {
		waiting := s.parked
		s.parked, s.behindRun = nil, false
		for i := range waiting {
			g.askOrRefuse(out, &waiting[i].Request, waiting[i].asker)
		}
	}
	if g.expire(slot, s, now); !g.canRunRound() {
		g.refuseWaiting(out, slot, s)
	}
	needsBallot, waited, rivalLasts := len(s.parked) > 0 || g.replica.NeedsBallot(slot), now.Sub(s.asked), RoundLasts
	switch {
	case g.isCutOff():
		g.giveWay(out, s, now)
	case needsBallot && g.rivalAtWork(slot):
		r := g.rival(slot)
		if left := s.yieldsUntil.Sub(now); left > 0 {
			rivalLasts = left
		} else if left := g.lasts(slot, r) - now.Sub(r.heard); left > 0 { // it is not, once this replica only stands back
			rivalLasts = left
		}
	case len(s.parked) > 0:
		s.began, s.asked = now, now
		g.unpark(s)
	case needsBallot && !g.proposes(slot) && g.rival(slot).heard.IsZero() && now.Sub(s.began) < g.node.replicas.ballotCost()/2:
		// A read has met another seat's vote, whose Accept may still be on its way here.
	case needsBallot || g.linkBrokeWithin(waited) || waited > requestLasts:
		if s.asked = now; needsBallot {
			s.began = now
		}
		g.host.metrics.retries.Inc()
		g.replica.Timeout(slot)
	}
	if g.closeIfDone(out, s); !s.closed {
		g.planLook(s, now.Add(min(g.nextLook(now.Sub(s.asked)), rivalLasts)))
	}
}

func (g *group) linkBrokeWithin(while time.Duration) bool {
	epoch := g.replica.Epoch()
	for _, incarnation := range epoch[:epoch.Size()] {
		// What is sent to a node that stays down is lost again.
		if g.node.Links.BrokeWithin(incarnation.Holder, while) && g.node.Up(incarnation.Holder) {
			return true
		}
	}
	return false
}

// park sets a request aside until the slot is decided, or a look finds no reason to wait.
func (g *group) park(req *Request, from mesh.Ticket) *openSlot {
	now := time.Now()
	s := g.openSlot(req.Slot, now)
	if s.pin == nil {
		s.pin = g.pin(req.Slot)
	}
	s.parked = append(s.parked, parked{*req, from, now})
	return s
}

// unpark hands the slot's parked proposals to the replica.
func (g *group) unpark(s *openSlot) {
	for i := range s.parked {
		g.ask(&s.parked[i].Request, s.parked[i].asker)
	}
	s.parked = nil
}

// solicitAgain follows a change of epoch, which strikes a seat's promises and votes
// from the rounds under way, or a seat's return to voting. A bare majority needs that seat, and would wait for Patience.
func (g *group) solicitAgain() {
	for slot := range g.open.All {
		if !g.replica.NeedsBallot(slot) || !g.rivalAtWork(slot) {
			g.replica.Timeout(slot)
		}
	}
}

// proposes reports whether a proposal waits for the slot, which then has a round here.
func (g *group) proposes(slot string) bool {
	s := g.open.Get(slot)
	return s != nil && slices.ContainsFunc(s.asks, func(id replica.RequestID) bool { return g.asks.get(id).proposes })
}

// expire cancels the requests whose callers were told Unavailable long ago. Until
// then the round goes on, so that on very slow disks a retry finds it finished.
func (g *group) expire(slot string, s *openSlot, now time.Time) {
	s.parked = slices.DeleteFunc(s.parked, func(p parked) bool { return now.Sub(p.since) >= mesh.Deadline })
	s.asks = slices.DeleteFunc(s.asks, func(id replica.RequestID) bool {
		if a := g.asks.get(id); a.id != 0 && now.Sub(a.since) < requestLasts {
			return false
		}
		g.asks.end(id)
		g.replica.Cancel(id, slot)
		return true
	})
}

// refuseWaiting refuses the slot's requests, as a new one would be. Their callers can then ask elsewhere, and hold
// neither a place nor a connection until their deadline.
func (g *group) refuseWaiting(out *mesh.Batch, slot string, s *openSlot) {
	for _, p := range s.parked {
		out.Answer(p.asker, replica.Refused, "")
	}
	for _, id := range s.asks {
		out.Answer(g.asks.end(id).asker, replica.Refused, "")
		g.replica.Cancel(id, slot)
	}
	s.parked, s.asks = nil, nil
}
