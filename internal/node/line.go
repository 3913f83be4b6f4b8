package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A call may wait in line for maxQueueWait, since a stall is no overload. But while a line moves, and is longer than it moves
// in promptWait, new calls are refused as they arrive.
const (
	// maxQueueWait is all that Deadline can spare. A call that was let in later might be given up in the middle of
	// its round, and an overload would then leave nobody with an answer.
	maxQueueWait = mesh.Deadline - host.RoundLasts
	// promptWait is how long calls wait in a lasting overload.
	promptWait = 150 * time.Millisecond
	// overloadWait replaces maxQueueWait while calls are refused for having waited too long, which shows that it is no stall.
	overloadWait = 2 * promptWait
	// harmlessLine is the weight that a stall of a busy node leaves in all its lines, for every two threads.
	harmlessLine = 2048
	// refusalsPerCall is how many calls may be refused as they arrive, for each that is let in. Each costs as much as
	// refusalCost that are refused by their headers.
	refusalsPerCall = 2
	refusalCost     = 2
	// A call counts for one more refusal with each bytesPerRefusal of its value, which a decision copies to every replica
	// and a refusal only reads.
	bytesPerRefusal = 16 << 10
)

// line is calls that wait, in order of arrival.
type line struct {
	calls   []call // one that has been taken out has no caller, and is never the first
	first   uint64 // how many have stood before that
	sifted  uint64 // the number of the next that sift looks at
	count   int
	waiting int // their lineWeight

	moved           float64 // about the weight that has been let in during the last promptWait
	judgedAt        instant
	overloadedUntil instant // until then, calls wait for overloadWait at most
	tooLong         atomic.Bool
}

func (l *line) len() int    { return l.count }
func (l *line) empty() bool { return l.len() == 0 }
func (l *line) head() *call { return &l.calls[0] }

// stands reports whether the oldest call has waited for long enough to show the line's pace.
func (l *line) stands(now instant) bool { return !l.empty() && now-l.head().began > promptWait/2 }

// judgeLines decides which new calls are to be refused at once, which is when a refusal costs least. Lines of a harmless weight never refuse.
func (a *admission) judgeLines(now instant) {
	var lined, full bool
	var waiting, moved int // in the lines of small calls
	harmless := a.scale * harmlessLine
	a.waiting = slices.DeleteFunc(a.waiting, func(g *gate) bool {
		l := &g.line
		l.moved *= max(1-float64(max(now-l.judgedAt, 0))/float64(promptWait), 0)
		l.judgedAt = max(l.judgedAt, now)
		stands := l.stands(now)
		change(&l.tooLong, stands && l.waiting > max(int(l.moved), harmless/len(a.waiting)))
		if lined = lined || stands && g.first == a.self; stands && !g.large && l.moved >= 1 {
			waiting, moved, full = waiting+l.waiting, moved+int(l.moved), full || g.first == a.self && now < g.delayedUntil
		}
		return l.empty()
	})
	change(&a.lined, lined)
	change(&a.swamped, full && waiting > max(moved, harmless)*3/4)
}

// change leaves a flag in the other processors' caches, if it has the value already.
func change(flag *atomic.Bool, to bool) {
	if flag.Load() != to {
		flag.Store(to)
	}
}

// IsSwamped reports whether calls have come faster than the processors can decide them, for longer than a stall explains. No
// destination is then better off than another, so a proposal may be refused before its slot is known.
func (n *Node) IsSwamped() bool { return n.admission.swamped.Load() }

// MayRefuseUnread reports whether one more request may be refused for that, and counts it.
func (n *Node) MayRefuseUnread() bool { return n.admission.spend(1) }

func (a *admission) spend(cost int64) bool {
	return a.refusals.Load() >= cost && a.refusals.Add(-cost) >= 0
}

// refuses reports whether a new call is to be refused. It needs no lock.
//
// A node refuses only refusalsPerCall for each call that it has let in from a line that stood. So behind a long flush it refuses
// nothing that it may yet serve. And callers that ask again at once soon wait in line, where they would otherwise take all of the
// node's time for their refusals.
func (a *admission) refuses(c *call) bool {
	return c.gate.line.tooLong.Load() && a.spend(refusalCost)
}

// earnRefusals follows the admission of a call from a line that stands.
func (a *admission) earnRefusals(c *call) {
	if a.refusals.Load() < 2*refusalCost*refusalsPerCall*a.calls.Load() {
		a.refusals.Add(refusalCost * int64(refusalsPerCall+len(c.req.Proposal.Value)/bytesPerRefusal))
	}
}

// add puts a call at the end, and returns when it is to be refused.
func (l *line) add(c *call) appointment {
	if c.began < l.overloadedUntil {
		c.admitBy = min(c.admitBy, c.began+overloadWait)
	}
	l.calls, l.count, l.waiting = append(l.calls, *c), l.count+1, l.waiting+c.lineWeight()
	return appointment{c.admitBy, c.gate, l.first + uint64(len(l.calls)-1)}
}

// admitHead takes out the oldest call, which has been given a place.
func (l *line) admitHead() {
	l.moved += float64(l.head().lineWeight())
	l.remove(l.head())
}

func (l *line) remove(c *call) {
	l.count, l.waiting, *c = l.count-1, l.waiting-c.lineWeight(), call{}
	for len(l.calls) > 0 && l.head().caller == nil {
		l.calls, l.first = l.calls[1:], l.first+1
	}
	if l.empty() {
		l.calls = nil
	}
}

// find returns the call with a number, or nil if it has left the line.
func (l *line) find(number uint64) *call {
	if number < l.first || l.calls[number-l.first].caller == nil {
		return nil
	}
	return &l.calls[number-l.first]
}

// sift moves the calls that are better elsewhere to the end of a slice. It looks at each once, for as long as the gate is cut off.
func (l *line) sift(overdue []call, cutOff bool, now instant) []call {
	if !cutOff {
		l.sifted = 0
	}
	for l.sifted = max(l.sifted, l.first); cutOff && l.sifted < l.first+uint64(len(l.calls)); l.sifted++ {
		if c := l.find(l.sifted); c != nil && c.isBetterElsewhere() {
			overdue = l.shed(overdue, l.sifted, now)
		}
	}
	return overdue
}

// shed moves a call to the end of a slice, if it is still in line.
func (l *line) shed(overdue []call, number uint64, now instant) []call {
	c := l.find(number)
	if c == nil {
		return overdue
	}
	if waited := now - c.began; waited >= maxQueueWait || now < l.overloadedUntil && waited >= overloadWait {
		l.overloadedUntil = now + maxQueueWait
	}
	defer l.remove(c)
	return append(overdue, *c)
}
