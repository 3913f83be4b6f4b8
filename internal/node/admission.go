package node

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Admission has one rule. Every destination has a window, which bounds the calls at work for it, and a line in which the others
// wait (gate.go). A call that is at work has one of the node's places. Until then nothing is done for it, and it has no timer.
//
// The rule holds for the calls of other nodes as for this node's own. A call keeps its place until the replicas have
// answered, even if its caller has left.
const (
	// maxCalls is what all windows share, for every two threads. It is more than the planned peak has in flight when every flush
	// takes 450 ms. As many places again are kept for destinations with less than keptCalls at work. So calls that cannot end,
	// as for groups that have stopped, never take them all.
	maxCalls  = 4096
	keptCalls = 128
	// busyCalls, at work or waiting, make background work give way: repair, and the polls of waiting reads.
	busyCalls = 64

	// One timer serves all calls. It looks at the calls that are due in every lookPeriod, at the windows in every sizePeriod, and
	// in every roomPeriod at the links, if large calls wait for them.
	lookPeriod = 4 * time.Millisecond
	sizePeriod = 20 * time.Millisecond
	roomPeriod = time.Millisecond
)

// admission gives out the places, and queues the calls that have none. The server bounds their memory.
type admission struct {
	self     uint32
	scale    int
	places   []place
	calls    atomic.Int64 // at work or waiting
	room     atomic.Int64 // the least of the gates to this node's own replicas
	refusals atomic.Int64 // how many calls may be refused as they arrive
	lined    atomic.Bool  // a line for those stands
	moving   atomic.Bool  // one of small calls for any node stands, and moves
	refusing atomic.Bool  // one of small calls moves, and is too long
	sets     atomic.Pointer[sets]

	mu         sync.Mutex // is taken once for a burst, and guards the gates too
	free       []int      // the places that have been used and are vacant
	used       int        // no place from this one on has ever been taken
	weight     int        // of the calls that have a place
	active     []*gate    // those that have calls, or have lately had
	waiting    []*gate    // those with a line
	agenda     agenda
	sizedAt    instant
	eased      time.Time // when calls last fell below busyCalls
	proposedAt time.Time
	timer      *time.Timer
	period     time.Duration // for which the timer is set, or 0 if it is not and its function does not run
}

// Scale returns how many times the smallest node's places this one has.
func Scale() int { return min(max(runtime.GOMAXPROCS(0)/2, 1), 4) }

func (a *admission) init(self uint32, tick func()) {
	a.self, a.scale = self, Scale()
	a.places = make([]place, 2*maxCalls*a.scale)
	a.sets.Store(new(sets))
	a.timer = time.AfterFunc(time.Hour, tick)
	a.timer.Stop()
}

// admitted is a call that has been given a place.
type admitted struct {
	call  call
	place int
}

// vacated is the place of a call that has ended.
type vacated struct {
	place, weight, bytes int
	gate                 *gate
	answered             bool
}

// trade takes a burst's new calls and vacant places, and gives it the calls that now have one.
func (a *admission) trade(b *Burst) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, v := range b.vacated {
		a.free, a.weight = append(a.free, v.place), a.weight-v.weight
		v.gate.leave(v)
	}
	for i := range b.entering {
		a.enter(b, &b.entering[i])
	}
	for g := a.next(b); g != nil; g = a.next(b) {
		if g.line.stands(b.now) {
			a.earnRefusals(g.line.head())
		}
		a.letIn(b, g.line.head())
		g.line.admitHead()
	}
	var lined, moving, refusing bool
	a.waiting = slices.DeleteFunc(a.waiting, func(g *gate) bool {
		lined = lined || g.first == a.self && g.line.stands(b.now)
		g.line.judge(b.now, a.scale*harmlessLine/len(a.waiting))
		moving = moving || !g.large && g.line.moved >= 1 && g.line.stands(b.now)
		refusing = refusing || g.first == a.self && !g.large && g.line.tooLong.Load() && g.line.moved >= 1
		return g.line.empty()
	})
	if lined != a.lined.Load() || moving != a.moving.Load() || refusing != a.refusing.Load() {
		a.moving.Store(moving)
		a.lined.Store(lined)
		a.refusing.Store(refusing)
	}
	if a.count(b.began); len(a.waiting) == 0 && a.refusals.Load() != 0 {
		a.refusals.Store(0)
	}
	if period := a.nextPeriod(); period != 0 && (a.period == 0 || period < a.period) {
		a.period = period
		a.timer.Reset(period)
	}
	b.entering, b.vacated = emptied(b.entering), emptied(b.vacated)
}

// enter gives a new call a place, or puts it in its line.
func (a *admission) enter(b *Burst, c *call) {
	g := c.gate
	if c.req.Propose {
		a.proposedAt = b.began
	}
	if len(a.active) == 0 {
		a.sizedAt = b.now
	}
	if !g.active {
		g.active, a.active = true, append(a.active, g)
	}
	// The shared places go in order of arrival, so a call does not pass other gates' lines for one.
	if g.line.empty() && (len(a.waiting) == 0 || g.weight < keptCalls*a.scale) && a.hasRoom(b, c) {
		a.letIn(b, c)
		return
	}
	if !slices.Contains(a.waiting, g) {
		a.waiting = append(a.waiting, g)
	}
	a.agenda.add(g.line.add(c))
}

