package node

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// The budget of writes a second. The first core has all other work to do as
	// well; on a small virtual machine this is about a tenth of it.
	firstCoreWrites = 1500
	spareCoreWrites = 6000
	// syncWrites is what a flush of the disk costs, counted in writes.
	syncWrites = 2
	// burstWrites may go out back to back, so light traffic is never held.
	burstWrites = 32
	// queueingPerWrite makes writes dearer while calls queue: each then costs this
	// part of the time spent queueing, so that holding adds little to a wait.
	queueingPerWrite = 32
	// maxHold bounds the delay that is added to one hop.
	maxHold = 4 * time.Millisecond
)

// outbox ends turns: it writes to their peers and wakes the flusher.
//
// As a rule it does so at once. But a packet costs a small machine far more than
// the decision that it carries, and a node that answers each packet with others
// spends its core on nothing else. So writes have a budget, and beyond it the
// output of many turns leaves together. A machine with cores to spare never
// reaches that point.
type outbox struct {
	node *Node
	cost time.Duration // of one write, to the budget

	mu      sync.Mutex
	solvent time.Duration // when the budget allows a write again, on the process's clock
	peers   []uint32
	flusher *flusher
	timer   *time.Timer
	holding bool // the timer is set
}

func newOutbox(n *Node) *outbox {
	cores := min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
	o := &outbox{node: n, cost: time.Second / time.Duration(firstCoreWrites+spareCoreWrites*(cores-1))}
	o.timer = time.AfterFunc(maxHold, o.expired)
	return o
}

// release lets t's output go, with whatever was held, or else holds it too.
func (o *outbox) release(t *turn) {
	now := time.Since(processStart)
	o.mu.Lock()
	for _, to := range t.peers {
		if !slices.Contains(o.peers, to) {
			o.peers = append(o.peers, to)
		}
	}
	if t.flusher != nil {
		o.flusher = t.flusher
	}
	flusher := o.flusher
	t.peers = t.peers[:0]
	switch {
	case now < o.solvent && !t.flushed:
		o.hold(now)
		flusher = nil
	case o.holding && !t.flushed && flusher != nil && flusher.prompt():
		// The flush will have more for the same peers, and brings it all along.
		o.flusher = nil
		o.spend(now, syncWrites)
		o.solvent = max(o.solvent, now+promptFlush)
	case now < o.solvent:
		// The next flush waits its turn; this one's replies have waited already.
		t.peers, o.peers, flusher = o.peers, t.peers, nil
		o.spend(now, len(t.peers))
		if o.flusher != nil {
			o.hold(now)
		}
	default:
		t.peers, o.peers, o.flusher = o.peers, t.peers, nil
		o.spend(now, len(t.peers))
		if flusher != nil {
			o.spend(now, syncWrites)
		}
	}
	o.mu.Unlock()

	for _, to := range t.peers {
		o.node.peers.Flush(to)
	}
	if flusher != nil {
		flusher.wake()
	}
}

func (o *outbox) spend(now time.Duration, writes int) {
	cost := max(o.cost, o.node.admission.queueing()/queueingPerWrite)
	o.solvent = min(max(o.solvent, now-burstWrites*o.cost)+time.Duration(writes)*cost, now+maxHold)
}

func (o *outbox) hold(now time.Duration) {
	if !o.holding {
		o.holding = true
		o.timer.Reset(o.solvent - now)
	}
}

func (o *outbox) expired() {
	t := o.node.begin()
	o.release(t)
	o.mu.Lock()
	o.holding = false
	if len(o.peers) > 0 || o.flusher != nil {
		o.hold(time.Since(processStart))
	}
	o.mu.Unlock()
	t.peers = t.peers[:0]
	t.end()
}
