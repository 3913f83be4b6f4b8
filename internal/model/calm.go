package model

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Progress. From any state, the faults may stop with a majority connected, and
// every proposal that waits among them must then be answered in time. A refusal is
// an answer, so they must also all come to vote, and one must tell a decision.

const progress = "progress"

const (
	// patience is the five seconds of calm and the two that the promise allows.
	patience = 7 * time.Second
	// slowest is the longest that a message or a flush takes.
	slowest = 10 * time.Millisecond
	// A retry waits from once to twice its back-off, which doubles up to a limit.
	firstBackOff, maxBackOff = 50 * time.Millisecond, 400 * time.Millisecond
	pullInterval             = 100 * time.Millisecond
	// mostTold is how many steps of a calm a trace shows.
	mostTold = 24
)

// fairness is what a calm assumes, for the report.
var fairness = []string{
	fmt.Sprintf("progress: once faults stop with a majority connected, all that was in flight is lost; "+
		"within %v every request there has its answer, every member votes, and a proposal is told the decision", patience),
	fmt.Sprintf("fairness: messages and flushes then take at most %v, under one random and one equal series of delays; "+
		"a timer that a replica asked for fires after %v to %v; one that does not vote pulls every %v; "+
		"a new holder that votes probes once, as does an old one if two seats move",
		slowest, firstBackOff, 2*maxBackOff, pullInterval),
}

// endings returns a calm for each set of nodes that may be a majority, with delays
// that vary and with delays that are all equal, which is what keeps a duel going.
func (g *group) endings() (endings []check.Ending) {
	for connected := range nodeSet(1 << g.nodes()) {
		ids := connected.ids()
		if len(ids) < paxos.Majority(g.Replicas) {
			continue
		}
		for _, even := range []bool{false, true} {
			name := fmt.Sprintf("faults stop, with %v connected", connected)
			if even {
				name += " and all delays equal"
			}
			endings = append(endings, check.Ending{Name: name, Nodes: ids, Play: func(run *check.Run, tell func(string)) *check.Violation {
				c := calm{run: run, tell: tell, connected: connected, even: even, random: rand.New(rand.NewPCG(uint64(connected), 0))}
				return c.play(g)
			}})
		}
	}
	return endings
}

// calm runs the connected nodes on a simulated clock.
type calm struct {
	run       *check.Run
	tell      func(string)
	connected nodeSet
	even      bool
	random    *rand.Rand

	nodes       []*node
	coordinator *node // with Scenario.Steps
	now         time.Duration
	agenda      []appointment // by time
	steps       int
	timeouts    [paxos.MaxSeats + 2]int
	// decided is set once a proposer has been told the decision.
	decided bool
	sealers []replica.Attestation
}

type appointment struct {
	at   time.Duration
	step check.Step
}

func (c *calm) play(g *group) *check.Violation {
	for _, id := range c.connected.ids() {
		c.nodes = append(c.nodes, c.run.Nodes[id].(*node))
		c.nodes[len(c.nodes)-1].replica.Resume()
	}
	if g.Steps && !c.spreadMap(g) || !g.owesProgress(c.nodes, len(c.connected.ids()) == g.nodes()) {
		return nil
	}
	for _, n := range c.nodes {
		n.calm, n.connected = true, c.connected
		n.replica.SetUnfit(0)
		c.plan(n)
		if n.replica.Voting() && (n.replica.Header().Term > 0 || g.Crossing && slices.ContainsFunc(c.nodes, n.isSucceededIn)) {
			// Every node probes a seat until it has answered. Only these need it: the others may not have heard of a new
			// holder, and an old one may reach only another old one, which answers nothing but pulls.
			c.want(n, greet, func() time.Duration { return pullInterval })
		}
	}
	for c.waiting() != nil || !c.decided || c.moving() || c.sealing() || g.Export && !mayExport(c.nodes) {
		if c.waiting() == nil && !c.decided {
			c.propose()
		}
		if len(c.agenda) == 0 || c.agenda[0].at > patience {
			return c.verdict()
		}
		next := c.agenda[0]
		c.now, c.agenda = next.at, c.agenda[1:]
		if violation := c.take(next.step); violation != nil {
			return violation
		}
	}
	return nil
}

