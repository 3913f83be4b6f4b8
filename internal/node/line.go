package node

import (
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
	// refusalsPerCall is how many calls may be refused as they arrive, for each that is let in.
	refusalsPerCall = 2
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

// judge decides whether new calls are to be refused at once, which is when a refusal costs least. A line of a harmless weight never refuses.
func (l *line) judge(now instant, harmless int) {
	l.moved *= max(1-float64(max(now-l.judgedAt, 0))/float64(promptWait), 0)
	l.judgedAt = max(l.judgedAt, now)
	if tooLong := l.stands(now) && l.waiting > max(int(l.moved), harmless); tooLong != l.tooLong.Load() {
		l.tooLong.Store(tooLong)
	}
}

// refuses reports whether a new call is to be refused. It needs no lock.
//
// A node refuses only refusalsPerCall for each call that it has let in from a line that stood. So behind a long flush it refuses
// nothing that it may yet serve. And callers that ask again at once soon wait in line, where they would otherwise take all of the
// node's time for their refusals.
func (a *admission) refuses(c *call) bool {
	return c.gate.line.tooLong.Load() && a.refusals.Load() > 0 && a.refusals.Add(-1) >= 0
}

// earnRefusals follows the admission of a call from a line that stands.
func (a *admission) earnRefusals(c *call) {
	if a.refusals.Load() < 2*refusalsPerCall*a.calls.Load() {
		a.refusals.Add(int64(refusalsPerCall + len(c.req.Proposal.Value)/bytesPerRefusal))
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
