package node

import (
	"container/list"
	"runtime"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// Admission has one rule. A node works on at most maxCalls calls at once. The others wait for a
// place in order of arrival, and one that has waited for maxQueueWait is refused as overloaded.
//
// The first baseCalls places are given out at once. The rest exist for when calls are slow because of disks or
// distance. On a node that is short of processor time, more calls at once would only make every one late, so those
// places are given out only as fast as the scheduler has time to spare (see fill).
//
// A call first waits until the links have room for it (links.go), within the same maxQueueWait.
//
// A call keeps its place until the replicas have answered, so the rule holds whichever machine or
// disk is the slow one. A refusal comes late on purpose. It costs a node nearly as much as an
// answer, and a caller that is refused at once asks again at once.
const (
	// baseCalls is few enough that one core finishes them within Deadline, even while it spends most of its time
	// on new connections.
	baseCalls = 512
	// maxCalls is more than the planned peak has in flight when every flush takes 450 ms.
	maxCalls = 2048
	// maxQueueWait is all that Deadline can spare. A call that was let in later might be given up in the middle of
	// its round, and an overload would then leave nobody with an answer.
	maxQueueWait = mesh.Deadline - host.RoundLasts
	// busyCalls is how many make background work give way: repair, and the polls of waiting reads.
	busyCalls = 64
	// roomCheck is how often the links are looked at while calls wait for them.
	roomCheck = time.Millisecond
	// heldInOrder and heldLookedAt are explained at nextWithRoom.
	heldInOrder  = 100 * time.Millisecond
	heldLookedAt = 64
)

// admission counts the calls at work, and queues the rest. The server bounds their memory.
type admission struct {
	mu      sync.Mutex
	working int
	queue   list.List // of *call
	filling bool      // fill is running
	eased   time.Time // when working last fell below busyCalls

	held    list.List // of the calls that wait for room on the links
	feeding bool      // feed is running
}

// enter reports whether c has a place. If not it is queued, until leave returns it or it is withdrawn.
func (a *admission) enter(c *call) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.req.Large() && a.held.Len() > 0 || !c.hasRoom() {
		if c.queued, c.heldSince = a.held.PushBack(c), time.Now(); !a.feeding {
			a.feeding = true
			go a.feed()
		}
		return false
	}
	return a.takePlace(c)
}

func (a *admission) takePlace(c *call) bool {
	if a.working < baseCalls && a.queue.Len() == 0 {
		a.working++
		return true
	}
	c.queued = a.queue.PushBack(c)
	a.startFilling()
	return false
}

// feed lets the calls that wait for the links go on, one at a time, since each uses up room.
func (a *admission) feed() {
	for {
		a.mu.Lock()
		if a.feeding = a.held.Len() > 0; !a.feeding {
			a.mu.Unlock()
			return
		}
		next := a.nextWithRoom()
		admitted := next != nil && a.takePlace(next)
		a.mu.Unlock()
		if admitted {
			out := next.node.mesh.Outbox.Begin()
			next.admit(out)
			out.End()
		} else if next == nil {
			time.Sleep(roomCheck)
		}
	}
}

// nextWithRoom dequeues the oldest call whose links have room. Once that has waited for heldInOrder it takes the newest:
// some must then be refused, and the links are better spent on those that have the time to cross them.
//
// It looks at only so many, which is enough that calls for a full link do not hold up those for the others.
func (a *admission) nextWithRoom() *call {
	e, step := a.held.Front(), (*list.Element).Next
	if time.Since(e.Value.(*call).heldSince) > heldInOrder {
		e, step = a.held.Back(), (*list.Element).Prev
	}
	for left := heldLookedAt; e != nil && left > 0; e, left = step(e), left-1 {
		if c := e.Value.(*call); c.hasRoom() {
			a.held.Remove(e)
			c.queued = nil
			return c
		}
	}
	return nil
}

func (a *admission) startFilling() {
	if !a.filling && a.working < maxCalls && a.queue.Len() > 0 {
		a.filling = true
		go a.fill()
	}
}

// fill gives the free places to queued calls. Before each it yields to the other runnable goroutines. With a core
// idle that takes no time. On a saturated node it takes so long that calls end faster than fill admits them.
func (a *admission) fill() {
	for {
		runtime.Gosched()
		a.mu.Lock()
		if a.filling = a.working < maxCalls && a.queue.Len() > 0; !a.filling {
			a.mu.Unlock()
			return
		}
		a.working++
		next := a.dequeue()
		a.mu.Unlock()
		out := next.node.mesh.Outbox.Begin()
		next.admit(out)
		out.End()
	}
}

func (a *admission) dequeue() *call {
	next := a.queue.Remove(a.queue.Front()).(*call)
	next.queued = nil
	return next
}

// withdraw reports whether c was still queued.
func (a *admission) withdraw(c *call) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c.queued == nil {
		return false
	}
	a.queue.Remove(c.queued) // each does nothing unless c is in that list
	a.held.Remove(c.queued)
	c.queued = nil
	return true
}

// leave gives a place up, and returns the call that it passes to, if any.
func (a *admission) leave() *call {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.queue.Len() > 0 && a.working <= baseCalls {
		return a.dequeue()
	}
	if a.working--; a.working == busyCalls-1 {
		a.eased = time.Now()
	}
	a.startFilling()
	return nil
}

// Busy reports whether many calls are at work.
func (n *Node) Busy() bool { return n.admission.busy() }

func (a *admission) busy() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.working >= busyCalls
}

// busyWithin reports whether the node has been busy at any time in the last while.
func (a *admission) busyWithin(while time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.working >= busyCalls || time.Since(a.eased) < while
}
