package model

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Progress. From any state, the faults may stop with a majority connected, and
// every proposal that waits among them must then be answered in time.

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
var fairness = fmt.Sprintf("progress: once faults stop with a majority of voters connected, all that was in flight is lost; "+
	"then messages and flushes take at most %v, and a timer that a replica asked for fires after a random %v to %v; answers are due in %v",
	slowest, firstBackOff, 2*maxBackOff, patience)

// endings returns a calm for each majority, with delays that vary and with
// delays that are all equal, which is what keeps a duel going.
func (g *group) endings() (endings []check.Ending) {
	for connected := range paxos.Seats(1 << g.Replicas) {
		if connected.Len() < paxos.Majority(g.Replicas) {
			continue
		}
		for _, even := range []bool{false, true} {
			name := "faults stop, with " + names(connected) + " connected"
			if even {
				name += " and all delays equal"
			}
			endings = append(endings, check.Ending{Name: name, Play: func(run *check.Run, tell func(string)) *check.Violation {
				c := calm{run: run, tell: tell, connected: connected, even: even, random: rand.New(rand.NewPCG(uint64(connected), 0))}
				return c.play()
			}})
		}
	}
	return endings
}

func names(seats paxos.Seats) string {
	var list []string
	for seat := range paxos.Seat(paxos.MaxSeats) {
		if seats.Has(seat) {
			list = append(list, nodeName(int(seat)))
		}
	}
	return strings.Join(list, ", ")
}

// calm runs the connected nodes on a simulated clock.
type calm struct {
	run       *check.Run
	tell      func(string)
	connected paxos.Seats
	even      bool
	random    *rand.Rand

	nodes    []*node
	now      time.Duration
	agenda   []appointment // by time
	steps    int
	timeouts [paxos.MaxSeats]int
}

type appointment struct {
	at   time.Duration
	step check.Step
}

func (c *calm) play() *check.Violation {
	voters := 0
	for id, each := range c.run.Nodes {
		if n := each.(*node); c.connected.Has(paxos.Seat(id)) {
			n.calm, c.nodes = true, append(c.nodes, n)
			c.plan(n)
			if n.replica.Voting() {
				voters++
			}
		}
	}
	if voters < paxos.Majority(len(c.run.Nodes)) {
		return nil // a minority may refuse
	}
	for c.waiting() != nil && len(c.agenda) > 0 && c.agenda[0].at <= patience {
		next := c.agenda[0]
		c.now, c.agenda = next.at, c.agenda[1:]
		if violation := c.take(next.step); violation != nil {
			return violation
		}
	}
	return c.verdict()
}

// waiting returns a connected node with a request that has no answer yet.
func (c *calm) waiting() *node {
	if i := slices.IndexFunc(c.nodes, func(n *node) bool { return len(n.requests) > 0 }); i >= 0 {
		return c.nodes[i]
	}
	return nil
}

func (c *calm) verdict() *check.Violation {
	n := c.waiting()
	if n == nil {
		return nil
	}
	why := fmt.Sprintf("although the replicas took %d steps and never rested", c.steps)
	if len(c.agenda) == 0 {
		why = fmt.Sprintf("and none ever will: since %v there has been no message, flush or timer", c.now.Round(time.Millisecond))
	}
	return &check.Violation{Property: progress, Detail: fmt.Sprintf("%v after the faults stopped, the %v at %s has had no answer, %s",
		patience, n.requests[0], nodeName(n.id), why)}
}

func (c *calm) take(step check.Step) *check.Violation {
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
		if c.connected.Has(paxos.Seat(m.To)) {
			c.book(c.delay(), m.Delivery())
		}
	}
	c.plan(c.run.Nodes[step.Node].(*node))
	violation, _ := errors.AsType[*check.Violation](err)
	return violation
}

// plan books what a server would do next for the node.
func (c *calm) plan(n *node) {
	want := func(action string, after func() time.Duration) {
		step := check.Step{Node: n.id, Action: action}
		if !slices.ContainsFunc(c.agenda, func(a appointment) bool { return a.step == step }) {
			c.book(after(), step)
		}
	}
	if n.disk.flushing != nil {
		want(endFlush, c.delay)
	} else if n.replica.Urgency() != replica.Clean {
		want(beginFlush, func() time.Duration { return 0 })
	}
	if !n.replica.Voting() {
		want(pull, func() time.Duration { return pullInterval })
	}
	for i, slot := range n.group.slots() {
		if n.timers[i] && n.replica.Open(slot) {
			want(timeoutOn+slot, func() time.Duration { return c.backOff(n.id) })
		}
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
