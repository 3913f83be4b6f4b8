package node

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// call takes one request to the replicas of its slot until one answers.
//
// All nodes try the replicas in the slot's order, so rivals meet at the first healthy one and share
// a round. The call asks the next replica when none that it has asked is likely to answer: each has
// refused, is suspected, or has had Patience. It ends as Unavailable once all that are
// in reach have refused, or at its deadline. docs/flow-control.md has the whole design.
type call struct {
	node     *Node
	req      replicaRequest
	direct   bool            // as in Request
	caller   context.Context // ends when nobody waits for the result
	route    topology.Route
	deadline time.Time
	queued   *list.Element // guarded by the node's admission

	mu       sync.Mutex
	done     func(Result) // nil once called
	admitted bool
	attempts [paxos.MaxSeats]attempt // by seat
	timer    *time.Timer
}

// attempt is a call's request to one replica.
type attempt struct {
	call    *call
	state   attemptState
	node    uint32
	forward uint64 // the id under which it was sent, if to another node
	since   time.Time
}

type attemptState uint8

const (
	unasked attemptState = iota // or lost with its connection
	waiting
	refused
)

// replicasFor returns the replicas that a request tries, in order.
func (n *Node) replicasFor(req *Request) topology.Route {
	layout := n.Map()
	route := layout.Locate(req.Slot)
	seats := layout.Groups[route.Group]
	route = route.Nearest(req.Propose, func(s paxos.Seat) time.Duration { return n.peers.RoundTrip(seats[s].Node) })
	if req.Propose && !req.Direct {
		return route
	}
	// A read starts no round, so it need not go to the home.
	order := route.Order[:route.Size]
	if i := slices.IndexFunc(order, func(s paxos.Seat) bool { return seats[s].Node == n.id }); i > 0 {
		own := order[i]
		copy(order[1:], order[:i])
		order[0] = own
	}
	return route
}

// start answers the call from memory, which costs no more than to refuse it, or else has it admitted.
func (c *call) start(out *OutputBatch) {
	n := c.node
	if c.attempts[0].call = c; n.replicas.AskIfDecided(out, c.route.Group, &c.req, &c.attempts[0]) {
		return
	}
	c.mu.Lock()
	admitted := n.admission.enter(c)
	if !admitted {
		c.setTimer(min(maxQueueWait, time.Until(c.deadline)))
	}
	c.mu.Unlock()
	if admitted {
		c.admit(out)
	}
}

func (c *call) admit(out *OutputBatch) {
	c.mu.Lock()
	c.admitted = true
	c.mu.Unlock()
	c.advance(out)
}

func (c *call) setTimer(delay time.Duration) {
	if c.timer == nil {
		c.timer = time.AfterFunc(delay, c.expired)
	} else {
		c.timer.Reset(delay)
	}
}

func (c *call) expired() {
	out := c.node.outbox.Begin()
	defer out.End()
	if c.node.admission.withdraw(c) {
		c.finish(out, c.shed())
	} else {
		c.advance(out)
	}
}

// advance asks another replica if it is time to, and sets the timer; or it gives the call up.
func (c *call) advance(out *OutputBatch) {
	n, now := c.node, time.Now()
	c.mu.Lock()
	if c.done == nil || !c.admitted {
		c.mu.Unlock()
		return
	}
	wanted := now.Before(c.deadline) && c.caller.Err() == nil && n.ctx.Err() == nil
	var next *attempt
	if wanted && !c.hopeful(now) {
		next = c.choose(now)
	}
	remote := next != nil && next.node != n.id
	if remote {
		n.forwards.send(out, next)
	}
	delay, pending := c.nextLook(now)
	if wanted && pending {
		c.setTimer(delay)
	}
	c.mu.Unlock()

	if !wanted || !pending {
		c.finish(out, c.unavailable())
	} else if next != nil && !remote {
		n.replicas.Ask(out, c.route.Group, &c.req, next)
	}
}

// hopeful reports whether a replica that has been asked is still likely to answer.
func (c *call) hopeful(now time.Time) (hopeful bool) {
	for i := range c.attempts {
		a := &c.attempts[i]
		switch waited := now.Sub(a.since); {
		case a.state != waiting:
		case a.node != c.node.id && c.node.peers.BrokeWithin(a.node, waited):
			a.state = unasked
		case waited < Patience && !c.avoids(a.node):
			hopeful = true
		}
	}
	return hopeful
}

