package node

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Admission has one rule. A node has a fixed number of places, and works on one call in each. The other calls wait in
// order of arrival, and are refused as overloaded by how long they have waited. Until a call has a place, nothing is
// done for it, and it has no timer.
//
// The first baseCalls places are always open. The rest are for when calls are slow because of disks or distance. Where
// processors are full, more calls at once would only pile up at the slowest node, so those open only while the
// neighbours keep up with their input: see [admission.resize].
//
// A call may wait for maxQueueWait, since a stall is no overload. But while the line moves, and is longer than it moves
// in promptWait, new calls are refused as they arrive: see [line.judge].
//
// A call keeps its place until the replicas have answered, so the rule holds whichever machine or disk is the slow
// one. A call first waits until the links have room for it (links.go), in a line of its own with the same limits.
// Two kinds of call keep their places for long, and so cannot have them all: those for groups that have stopped
// (stopped.go), and large ones.
const (
	// These three are for every two threads, and a large call counts as several: see [call.weight]. One core finishes
	// baseCalls in a tenth of a second. maxCalls is more than the planned peak has in flight when every flush takes
	// 450 ms. stepCalls places open or close in each shedPeriod.
	baseCalls = 1024
	maxCalls  = 4096
	stepCalls = 128
	// smallCalls of one place each may be at work, for every two threads, even if larger ones fill all that are open. Those
	// count as two or more, so half of the places are then vacant.
	smallCalls = maxCalls / 32
	// maxQueueWait is all that Deadline can spare. A call that was let in later might be given up in the middle of
	// its round, and an overload would then leave nobody with an answer.
	maxQueueWait = mesh.Deadline - host.RoundLasts
	// promptWait is how long calls wait in a lasting overload.
	promptWait = 150 * time.Millisecond
	// refusalsPerCall is how many calls may be refused as they arrive, for each that is let in.
	refusalsPerCall = 2
	// A call counts for one more refusal with each bytesPerRefusal of its value, which a decision copies to every replica
	// and a refusal only reads.
	bytesPerRefusal = 16 << 10
	// busyCalls is how many make background work give way: repair, and the polls of waiting reads.
	busyCalls = 64

	// One timer serves all calls. It looks at the places in every lookPeriod, at the lines in every shedPeriod, and
	// in every roomPeriod at the links, if calls wait for them.
	lookPeriod = 4 * time.Millisecond
	shedPeriod = 20 * time.Millisecond
	roomPeriod = time.Millisecond

	// heldLookedAt is enough that calls for a full link do not hold up those for the others.
	heldLookedAt = 64
)

// admission gives out the places, and queues the calls that have none. The server bounds their memory.
type admission struct {
	scale   int
	places  []place
	looks   []atomic.Int64 // for each place, the instant at which its call is to be looked at, or 0
	working atomic.Int64   // how many places are taken
	room    atomic.Int64   // open less weight
	holding atomic.Bool    // held is not empty
	crowded atomic.Bool    // small calls have taken all the places that are kept for them

	missing         atomic.Value // what [Node.survey] last returned
	stoppedWeight   atomic.Int64 // the part of weight that is for groups which have seemed stopped
	stoppedAnswered atomic.Int64 // the weight of such calls that were lately answered

	mu      sync.Mutex // is taken once for a burst
	free    []int      // the places that have been used and are vacant
	used    int        // no place from this one on has ever been taken
	weight  int        // of the calls that have a place
	small   int        // how many of those weigh 1
	open    int        // no call is given one while they weigh so much
	queue   line       // of the calls that wait for a place
	held    line       // of those that wait for room on the links
	aside   line       // of those whose groups seem to have stopped
	shedAt  instant    // when the lines were last looked at
	eased   time.Time  // when working last fell below busyCalls
	timer   *time.Timer
	ticking bool // the timer is set, or its function runs
}

// scale returns how many times the smallest node's places this one has.
func scale() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), 4) }

func (a *admission) init(tick func()) {
	a.scale = scale()
	a.queue.harmless = 2 * baseCalls * a.scale // as a stall of a busy node leaves behind
	a.held.harmless = a.queue.harmless
	size := maxCalls * a.scale
	a.places, a.looks = make([]place, size), make([]atomic.Int64, size)
	// The tags start at random, so that a late reply to an earlier process is not taken for the answer to another call.
	first := rand.Uint64() << placeBits
	for i := range a.places {
		a.places[i].tag = first + uint64(i)
	}
	a.timer = time.AfterFunc(time.Hour, tick)
	a.timer.Stop()
	a.resize(false)
}

// admitted is a call that has been given a place.
type admitted struct {
	call  call
	place *place
}

