package turn

import (
	"runtime"
	"sync/atomic"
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
	// maxHold bounds the delay that the budget adds to one hop.
	maxHold = 4 * time.Millisecond

	// Writes also grow dearer while less than wantIdle cores are idle. A small virtual machine
	// pays for its host's work on each packet too, and is stalled long before it looks full.
	wantIdle     = 0.6
	reviewPeriod = 100 * time.Millisecond
	// There is little to save by that with fewer messages a second than lightTraffic,
	// or once each write carries fullWrite of them.
	lightTraffic = 5000
	fullWrite    = 16
)

// budget says when the next write may be made. Its times count from any one moment.
// It is not safe for concurrent use.
type budget struct {
	queueing func() time.Duration
	idle     func() (cores float64, known bool) // since it was last asked
	least    time.Duration                      // that a write costs
	next     time.Duration                      // when the next is allowed

	messages int // since the last review
	reviewed time.Duration
	// price is what a write costs for want of idle cores. One review at a time sets it.
	price     atomic.Int64
	reviewing atomic.Bool
}

func newBudget(queueing func() time.Duration) *budget {
	cores := min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
	writes := firstCoreWrites + spareCoreWrites*(cores-1)
	return &budget{queueing: queueing, idle: new(idleMeter).read, least: time.Second / time.Duration(writes)}
}

func (b *budget) cost() time.Duration {
	return max(b.least, time.Duration(b.price.Load()), b.queueing()/queueingPerWrite)
}

// spend puts the next write off by the cost of these. Unspent budget is saved up to burstWrites.
func (b *budget) spend(now time.Duration, writes int) {
	b.next = min(max(b.next, now-burstWrites*b.least)+time.Duration(writes)*b.cost(), now+maxHold)
}

// count takes note of messages, and has the price reviewed when that is due.
func (b *budget) count(now time.Duration, messages int) {
	b.messages += messages
	period := now - b.reviewed
	if period < reviewPeriod {
		return
	}
	if perMessage := period / time.Duration(max(b.messages, 1)); perMessage > time.Second/lightTraffic {
		b.price.Store(0)
	} else if b.reviewing.CompareAndSwap(false, true) {
		go b.review(fullWrite * perMessage)
	}
	b.messages, b.reviewed = 0, now
}

// review raises the price quickly, up to most, or lowers it slowly.
func (b *budget) review(most time.Duration) {
	defer b.reviewing.Store(false)
	price := max(time.Duration(b.price.Load()), b.least)
	if idle, known := b.idle(); known && idle < wantIdle {
		price += price / 2
	} else {
		price -= price / 8
	}
	b.price.Store(int64(min(price, most)))
}