// disconnected returns the seats that are copied from a node that takes no part in the calm. As in
// a server, that is the former holder in the seat that a new holder has claimed.
func (n *node) disconnected() (seats paxos.Seats) {
	for seat := range paxos.Seat(n.group.Replicas) {
		if !n.connected.has(int(n.replica.Holder(seat)) - 1) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// waiting returns a connected node that has yet to answer a request, or to vote.
func (c *calm) waiting() *node {
	for _, n := range c.nodes {
		if n.idle || n.isSkipped() || n.isLeftBehind(c.nodes) {
			continue
		}
		if len(n.requests) > 0 || !n.replica.Voting() && !n.replica.Retired() && !c.cannotLearn(n) {
			return n
		}
	}
	return nil
}

// propose stands for the clients who were refused, or lost their node, and try again.
func (c *calm) propose() {
	for _, n := range slices.Backward(c.nodes) {
		if n.replica.Voting() {
			c.want(n, proposeLate, c.delay)
			return
		}
	}
}

func (c *calm) verdict() *check.Violation {
	what := "no proposal has been told the decision"
	if n := c.waiting(); n != nil && len(n.requests) > 0 {
		what = fmt.Sprintf("the %v at %s has had no answer", n.requests[0], nodeName(n.id))
	} else if n != nil {
		what = nodeName(n.id) + " does not vote"
	} else if c.moving() {
		what = "the move has not ended"
	} else if c.sealing() {
		what = "the seal has not ended"
	} else if c.decided {
		what = "an export cannot end"
	}
	why := fmt.Sprintf("although the replicas took %d steps and never rested", c.steps)
	if len(c.agenda) == 0 {
		why = fmt.Sprintf("and that is for ever: since %v there has been no message, flush or timer", c.now.Round(time.Millisecond))
	}
	return &check.Violation{Property: progress, Detail: fmt.Sprintf("%v after the faults stopped, %s, %s", patience, what, why)}
}

func (c *calm) take(step check.Step) *check.Violation {
	if step.Action == decideDue {
		c.survey()
	}
	effects, err := c.run.Do(step)
	if errors.Is(err, check.ErrNotEnabled) {
		return nil // a timer whose slot has closed
	}
	if step.Action != beginFlush && step.Action != endFlush {
		if c.steps++; c.steps <= mostTold {
			c.tell(fmt.Sprintf("at %v, %s: %s", c.now.Round(time.Millisecond), nodeName(step.Node), cmp.Or(step.Action, step.Message)))
		}
	}
	for _, m := range effects.Sent {
		if c.connected.has(m.To) {
			c.book(c.delay(), m.Delivery())
		}
	}
	for _, event := range effects.Events {
		if answer, ok := event.(told); ok && answer.read == 0 {
			c.decided = true
		} else if word, ok := event.(attested); ok {
			c.sealers = append(c.sealers, word.Attestation)
		}
	}
	c.plan(c.run.Nodes[step.Node].(*node))
	violation, _ := errors.AsType[*check.Violation](err)
	return violation
}

// plan books what a server would do next for the node.
func (c *calm) plan(n *node) {
	if n.mayDiscard() {
		c.want(n, discardRecords, c.delay)
	}
	if n.idle {
		return
	}
	c.planSeal(n)
	if n == c.coordinator && c.moving() {
		c.want(n, decideDue, func() time.Duration { return pullInterval })
	}
	if n.disk.flushing != nil {
		c.want(n, endFlush, c.delay)
	} else if n.replica.Urgency() != replica.Clean {
		c.want(n, beginFlush, func() time.Duration { return 0 })
	}
	if !n.replica.Voting() && !n.replica.Retired() {
		c.want(n, pull, func() time.Duration { return pullInterval })
		c.want(n, tryEnd, func() time.Duration { return pullInterval })
		if n.group.Vouches {
			c.want(n, vouch, func() time.Duration { return pullInterval })
		}
	}
	for i, slot := range n.group.slots() {
		if n.timers[i] && n.replica.Open(slot) {
			c.want(n, timeoutOn+slot, func() time.Duration { return c.backOff(n.id) })
		}
	}
}

// want books an action, unless it is booked already.
func (c *calm) want(n *node, action string, after func() time.Duration) {
	step := check.Step{Node: n.id, Action: action}
	if !slices.ContainsFunc(c.agenda, func(a appointment) bool { return a.step == step }) {
		c.book(after(), step)
	}
}

func (c *calm) book(after time.Duration, step check.Step) {
	at := c.now + after
	i, _ := slices.BinarySearchFunc(c.agenda, at+1, func(a appointment, at time.Duration) int { return cmp.Compare(a.at, at) })
	c.agenda = slices.Insert(c.agenda, i, appointment{at, step})
}

func (c *calm) delay() time.Duration {
	if c.even {
		return slowest
	}
	return time.Duration(c.random.Int64N(int64(slowest)))
}

func (c *calm) backOff(id int) time.Duration {
	least := min(firstBackOff<<min(c.timeouts[id], 8), maxBackOff)
	c.timeouts[id]++
	return least + time.Duration(c.random.Int64N(int64(least)))
}