// trade takes a burst's new calls and vacant places, and gives it the calls that now have one.
func (a *admission) trade(b *Burst) {
	a.mu.Lock()
	a.free, a.weight = append(a.free, b.vacated...), a.weight-b.vacatedWeight
	a.small -= b.vacatedSmall
	earlier := len(a.queue.calls)
	a.queue.add(b.entering...)
	for !a.queue.empty() && a.weight < a.open {
		a.letIn(b, a.queue.first)
	}
	for i := max(earlier, a.queue.first); i < len(a.queue.calls) && a.small < smallCalls*a.scale; i++ {
		if a.queue.calls[i].weight() == 1 {
			a.letIn(b, i)
		}
	}
	a.queue.judge(b.now)
	a.count(b.began)
	if !a.ticking && (len(b.admitted) > 0 || !a.queue.empty() || !a.aside.empty()) {
		a.ticking = true
		a.timer.Reset(lookPeriod)
	}
	a.mu.Unlock()
	b.entering, b.vacated, b.vacatedWeight, b.vacatedSmall = emptied(b.entering), b.vacated[:0], 0, 0
}

// letIn gives a call in the queue a place, or else sets it aside.
func (a *admission) letIn(b *Burst, i int) {
	c := &a.queue.calls[i]
	if a.seemsStopped(c) {
		if a.stoppedRoom() <= 0 {
			a.setAside(&a.queue, i)
			return
		}
		a.countAsStopped(c)
	}
	if a.weight += c.weight(); c.weight() == 1 {
		a.small++
	}
	b.admitted = append(b.admitted, admitted{*c, a.vacant()})
	a.queue.admit(i, b.now)
}

// vacant takes a place, of which there must be one. That which was used last is the likeliest to be in the processor's cache.
func (a *admission) vacant() *place {
	index := a.used
	if last := len(a.free) - 1; last >= 0 {
		index, a.free = a.free[last], a.free[:last]
	} else {
		a.used++
	}
	return &a.places[index]
}

// resize opens a step more places than are taken, or a step fewer if the neighbours are behind. Calls that got their
// places before their groups seemed stopped may exceed their share, but not at the others' cost.
func (a *admission) resize(behind bool) {
	step := stepCalls * a.scale
	if behind {
		step = -step
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open = min(max(a.weight+step, baseCalls*a.scale-min(a.stoppedRoom(), 0)), len(a.places))
}

// count brings working, room and crowded up to date.
func (a *admission) count(now time.Time) {
	a.room.Store(int64(a.open - a.weight))
	a.crowded.Store(a.small >= smallCalls*a.scale)
	if working := a.used - len(a.free); int(a.working.Swap(int64(working))) >= busyCalls && working < busyCalls {
		a.eased = now
	}
}

// hold has a call wait until the links have room for it.
func (a *admission) hold(c *call) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.held.add(*c); !a.holding.Swap(true) {
		a.ticking = true
		a.timer.Reset(roomPeriod)
	}
}

// tick moves on the calls whose time has come. It runs for as long as the node has any calls.
func (n *Node) tick() {
	a, b := &n.admission, n.Burst()
	refused, used, due := a.overdue(b.now)
	if due {
		var behind bool
		var missing map[uint32]bool
		if a.contended() {
			behind, missing = n.survey()
		}
		a.reconsider(missing)
		a.resize(behind && int(a.room.Load()) <= stepCalls*a.scale) // with more room, none opens either way
		a.trade(b)
	}
	for i := range refused {
		refused[i].shed()
	}
	for time.Since(b.began) < lookPeriod && a.feed(b) {
		b.sendSoFar()
	}
	for i := range used {
		if at := instant(a.looks[i].Load()); at != 0 && at <= b.now {
			p := &a.places[i]
			if p.mu.Lock(); p.caller != nil {
				b.advance(p)
			} else {
				p.mu.Unlock()
			}
		}
	}
	b.End()

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ticking = a.holding.Load() || a.working.Load() > 0 || !a.aside.empty(); a.holding.Load() {
		a.timer.Reset(roomPeriod)
	} else if a.ticking {
		a.timer.Reset(lookPeriod)
	}
}

// contended reports whether calls wait, or soon might. Until then no survey would change anything.
func (a *admission) contended() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.weight >= stoppedCalls*a.scale/2 || !a.held.empty() || !a.aside.empty()
}

// overdue takes the calls that are to be refused out of the lines, if a shedPeriod has passed, and reports whether one
// has. It also returns how many places have been used.
func (a *admission) overdue(now instant) (refused []call, used int, due bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if due = now-a.shedAt >= shedPeriod; due {
		a.shedAt, refused = now, a.aside.shed(a.held.shed(a.queue.shed(nil, now), now), now)
		a.holding.Store(!a.held.empty())
	}
	return refused, a.used, due
}