// avoids reports whether a node is suspected, and the group can do without those that are. If it
// cannot, as when this node's own links have slowed, no other replica would be quicker.
func (c *call) avoids(id uint32) bool {
	if !c.node.suspects(id) {
		return false
	}
	well := 0
	for _, seat := range c.node.Map().Groups[c.route.Group] {
		if !c.node.suspects(seat.Node) {
			well++
		}
	}
	return well >= paxos.Majority(c.route.Size)
}

// choose begins an attempt at the first replica that has not been asked and is in reach, if any.
// Those to be avoided come last.
func (c *call) choose(now time.Time) *attempt {
	n, alone := c.node, c.alone()
	seats := n.Map().Groups[c.route.Group]
	for _, lastResort := range [...]bool{false, true} {
		for _, seat := range c.route.Order[:c.route.Size] {
			a, id := &c.attempts[seat], seats[seat].Node
			if a.state != unasked || id != n.id && (alone || n.peers.Down(id)) || !lastResort && c.avoids(id) {
				continue
			}
			if slices.ContainsFunc(c.attempts[:], func(a attempt) bool { return a.state == waiting }) {
				n.hedges.Inc()
			}
			a.call, a.state, a.node, a.since = c, waiting, id, now
			return a
		}
	}
	return nil
}

// alone reports whether this node's replica is the only one to be asked. Not so at
// either end of a seat that is changing hands: the caller cannot know which end votes,
// and would take a refusal for a sign that the whole node is sick.
func (c *call) alone() bool {
	settled := func(s topology.Seat) bool { return s.Node == c.node.id && !s.Moving() }
	return c.direct && c.node.replicas.Has(c.route.Group) && slices.ContainsFunc(c.node.Map().Groups[c.route.Group], settled)
}

// nextLook returns how soon advance may have something to do, and whether any attempt is pending.
func (c *call) nextLook(now time.Time) (delay time.Duration, pending bool) {
	delay = c.deadline.Sub(now)
	for i := range c.attempts {
		a := &c.attempts[i]
		if a.state != waiting {
			continue
		}
		waited := now.Sub(a.since)
		if pending = true; waited < Patience {
			delay = min(delay, Patience-waited)
		}
		if a.node != c.node.id {
			delay = min(delay, backoff(c.node.peers.Timeout(a.node), waited))
		}
	}
	return delay, pending
}

var outcomes = [...]Outcome{replica.Won: Won, replica.Lost: Lost, replica.Chosen: Decided, replica.Undecided: Undecided, replica.Conflict: Conflict}

// Answered implements Asker.
func (a *attempt) Answered(out *OutputBatch, outcome replica.Outcome, value string) {
	c := a.call
	if outcome != replica.Refused {
		c.finish(out, Result{Outcome: outcomes[outcome], Value: value})
		return
	}
	c.mu.Lock()
	a.state = refused
	c.mu.Unlock()
	c.advance(out)
}

func (c *call) unavailable() Result {
	if c.node.ctx.Err() != nil {
		return stopping
	}
	return Result{Outcome: Unavailable, Reason: c.node.replicas.WhyUnavailable(c.route.Group)}
}

// shed words the refusal of a call that found no place. Calls that no majority
// answers fill the places too, and that is an outage rather than an overload.
func (c *call) shed() Result {
	if c.node.replicas.Troubled(c.route.Group) {
		return c.unavailable()
	}
	return Result{Outcome: Overloaded}
}

// finish ends the call unless it has ended, and passes its place on.
func (c *call) finish(out *OutputBatch, result Result) {
	c.mu.Lock()
	done, admitted := c.done, c.admitted
	if c.done = nil; done != nil && c.timer != nil {
		c.timer.Stop()
		c.node.forwards.remove(c.attempts[:])
	}
	c.mu.Unlock()
	if done == nil {
		return
	}
	done(result)
	if admitted {
		if next := c.node.admission.leave(); next != nil {
			next.admit(out)
		}
	}
}
