package turn

import (
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/service/peer"
)

// PromptFlush is a flush so short that messages may as well wait for its end.
const PromptFlush = time.Millisecond

// Outbox ends turns: it writes to their peers and wakes the flusher.
//
// As a rule it does so at once. But a packet costs a small machine far more than
// the decision that it carries, and a node that answers each packet with others
// spends its core on nothing else. So writes have a budget, and beyond it the
// output of many turns leaves together. A machine with cores to spare never
// reaches that point.
type Outbox struct {
	network *peer.Network
	began   time.Time

	mu      sync.Mutex
	budget  *budget  // whose times count from began
	peers   []uint32 // those with messages queued
	flusher Flusher  // set if a flush is due
	timer   *time.Timer
	holding bool // the timer is set
}

// NewOutbox returns an outbox that asks queueing how long calls have lately waited
// for each other.
func NewOutbox(queueing func() time.Duration) *Outbox {
	o := &Outbox{began: time.Now(), budget: newBudget(queueing)}
	o.timer = time.AfterFunc(maxHold, o.expired)
	return o
}

// Connect gives the outbox its network. It must come before the first message.
func (o *Outbox) Connect(network *peer.Network) { o.network = network }

// release lets t's output go, with whatever was held, or else holds it too.
func (o *Outbox) release(t *Turn) {
	now := time.Since(o.began)
	var flusher Flusher
	o.mu.Lock()
	o.collect(t)
	o.budget.count(now, t.messages)
	switch overBudget := now < o.budget.next; {
	case overBudget && !t.flushed:
		o.hold(now)
	case overBudget:
		// These replies have waited for a flush already. The next flush waits instead.
		o.takeWrites(t, now)
		if o.flusher != nil {
			o.hold(now)
		}
	case o.holding && !t.flushed && o.flusher != nil && o.flusher.Prompt():
		// The flush will soon have more for the same peers, so the writes wait for it.
		flusher = o.takeFlush(now)
		o.budget.next = max(o.budget.next, now+PromptFlush)
	default:
		o.takeWrites(t, now)
		flusher = o.takeFlush(now)
	}
	o.mu.Unlock()

	for _, to := range t.peers {
		o.network.Flush(to)
	}
	if flusher != nil {
		flusher.Wake()
	}
}

// collect moves what t has to do into the outbox.
func (o *Outbox) collect(t *Turn) {
	for _, to := range t.peers {
		if !slices.Contains(o.peers, to) {
			o.peers = append(o.peers, to)
		}
	}
	t.peers = t.peers[:0]
	if t.flusher != nil {
		o.flusher = t.flusher
	}
}

// takeWrites pays for all the writes that are due, and gives them to t to make.
func (o *Outbox) takeWrites(t *Turn, now time.Duration) {
	t.peers, o.peers = o.peers, t.peers
	o.budget.spend(now, len(t.peers))
}

// takeFlush pays for the flush that is due, and returns the flusher to wake, if any.
func (o *Outbox) takeFlush(now time.Duration) (flusher Flusher) {
	if flusher, o.flusher = o.flusher, nil; flusher != nil {
		o.budget.spend(now, syncWrites)
	}
	return flusher
}

// hold makes sure that what is in the outbox leaves once the budget allows.
func (o *Outbox) hold(now time.Duration) {
	if !o.holding {
		o.holding = true
		o.timer.Reset(o.budget.next - now)
	}
}

func (o *Outbox) expired() {
	t := o.Begin()
	o.release(t)
	o.mu.Lock()
	o.holding = false
	if len(o.peers) > 0 || o.flusher != nil {
		o.hold(time.Since(o.began))
	}
	o.mu.Unlock()
	t.peers = t.peers[:0]
	t.End()
}
