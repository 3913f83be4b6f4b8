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

const (
	// minorityDeadline replaces pace.Deadline where no majority is known to vote. That is when every
	// client connects at once, and a request may have spent a second in the port already.
	minorityDeadline = 500 * time.Millisecond
	// slowDiskDeadline replaces it while flushes do end, but are too slow for two phases by then.
	// The answer is most likely on its way, and worth nearly all of the time that is promised.
	slowDiskDeadline     = 1850 * time.Millisecond
	slowFlush, hungFlush = 350 * time.Millisecond, time.Second
)

// call takes one request to the replicas of its slot until one answers.
//
// All nodes try the replicas in the slot's order, so rivals meet at the first
// healthy one and share a round. A replica that refuses is passed over at once,
// a silent one after a few usual waits and a slow one after many; it may still answer.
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
	for _, deadline := range [...]time.Duration{pace.Deadline, slowDiskDeadline} {
		if delay = deadline - now.Sub(c.began); delay > 0 {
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

// hopeless reports whether the call has had its time, and if so tells the door.
func (c *call) hopeless(now time.Time) bool {
	n, age := c.node, now.Sub(c.began)
	if age < minorityDeadline {
		return false
	}
	status, member := n.replicas.StatusOf(c.route.Group)
	votes := member && status.Trouble == "" // with a majority, or else its own disk tells nothing of the call
	if c.inMinority(status, member) && (member || c.triedAll()) {
		n.unserved.add(1)
	} else if age < pace.Deadline || age < slowDiskDeadline && votes && n.flushesSlowly() {
		return false
	}
	n.door.TimedOut(votes)
	return true
}

// inMinority reports whether the node should know of a majority, and does not. That leaves
// out an heir, which may not have heard from the others yet, and a node outside the group.
func (c *call) inMinority(own host.ReplicaStatus, member bool) bool {
	if !member {
		return !c.node.replicas.Opened()
	}
	return !own.Heir && own.Voters < paxos.Majority(c.route.Size)
}

func (c *call) triedAll() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lapped
}

func (n *Node) flushesSlowly() bool {
	took := n.replicas.FlushTime()
	return slowFlush < took && took < hungFlush
}

// passOver reports whether it is time to ask another replica, and otherwise sets the timer again.
func (c *call) passOver(now time.Time) bool {
	c.expiries++
	if c.target == 0 {
		c.tried, c.lapped = 0, true // all were tried; some may have recovered since
		return true
	}
	if !c.alone() && c.letDown(now) {
		c.wait.LetDown = true
		return true
	}
	c.setTimer(now)
	return false
}

// letDown reports whether the replica asked last will probably not answer. A silent node
// may be dead. One that talks is most likely just busy, like all the others, and a
// rival round would only add to their load.
func (c *call) letDown(now time.Time) bool {
	n, waited := c.node, now.Sub(c.asked)
	switch remote := c.target != n.id; {
	case remote && n.peers.BrokeWithin(c.target, waited):
		return true
	case remote && n.peers.Silence(c.target) >= n.pace.Limit():
		return !n.pace.HeldUp(c.wait, now)
	}
	return waited >= n.pace.Forbearance() && !n.pace.Excused(c.wait, now)
}

var outcomes = [...]Outcome{replica.Won: Won, replica.Lost: Lost, replica.Chosen: Decided, replica.Undecided: Undecided}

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
