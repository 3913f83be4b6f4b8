package server

import (
	"cmp"
	"context"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/server/tenant"
)

// A call of a chain, a claim, once or an election works on many slots. It guards nothing itself: it declares what it needs, and [carry]
// takes it through the gate's one entry. In this order, the gate
//
//  1. charges all of its cost to its caller's rate limit, and holds it until that allows;
//  2. gives it room among the calls at work, and reserves its memory;
//  3. checks its right to every name, by the access file as it is then;
//  4. has it do its work, and goes on checking that right while it waits;
//  5. counts it, and logs it without its secret if it was slow.

// declared is what a call needs of the gate.
type declared struct {
	// kind is what does not exist until the map has the level, such as "chains".
	kind  string
	level int
	// right is needed for each of names. Each costs a call, and the first stands for them all in the log.
	right *action
	names []string
	// proposes counts the call as a proposal, and not as a read.
	proposes bool
	value    string // that it may store
	secret   string // its key or token
	wait     time.Duration
	// together is how many slots it asks for at once, if one refusal would waste the work on the others.
	together int
	room     roomKind
	// keptOut, unless nil, is its problem if it gets no room.
	keptOut *problem.Problem
}

// slotWorkBytes is about the memory that the requests for one of those slots take at a time, besides their names.
const slotWorkBytes = 2 << 10

// working is a declared call from its submission to its answer. Its exchange points to it.
type working struct {
	declared
	req  node.Request // as which it is timed and counted
	seat *seat        // nil unless it needs one
	do   func() node.Result
	// until is the end of its wait.
	until     time.Time
	isKeptOut bool
}

// An ending is the result by which a call is counted, and any problem to give in place of the usual one for that.
type ending struct {
	node.Result
	problem *problem.Problem
}

func endAs(outcome node.Outcome, p *problem.Problem) ending {
	return ending{node.Result{Outcome: outcome}, p}
}

// carry takes a call through the gate. work runs on the calling goroutine, if at all. Its answer is given only to a caller who may hear it.
func carry[Answer any](ctx context.Context, g *gate, d declared, work func() (Answer, ending)) (Answer, *problem.Problem) {
	var none, answer Answer
	var end ending
	if err := g.node.Map().Needs(d.level); err != nil {
		return none, problem.Unavailable.Because("there are no %s yet: %v", d.kind, err)
	}
	w := &working{declared: d, req: node.Request{Slot: d.names[0], Propose: d.proposes, Proposal: paxos.Proposal{Key: d.secret, Value: d.value}, Wait: d.wait}}
	w.do = func() node.Result {
		answer, end = work()
		return end.Result
	}
	exchangeOf(ctx).working = w
	result, p := g.do(ctx, &w.req)
	if result.Outcome == 0 {
		return none, p
	} else if w.isKeptOut {
		return none, cmp.Or(d.keptOut, p)
	} else if p = cmp.Or(end.problem, p); result.Outcome == node.Unavailable {
		return none, p
	}
	return answer, p
}

func (w *working) cost() int { return tenant.CostOf(&w.req) + len(w.names) - 1 }

// checkDeclared is check for each of a call's names.
func (g *gate) checkDeclared(v *visitor, d *declared) *problem.Problem {
	for _, name := range d.names {
		if p := g.check(v, d.right, name); p != nil {
			return p
		}
	}
	return nil
}

// work is the rest of resume for a declared call.
func (c *gateCall) work() (result node.Result) {
	l := c.awaiting
	w := l.working
	if w.room != noRoom && c.problem == nil {
		w.seat = c.gate.rooms.seatFor(w.room, max(w.together, 1))
		if w.seat.ahead = l.ahead; !w.seat.take(l.ctx, w.patience()) {
			w.isKeptOut = true
			return node.Result{Outcome: node.Overloaded}
		}
		defer func() { w.seat.end(result.Outcome) }()
		if !l.memory.Grow(slotWorkBytes * w.together) {
			return node.Result{Outcome: node.Overloaded}
		}
	}
	if c.checkAgain(); c.problem != nil || l.ctx.Err() != nil {
		return node.Result{Outcome: node.Unavailable}
	}
	w.until = time.Now().Add(w.wait)
	return w.do()
}

// patience returns how long a call may wait for room. One whose caller is about to leave would be worked on in vain, and left in doubt.
func (w *working) patience() time.Duration {
	most := roomWait
	if w.seat.ahead {
		most = aheadWait
	}
	if w.req.Deadline.IsZero() {
		return most
	}
	return min(most, time.Until(w.req.Deadline)-2*lateAfter)
}

// withinDeadline returns a context that ends when the call is owed its answer. After a wait, that counts from the wait's end.
func withinDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, exchangeOf(ctx).working.req.DeadlineFrom(time.Now()))
}

// countStored counts a slot that a declared call has won.
func (x *exchange) countStored(slot, value string) { x.tenant.CountStored(len(slot) + len(value)) }

// wait is for work that waits for a slot's decision, and has reserved so many bytes.
//
// A wait that ends before the call's own is followed by another look, for which nobody has paid. So it lasts until the identity may have one.
func (g *gate) wait(ctx context.Context, req node.Request, reserved int) node.Result {
	x := exchangeOf(ctx)
	w := x.working
	if w.seat.leave(); !x.memory.BeginWait(reserved) {
		return node.Result{Outcome: node.Overloaded}
	}
	defer x.memory.EndWait(reserved)
	if left := time.Until(w.until); req.Wait < left {
		req.Wait = max(req.Wait, x.tenant.ReserveLook(x.id, left))
	}
	w.req.Arrived = time.Time{}
	from := x.from
	return g.awaitDecision(ctx, x.conn, req, func() bool { return g.checkDeclared(new(g.recognize(from)), &w.declared) == nil })
}
