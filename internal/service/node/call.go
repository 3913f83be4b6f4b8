package node

import (
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// call takes one request to the replicas of its slot until one answers.
//
// All nodes try the replicas in the slot's order, so rivals meet at the first
// healthy one and share a round. A replica that refuses is passed over at once,
// a silent one after a few usual waits and a slow one after many; it may still answer.
type call struct {
	node  *Node
	req   Request
	route topology.Route
	began time.Time

	mu       sync.Mutex
	done     func(Result) // nil once called
	tried    paxos.Seats  // since the last time that all had been
	expiries int
	target   uint32 // the node asked last; 0 if none was left
	asked    time.Time
	timer    *time.Timer
	forwards []uint64
}

func (c *call) start(t *turn) {
	if c.req.Propose && c.req.Proposal.At == 0 {
		c.req.Proposal.At = uint64(c.began.UnixMilli())
	}
	if g := c.node.group(c.route.Group); g.enter() {
		known := g.replica.Knows(c.req.Slot)
		if known {
			g.ask(&c.req, c)
		}
		g.leave(t)
		if known {
			return
		}
	}
	c.advance(t)
}

// advance asks the next replica, if any is left, and sets the timer.
func (c *call) advance(t *turn) {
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
		t.sendForward(target, id, &c.req)
	}
	c.mu.Unlock()
	if ok && target == n.id {
		n.serve(t, c.route.Group, &c.req, c)
	}
}

// choose returns the best node not yet tried.
func (c *call) choose() (uint32, bool) {
	n := c.node
	seats := n.Map().Groups[c.route.Group]
	best, bestRank := paxos.Seat(0), unfit
	for _, seat := range c.route.Order[:c.route.Size] {
		if c.tried.Has(paxos.Seat(seat)) {
			continue
		}
		if rank := c.rank(seats[seat].Node); rank < bestRank {
			best, bestRank = paxos.Seat(seat), rank
		}
	}
	if bestRank == unfit {
		return 0, false
	}
	c.tried = c.tried.With(best)
	return seats[best].Node, true
}

// The ranks of a replica for a call, from the best.
const (
	preferred = iota
	healthy
	suspected
	unfit
)

func (c *call) rank(id uint32) int {
	n := c.node
	switch {
	case id == n.id && (c.req.Direct || !c.req.Propose):
		return preferred // a read starts no round, so it need not go to the home
	case id == n.id:
		return healthy
	case c.alone():
		return unfit
	case n.health.suspects(id):
		return suspected
	case n.peers.Up(id):
		return healthy
	}
	return suspected // down, or not dialled yet
}

// alone reports whether this node's replica is the only one to be asked.
func (c *call) alone() bool { return c.req.Direct && c.node.group(c.route.Group) != nil }

func (c *call) setTimer(now time.Time) {
	delay := minorityDeadline - now.Sub(c.began)
	if delay <= 0 {
		delay += deadline - minorityDeadline
	}
	if !c.alone() {
		delay = min(delay, c.node.pace.hedge(c.expiries))
	}
	if c.timer == nil {
		c.timer = time.AfterFunc(delay, c.expired)
	} else {
		c.timer.Reset(delay)
	}
}

func (c *call) expired() {
	n, now := c.node, time.Now()
	if n.ctx.Err() != nil {
		c.finish(stopping)
		return
	}
	if c.hopeless(now) {
		c.finish(n.unavailable(c.route.Group))
		return
	}
	c.mu.Lock()
	target, passOver := c.target, c.done != nil && c.passOver(now)
	c.mu.Unlock()
	if !passOver {
		return
	}
	t := n.begin()
	defer t.end()
	if target != 0 && target != n.id {
		n.metrics.hedges.Inc()
		n.health.suspect(t, target)
	}
	c.advance(t)
}

// hopeless reports whether the call has had its time, and if so tells admission.
func (c *call) hopeless(now time.Time) bool {
	age := now.Sub(c.began)
	if age < minorityDeadline {
		return false
	}
	status, member := c.node.group(c.route.Group).status()
	if age < deadline && (!member || status.Voters >= paxos.Majority(int(c.route.Size))) {
		return false
	}
	c.node.admission.timedOut(member && status.Trouble == "")
	return true
}

// passOver reports whether it is time to ask another replica, and otherwise sets
// the timer again. A silent node may be dead. One that talks is most likely just
// busy, like all the others, and a rival round would only add to their load.
func (c *call) passOver(now time.Time) bool {
	n := c.node
	c.expiries++
	if c.target == 0 {
		c.tried = 0 // all were tried; some may have recovered since
		return true
	}
	if c.target != n.id && n.peers.Silence(c.target) >= n.pace.limit() || now.Sub(c.asked) >= n.pace.forbearance() {
		return true
	}
	c.setTimer(now)
	return false
}

var outcomes = [...]Outcome{replica.Won: Won, replica.Lost: Lost, replica.Chosen: Decided, replica.Undecided: Undecided}

func (c *call) answered(t *turn, outcome replica.Outcome, value string) {
	switch {
	case outcome != replica.Refused:
		if c.finish(Result{Outcome: outcomes[outcome], Value: value}) && outcome == replica.Won && c.timer != nil {
			c.node.pace.observe(time.Since(c.began))
		}
	case c.alone():
		c.finish(c.node.unavailable(c.route.Group))
	default:
		c.advance(t)
	}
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
	var took time.Duration
	if c.timer != nil {
		c.timer.Stop()
		if result.Outcome != Unavailable {
			took = time.Since(c.began)
		}
	}
	c.node.forwards.remove(c.forwards)
	c.node.admission.release(len(c.req.Proposal.Value), took)
	done(result)
	return true
}

// serve hands a request to this node's replica. One that could not finish a
// round refuses, so that the caller loses no time on it.
func (n *Node) serve(t *turn, group uint32, req *Request, from asker) {
	if g := n.group(group); g.enter() {
		able := g.canRunRound() || g.replica.Knows(req.Slot)
		if able {
			g.ask(req, from)
		}
		g.leave(t)
		if able {
			return
		}
	}
	t.answers = append(t.answers, delivery{asker: from, outcome: replica.Refused})
}
