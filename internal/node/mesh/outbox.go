package mesh

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

const (
	// minGap is the shortest that a timer can hold a batch: an idle Go process sleeps for whole milliseconds.
	minGap = time.Millisecond
	// maxGap bounds the delay that batching adds to one hop.
	maxGap = 2 * time.Millisecond
	// A node that sends denseRate messages a second for each core, over denseSpan, keeps at least denseGap. Its events
	// are so frequent that the next of them ends the hold, and not the timer.
	denseRate = 30_000
	denseSpan = 20 * time.Millisecond
	denseGap  = 400 * time.Microsecond
	// burst is how many batches may leave back to back after a quiet spell, so light traffic is never held.
	burst = 4
)

// GapVariable names an environment variable with a duration, which then replaces the gap that the network calls for.
// It is for measuring, and "verdict bench --gap" sets it: on loopback a node otherwise fills its core with small batches,
// and no saving shows. It lengthens every wait, so leave it unset in service (journal/the-comparison-with-postgresql.md).
const GapVariable = "VERDICT_BENCH_GAP"

// Outbox sends the output of the batches that have ended: it writes to their peers and wakes the flusher.
//
// Sending a packet or starting a flush costs far more than adding a message to one, so output leaves in batches,
// at most one for each round trip to the nearest neighbour, as in Nagle's algorithm. On idle machines with a fast
// network, that round trip is shorter than minGap, and nothing is held. Where packets are
// expensive or wait for a core, it is longer, and the batches grow with it. But by then calls have queued
// for a millisecond, so a node whose traffic is dense keeps a short gap from the start.
//
// Flushes and writes each keep that pace. But the end of a flush writes whatever waits, unless another has just done so, or its votes
// would be held a second time. While flushes come steadily, the other messages leave with their votes, so a node writes about
// once for each flush (journal/waits-that-a-node-adds.md).
//
// While a loop leads the Rhythm, its rounds take the timer's place, and a flush begins only at the end of one. It thus takes along all that
// the round has read.
type Outbox struct {
	network   OutboxNetwork
	began     time.Time
	forcedGap time.Duration // from GapVariable
	// Cores is how many the node has. It may be set before the first batch.
	Cores  int
	Rhythm socket.Rhythm
	// open counts the batches that have not ended, by whether they began after an even or an odd number of calls of AwaitBatches.
	open  [2]atomic.Int64
	waits atomic.Uint32

	mu              sync.Mutex
	flushes, writes pace
	peers           []uint32 // those with messages queued
	flusher         Flusher  // set if a flush is due
	timer           *time.Timer
	holding         bool // the timer is set
	// messages have been sent since counted. dense says whether those before were many.
	messages int
	counted  time.Duration
	dense    bool
}

// A pace keeps flushes or writes a gap apart. It is when the next may begin, from Outbox.began.
type pace time.Duration

// take reports whether one may begin, if need be early by so much. It then puts the next off by pause.
func (p *pace) take(now, gap, early, pause time.Duration) bool {
	next := time.Duration(*p)
	if now+early < next {
		return false
	}
	*p = pace(min(max(next, now-burst*gap), now) + pause)
	return true
}

// OutboxNetwork is the part of a [peer.Network] that an Outbox uses.
type OutboxNetwork interface {
	Send(to uint32, lane peer.Lane, message []byte)
	SendPack(to uint32, p *peer.Pack)
	Flush(to uint32)
	Nearest() time.Duration
}

// NewOutbox returns an outbox, which must be connected before its first output batch ends.
func NewOutbox() *Outbox {
	forced, _ := time.ParseDuration(os.Getenv(GapVariable)) // 0 if it is unset
	o := &Outbox{began: time.Now(), forcedGap: forced, Cores: 1}
	o.Rhythm.Beat = o.beat
	return o
}

// Connect gives the outbox its network.
func (o *Outbox) Connect(network OutboxNetwork) { o.network = network }

// AwaitBatches returns once every batch that began before has given its messages to the network. Calls must not overlap.
func (o *Outbox) AwaitBatches() {
	for range o.open {
		for earlier := &o.open[(o.waits.Add(1)-1)%2]; earlier.Load() > 0; {
			time.Sleep(time.Millisecond)
		}
	}
}

// Gap returns the least time between two batches that the network calls for.
func (o *Outbox) Gap() time.Duration {
	if o.forcedGap > 0 {
		return o.forcedGap
	}
	if roundTrip := o.network.Nearest(); o.Rhythm.Leads() {
		// The round trip includes the waits for a round at both ends, which would keep any gap as long as it is.
		return min(max(roundTrip-minGap, minGap), maxGap)
	} else if roundTrip >= minGap {
		return min(roundTrip, maxGap)
	}
	return 0
}

// release lets a batch's output go, with whatever was held, or else holds it too.
func (o *Outbox) release(out *Batch) {
	now := time.Since(o.began)
	var flusher Flusher
	o.mu.Lock()
	o.collect(out)
	o.count(out.messages, now)
	if len(o.peers) == 0 && o.flusher == nil {
		o.mu.Unlock()
		return
	}
	led, gap := o.Rhythm.Leads(), o.Gap()
	if o.dense {
		gap = max(gap, denseGap)
	}
	mayBegin, early, pause := !led || out.timed, time.Duration(0), gap
	if o.flusher != nil && mayBegin && o.flushes.take(now, gap, 0, gap) {
		flusher, o.flusher = o.flusher, nil
	}
	if out.flushed {
		// The next flush will probably end within the pause, and take along what has gathered.
		mayBegin, early, pause = true, gap*5/4, gap*3/2
	}
	if len(o.peers) > 0 && mayBegin && o.writes.take(now, gap, early, pause) {
		out.peers, o.peers = o.peers, out.peers
	}
	if !led && !o.holding && (len(o.peers) > 0 || o.flusher != nil) {
		o.hold(o.untilDue(now))
	}
	o.mu.Unlock()

	for _, to := range out.peers {
		o.network.Flush(to)
	}
	if flusher != nil {
		flusher.Wake()
	}
}

// collect moves what a batch has to do into the outbox.
func (o *Outbox) collect(out *Batch) {
	for _, to := range out.peers {
		if !slices.Contains(o.peers, to) {
			o.peers = append(o.peers, to)
		}
	}
	out.peers = out.peers[:0]
	if out.flusher != nil {
		o.flusher = out.flusher
	}
}

// untilDue returns how soon the next flush may begin, or else the next writes.
func (o *Outbox) untilDue(now time.Duration) time.Duration {
	if wait := time.Duration(o.flushes) - now; wait > 0 {
		return wait
	}
	return time.Duration(o.writes) - now
}

func (o *Outbox) count(messages int, now time.Duration) {
	o.messages += messages
	if span := now - o.counted; span >= denseSpan {
		o.dense = float64(o.messages) >= denseRate*float64(o.Cores)*span.Seconds()
		o.messages, o.counted = 0, now
	}
}

func (o *Outbox) hold(delay time.Duration) {
	if o.holding = true; o.timer == nil {
		o.timer = time.AfterFunc(delay, o.expired)
	} else {
		o.timer.Reset(delay)
	}
}

func (o *Outbox) expired() {
	o.mu.Lock()
	o.holding = false
	o.mu.Unlock()
	o.beat()
}

// beat lets go what is due, and returns how soon the next flush may begin. A loop that waited for the writes too would fall behind the gap.
func (o *Outbox) beat() time.Duration {
	out := o.Begin()
	out.timed = true
	out.End()
	o.mu.Lock()
	defer o.mu.Unlock()
	return time.Duration(o.flushes) - time.Since(o.began)
}
