package host

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// A replica has no clock. It names the slots that it would like to try again, and
// these timers call it back for as long as somebody waits.

// looksPerRetry is how much sooner a slot is looked at again once it is overdue, but excused.
const looksPerRetry = 4

// openSlot is the retry timer of a slot that the replica has open.
type openSlot struct {
	timer *time.Timer
	wait  pace.Wait // begun when the timer was last armed
	tries int
	asks  []replica.RequestID
	pin   *pin // so that no reply and no timeout has to wait for the disk

	hasty       bool         // the timer was cut short; see rival.go
	rejectedFor paxos.Ballot // the highest that a rejection has named
}

func (g *group) openSlot(slot string) *openSlot {
	s := g.open[slot]
	if s == nil {
		s = &openSlot{pin: g.pin(slot)}
		g.open[slot] = s
	}
	return s
}

// arm sets the slot's timer, for longer with each try.
func (g *group) arm(slot string) {
	if !g.replica.Open(slot) {
		return
	}
	s := g.openSlot(slot)
	s.wait, s.hasty = g.node.Pace.Wait(false, time.Now()), false
	delay := g.node.Pace.Retry(s.tries)
	if s.timer != nil {
		s.timer.Reset(delay)
		return
	}
	s.timer = time.AfterFunc(delay, func() { g.timeout(slot, s) })
	if !g.proposes(slot) && g.hasVote(slot) { // such a read asks nobody, so no reply will tell of the vote
		g.hastenIfAbandoned(slot, s)
	}
}

// disarm drops the slot's timer if nobody waits for the slot any more.
func (g *group) disarm(slot string) {
	if s := g.open[slot]; s != nil && !g.replica.Open(slot) {
		if s.timer != nil {
			s.timer.Stop()
		}
		g.unpin(s.pin)
		delete(g.open, slot)
	}
}

func (g *group) timeout(slot string, s *openSlot) {
	t := g.node.Outbox.Begin()
	defer t.End()
	if !g.enter() {
		return
	}
	defer g.leave(t)
	if g.open[slot] != s {
		return // the timer fired just as the slot was closed
	}
	g.expire(slot, s)
	if now := time.Now(); !s.hasty && g.replica.Open(slot) && g.node.Pace.Excused(s.wait, now) {
		s.timer.Reset(max(g.node.Pace.Retry(s.tries), s.wait.AsLongAgain(now)) / looksPerRetry)
		return
	}
	s.tries++
	g.host.metrics.retries.Inc()
	g.replica.Timeout(slot)
	g.disarm(slot)
}

// solicitAgain follows a change of epoch, which strikes a seat's promises and votes
// from the rounds under way. A bare majority needs them, and would wait for the timers.
// A read that waits for a rival is left to it, or it would start a round of its own.
func (g *group) solicitAgain() {
	for slot, s := range g.open {
		if g.proposes(slot) || !g.rivalAtWork(slot, s) {
			g.replica.Timeout(slot)
		}
	}
}

// proposes reports whether a proposal waits for the slot, which then has a round here.
func (g *group) proposes(slot string) bool {
	s := g.open[slot]
	return s != nil && slices.ContainsFunc(s.asks, func(id replica.RequestID) bool { return g.asks[id].proposes })
}

// expire cancels the requests whose callers were told Unavailable long ago. Until
// then the round goes on, so that on very slow disks a retry finds it finished.
func (g *group) expire(slot string, s *openSlot) {
	live := s.asks[:0]
	for _, id := range s.asks {
		switch a, waiting := g.asks[id]; {
		case !waiting:
		case time.Since(a.since) < 2*pace.Deadline:
			live = append(live, id)
		default:
			delete(g.asks, id)
			g.replica.Cancel(id, slot)
		}
	}
	s.asks = live
}