// roomAt returns how much more weight a gate may let in.
func (a *admission) roomAt(g *gate) int {
	if g.bytes >= leastBytes+g.bytesEnded {
		return 0
	}
	shared := len(a.places)/2 - a.weight
	return min(g.window-g.weight, max(shared, keptCalls*a.scale-g.weight), len(a.places)-a.weight)
}

func (a *admission) hasRoom(b *Burst, c *call) bool {
	return a.roomAt(c.gate) > 0 && (!c.gate.large || b.largeBytes < linkStep && c.linksHaveRoom())
}

// next returns the gate with the oldest of the waiting calls for which there is room, or nil.
func (a *admission) next(b *Burst) (oldest *gate) {
	for _, g := range a.waiting {
		if !g.line.empty() && (oldest == nil || g.line.head().began < oldest.line.head().began) && a.hasRoom(b, g.line.head()) {
			oldest = g
		}
	}
	return oldest
}

// letIn gives a call a place.
func (a *admission) letIn(b *Burst, c *call) {
	g := c.gate
	g.bytes += c.bytes()
	if g.weight, a.weight = g.weight+c.weight(), a.weight+c.weight(); g.large {
		b.largeBytes += len(c.req.Slot) + len(c.req.Proposal.Value)
	}
	b.admitted = append(b.admitted, admitted{*c, a.vacant()})
}

// vacant takes a place, of which there must be one. That which was used last is the likeliest to be in the processor's cache.
func (a *admission) vacant() (index int) {
	if last := len(a.free) - 1; last >= 0 {
		index, a.free = a.free[last], a.free[:last]
		return index
	}
	// A tag starts at random, so that a late reply to an earlier process is not taken for the answer to another call.
	p := &a.places[a.used]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tag = rand.Uint64()<<placeBits + uint64(a.used)
	a.used++
	return a.used - 1
}

// count brings calls and room up to date.
func (a *admission) count(now time.Time) {
	calls, room := a.used-len(a.free), len(a.places)-a.weight
	for _, g := range a.active {
		if calls += g.line.len(); g.first == a.self {
			room = min(room, a.roomAt(g))
		}
	}
	a.room.Store(int64(room))
	if int(a.calls.Swap(int64(calls))) >= busyCalls && calls < busyCalls {
		a.eased = now
	}
}

// nextPeriod returns how soon the timer has something to do, or 0 if it has nothing.
func (a *admission) nextPeriod() time.Duration {
	switch {
	case slices.ContainsFunc(a.waiting, func(g *gate) bool { return g.large && a.roomAt(g) > 0 }):
		return roomPeriod
	case a.weight > 0 || len(a.waiting) > 0:
		return lookPeriod
	case len(a.active) > 0:
		return paceSpan
	}
	return 0
}

// tick moves on the calls whose time has come. It runs for as long as any gate is active.
func (n *Node) tick() {
	a, b := &n.admission, n.Burst()
	for _, c := range a.takeDue(b) {
		b.shed(&c)
	}
	a.trade(b)
	for _, look := range b.due {
		p := &a.places[placeOf(look.call)]
		if p.mu.Lock(); p.tag == look.call && p.lookAt == look.at {
			b.advance(p)
		} else {
			p.mu.Unlock()
		}
	}
	b.due = b.due[:0]
	b.End()

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.period = a.nextPeriod(); a.period != 0 {
		a.timer.Reset(a.period)
	}
}

// takeDue gives a burst the looks that are due, and returns the calls that have waited too long. It also sets the windows.
func (a *admission) takeDue(b *Burst) (overdue []call) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.agenda.take(b.now, func(p appointment) {
		if p.gate == nil {
			b.due = append(b.due, p)
		} else {
			overdue = p.gate.line.shed(overdue, p.call, b.now)
		}
	})
	if span := b.now - a.sizedAt; span >= sizePeriod {
		a.sizedAt = b.now
		a.active = slices.DeleteFunc(a.active, func(g *gate) bool {
			g.resize(b.node, b.now, span)
			overdue = g.line.sift(overdue, g.cutOff.Load(), b.now)
			return g.rests(b.node)
		})
	}
	return overdue
}

// plan takes the looks that a burst's calls have asked for.
func (a *admission) plan(b *Burst) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, look := range b.looks {
		a.agenda.add(look)
	}
	b.looks = b.looks[:0]
}

// Busy reports whether many calls are at work or wait.
func (n *Node) Busy() bool { return int(n.admission.calls.Load()) >= busyCalls }

// IsBehind reports whether calls wait for the processors of most nodes or the links to them, or in a line for this node's replicas.
func (n *Node) IsBehind() bool {
	return n.mesh.IsQueueing() || n.admission.lined.Load()
}

// IsLined reports whether small calls wait in a line that moves. Slow disks, long links and groups that have stopped make none.
func (n *Node) IsLined() bool { return n.admission.moving.Load() }

// IsRefusing reports whether small calls for this node's replicas come faster than they are decided, and are refused as they arrive.
func (n *Node) IsRefusing() bool { return n.admission.refusing.Load() }

// busyWithin reports whether the node has been busy at any time in the last while.
func (a *admission) busyWithin(while time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int(a.calls.Load()) >= busyCalls || time.Since(a.eased) < while
}

// hasProposers reports whether a proposal has come in the last while.
func (a *admission) hasProposers(while time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.proposedAt) < while
}