// feed gives a burst up to a linkStep of the oldest held calls whose links have room, and reports whether there were any.
func (a *admission) feed(b *Burst) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	l := &a.held
	for i, left := l.first, heldLookedAt; left > 0 && i < len(l.calls) && b.largeBytes < linkStep; i++ {
		c := &l.calls[i]
		if c.caller == nil {
			continue
		}
		if left--; c.hasRoom() {
			b.letThrough(c)
			b.entering = append(b.entering, *c)
			l.admit(i, b.now)
		} else if a.seemsStopped(c) { // a silent node's link stays full
			a.setAside(l, i)
		}
	}
	l.judge(b.now)
	a.holding.Store(!l.empty())
	return len(b.entering) > 0
}

// line is calls that wait, in order of arrival.
type line struct {
	// calls[first:] wait, but for those without a caller, which have left. The two at the ends have not.
	calls   []call
	first   int
	waiting int // their lineWeight

	harmless int     // a line of no more weight is never too long
	moved    float64 // about the weight that has been let in during the last promptWait
	judgedAt instant
	tooLong  atomic.Bool
	refusals atomic.Int64 // how many calls may be refused as they arrive
}

func (l *line) empty() bool { return len(l.calls) == 0 }

// stands reports whether the oldest call has waited for long enough to show the line's pace.
func (l *line) stands(now instant) bool {
	return !l.empty() && now-l.calls[l.first].began > promptWait/2
}

// judge decides whether new calls are to be refused at once, which is when a refusal costs least.
//
// A line refuses only refusalsPerCall for each call that it has let in while it stood. So one that does not move, as behind
// a long flush, refuses nothing that it may yet serve. And callers that ask again at once soon wait in line, where they
// would otherwise take all of the node's time for their refusals.
func (l *line) judge(now instant) {
	l.moved *= max(1-float64(max(now-l.judgedAt, 0))/float64(promptWait), 0)
	l.judgedAt = max(l.judgedAt, now)
	if tooLong := l.stands(now) && l.waiting > max(int(l.moved), l.harmless); tooLong != l.tooLong.Load() {
		l.tooLong.Store(tooLong)
	}
	if l.empty() && l.refusals.Load() != 0 {
		l.refusals.Store(0)
	}
}

// refuses reports whether a new call is to be refused. It needs no lock.
func (l *line) refuses() bool {
	return l.tooLong.Load() && l.refusals.Load() > 0 && l.refusals.Add(-1) >= 0
}

func (l *line) add(calls ...call) {
	l.calls = append(l.calls, calls...)
	for i := range calls {
		l.waiting += calls[i].lineWeight()
	}
}

func (l *line) admit(i int, now instant) {
	l.moved += float64(l.calls[i].lineWeight())
	if l.stands(now) && int(l.refusals.Load()) < 2*refusalsPerCall*(len(l.calls)-l.first) {
		l.refusals.Add(int64(refusalsPerCall + len(l.calls[i].req.Proposal.Value)/bytesPerRefusal))
	}
	l.remove(i)
}

func (l *line) remove(i int) {
	l.waiting -= l.calls[i].lineWeight()
	l.calls[i] = call{}
	for l.first < len(l.calls) && l.calls[l.first].caller == nil {
		l.first++
	}
	if l.first == len(l.calls) {
		l.calls, l.first = l.calls[:0], 0
	}
	for !l.empty() && l.calls[len(l.calls)-1].caller == nil {
		l.calls = l.calls[:len(l.calls)-1]
	}
}

// shed moves the calls that have waited too long from the line to the end of a slice, and returns that.
func (l *line) shed(refused []call, now instant) []call {
	for i := l.first; i < len(l.calls); i++ {
		if c := &l.calls[i]; now >= c.admitBy && c.caller != nil {
			refused = append(refused, *c)
			l.remove(i)
		}
	}
	l.judge(now)
	l.compact()
	return refused
}

// compact frees the room of the calls that have left the front, and the memory of an overload that is over.
func (l *line) compact() {
	if l.first > len(l.calls)/2 {
		waiting := copy(l.calls, l.calls[l.first:])
		clear(l.calls[l.first:])
		l.calls, l.first = l.calls[:waiting], 0
	}
	if l.empty() && cap(l.calls) > 2*maxCalls {
		l.calls = nil
	}
}

// Busy reports whether many calls are at work.
func (n *Node) Busy() bool { return int(n.admission.working.Load()) >= busyCalls }

// busyWithin reports whether the node has been busy at any time in the last while.
func (a *admission) busyWithin(while time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int(a.working.Load()) >= busyCalls || time.Since(a.eased) < while
}
