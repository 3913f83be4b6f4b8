package node

import (
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/node/admission"
	"github.com/verdict-project/verdict/internal/service/node/host"
	"github.com/verdict-project/verdict/internal/service/node/pace"
	"github.com/verdict-project/verdict/internal/service/node/turn"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// call takes one request to the replicas of its slot until one answers.
//
// All nodes try the replicas in the slot's order, so rivals meet at the first
// healthy one and share a round. A replica that refuses is passed over at once,
// a silent one after a few usual waits and a slow one after many; it may still answer.
// See choose.go for whom it asks, hedge.go for how long it waits, and deadline.go for when it gives up.
type call struct {
	node   *Node
	req    host.Request
	direct bool // as in Request
	route  topology.Route
	began  time.Time
	wait   pace.Wait

	mu       sync.Mutex
	done     func(Result) // nil once called
	tried    paxos.Seats  // since the last time that all had been
	lapped   bool         // all have been tried once
	expiries int          // of the timer, so far
	target   uint32       // the node asked last; 0 if none was left
	asked    time.Time
	timer    *time.Timer // nil unless the call was admitted
	forwards []uint64    // the ids under which other nodes were asked
}

func (c *call) start(t *turn.Turn) {
	if c.req.Propose && c.req.Proposal.At == 0 {
		c.req.Proposal.At = uint64(c.began.UnixMilli())
	}
	switch n := c.node; {
	case n.replicas.AskIfDecided(t, c.route.Group, &c.req, c): // that costs no more than to refuse
	case c.futile():
		c.turnAway()
	case !n.door.Admit(c.atDoor(), c.began):
		c.finish(Result{Outcome: Overloaded})
	default:
		c.wait = n.pace.Wait(c.req.Propose, c.began)
		c.advance(t)
	}
}

func (c *call) atDoor() admission.Call {
	return admission.Call{Size: len(c.req.Proposal.Value), Patient: c.direct}
}

// advance asks the next replica, if any is left, and sets the timer.
func (c *call) advance(t *turn.Turn) {
	n := c.node
	c.mu.Lock()
	if c.done == nil {
		c.mu.Unlock()
		return
	}
	target, ok := c.choose()
	c.target, c.asked = target, time.Now()
	c.setTimer(c.asked)
	if ok && target != n.id {
		id := n.forwards.add(c)
		c.forwards = append(c.forwards, id)
		sendForward(t, target, id, &c.req)
	}
	c.mu.Unlock()
	if ok && target == n.id {
		n.replicas.Ask(t, c.route.Group, &c.req, c)
	}
}

func (c *call) setTimer(now time.Time) {
	if delay := c.nextLook(now); c.timer == nil {
		c.timer = time.AfterFunc(delay, c.expired)
	} else {
		c.timer.Reset(delay)
	}
}

// nextLook returns how soon a deadline may have come, or another replica could be asked.
func (c *call) nextLook(now time.Time) (delay time.Duration) {
	for _, due := range [...]time.Duration{lastChance, pace.Deadline, slowDiskDeadline} {
		if delay = due - now.Sub(c.began); delay > 0 {
			break
		}
	}
	// The majority may be found missing at any age.
	delay = min(delay, minorityDeadline-now.Sub(c.began)%minorityDeadline)
	if c.alone() {
		return delay
	}
	// Once every replica has let it down the call backs off, or a large cluster would bury a group that is behind.
	if left := c.node.pace.Forbearance() - now.Sub(c.asked); left > 0 && !c.lapped {
		delay = min(delay, left)
	}
	return min(delay, c.node.pace.Hedge(c.expiries))
}

func (c *call) expired() {
	n, now := c.node, time.Now()
	if n.ctx.Err() != nil {
		c.finish(stopping)
		return
	}
	if c.hopeless(now) {
		c.finish(c.unavailable())
		return
	}
	c.mu.Lock()
	target, passOver := c.target, c.done != nil && c.passOver(now)
	c.mu.Unlock()
	if !passOver {
		return
	}
	t := n.outbox.Begin()
	defer t.End()
	if target != 0 && target != n.id {
		n.hedges.Inc()
		n.suspect(t, target)
	}
	c.advance(t)
}

var outcomes = [...]Outcome{replica.Won: Won, replica.Lost: Lost, replica.Chosen: Decided, replica.Undecided: Undecided, replica.Conflict: Conflict}

// Answered implements turn.Asker.
func (c *call) Answered(t *turn.Turn, outcome replica.Outcome, value string) {
	switch {
	case outcome != replica.Refused:
		if c.finish(Result{Outcome: outcomes[outcome], Value: value}) && c.timer != nil {
			c.node.pace.End(c.wait, outcome, time.Now())
			if outcome == replica.Won || outcome == replica.Undecided {
				c.node.unserved.served()
			}
		}
	case c.alone():
		c.finish(c.unavailable())
	default:
		c.advance(t)
	}
}

func (c *call) unavailable() Result {
	return Result{Outcome: Unavailable, Reason: c.node.replicas.WhyUnavailable(c.route.Group)}
}

// finish ends the call, and reports whether it was still open.
func (c *call) finish(result Result) bool {
	c.mu.Lock()
	done := c.done
	c.done = nil
	c.mu.Unlock()
	if done == nil {
		return false
	}
	if c.timer != nil {
		c.timer.Stop()
		c.node.forwards.remove(c.forwards)
		var took time.Duration
		if result.Outcome != Unavailable {
			took = time.Since(c.began)
		}
		c.node.door.Release(c.atDoor(), took)
	}
	done(result)
	return true
}
