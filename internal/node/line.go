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
	// refusalsPerCall is how many calls may be refused as they arrive, for each that is let in.
	refusalsPerCall = 2
	// A call counts for one more refusal with each bytesPerRefusal of its value, which a decision copies to every replica
	// and a refusal only reads.
	bytesPerRefusal = 16 << 10
)

// line is calls that wait, in order of arrival.
type line struct {
	calls   []call // those from first on
	first   int
	waiting int // their lineWeight

	moved           float64 // about the weight that has been let in during the last promptWait
	judgedAt        instant
	overloadedUntil instant // until then, calls wait for overloadWait at most
	tooLong         atomic.Bool
}

func (l *line) len() int    { return len(l.calls) - l.first }
func (l *line) empty() bool { return l.len() == 0 }
func (l *line) head() *call { return &l.calls[l.first] }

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

func (l *line) add(c *call) {
	l.calls, l.waiting = append(l.calls, *c), l.waiting+c.lineWeight()
}

// admitHead takes out the oldest call, which has been given a place.
func (l *line) admitHead() {
	c := l.head()
	l.moved, l.waiting = l.moved+float64(c.lineWeight()), l.waiting-c.lineWeight()
	*c = call{}
	l.first++
}

// shed moves the calls that have waited too long from the line to the end of a slice, and returns that. It also frees the room
// of the calls that have left, and the memory of an overload that is over.
func (l *line) shed(overdue []call, now instant) []call {
	longest := maxQueueWait
	if now < l.overloadedUntil {
		longest = overloadWait
	}
	if !l.empty() && now-l.head().began >= longest {
		l.overloadedUntil = now + maxQueueWait
	}
	takes := func(c *call) bool {
		late := now >= min(c.admitBy, c.began+longest) || c.isBetterElsewhere()
		if late {
			overdue, l.waiting = append(overdue, *c), l.waiting-c.lineWeight()
		}
		return late
	}
	for ; !l.empty() && takes(l.head()); l.first++ { // nearly all are there, and the others then need not move
		*l.head() = call{}
	}
	kept := l.first
	for i := l.first; i < len(l.calls); i++ {
		if !takes(&l.calls[i]) {
			if kept < i {
				l.calls[kept] = l.calls[i]
			}
			kept++
		}
	}
	l.calls = slices.Delete(l.calls, kept, len(l.calls))
	if l.first > l.len() {
		l.calls, l.first = slices.Delete(l.calls, 0, l.first), 0
	}
	if l.empty() && cap(l.calls) > firstWindow {
		l.calls = nil
	}
	return overdue
}
