package mesh

import (
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// An output batch carries what a node's events cause: messages to peers, answers to
// callers, and a wake-up of the flusher.
//
// A goroutine that has events begins an [Batch], handles them all, and ends it. Only
// then, with no lock held, does anything leave, so a burst of events costs one write
// to each peer and one flush. The [Outbox] decides when an output batch's writes go out.

// Batch gathers the output of a burst of events on one goroutine.
type Batch struct {
	outbox    *Outbox
	scratch   []byte
	peers     []uint32 // those with messages queued
	answers   []delivery
	delivered int           // how many of those have been made
	flusher   Flusher       // set if it has urgent work
	flushed   time.Duration // how long the flush took whose replies these are, if any
}

// An Asker waits for replicas' answers. It stands for all the calls of this node, or of one other.
type Asker interface {
	// Answered is called with no lock held. It must not keep the slice.
	Answered(out *Batch, answers []Answer)
}

// A Ticket says where the answer to one request goes.
type Ticket struct {
	To    Asker
	Group uint32
	Tag   uint64 // by which the asker knows the request
}

// Answer is a replica's answer to the request with some [Ticket].
type Answer struct {
	Tag     uint64
	Group   uint32
	Outcome replica.Outcome
	Value   string // the decision, or perhaps the reason for a refusal
}

// A Flusher makes the replicas' writes durable.
type Flusher interface{ Wake() }

// delivery is the answers for one asker.
type delivery struct {
	to      Asker
	answers []Answer
}

var outputBatches = sync.Pool{New: func() any { return new(Batch) }}

// Begin begins an output batch, which the same goroutine must end.
func (o *Outbox) Begin() *Batch {
	out := outputBatches.Get().(*Batch)
	out.outbox = o
	return out
}

// Message begins a message in the output batch's own buffer. Append the rest, and Send it
// before beginning another.
func (out *Batch) Message(tag byte) []byte { return append(out.scratch, tag) }

// Send queues a message for a node, and keeps its memory for the next.
func (out *Batch) Send(to uint32, lane peer.Lane, message []byte) {
	out.scratch = message[:0]
	out.outbox.network.Send(to, lane, message)
	if !slices.Contains(out.peers, to) {
		out.peers = append(out.peers, to)
	}
}

// Answer queues an answer.
func (out *Batch) Answer(t Ticket, outcome replica.Outcome, value string) {
	i := out.delivered
	for i < len(out.answers) && out.answers[i].to != t.To {
		i++
	}
	if i == len(out.answers) {
		out.answers = slices.Grow(out.answers, 1)[:i+1] // with the memory of an earlier batch's answers
		out.answers[i].to = t.To
	}
	d := &out.answers[i]
	d.answers = append(d.answers, Answer{t.Tag, t.Group, outcome, value})
}

// NeedFlush has f woken after the output batch.
func (out *Batch) NeedFlush(f Flusher) { out.flusher = f }

// Flushed says that the output batch holds the replies of a flush, which took so long.
func (out *Batch) Flushed(took time.Duration) { out.flushed = max(took, 1) }

// End lets the output batch's output go. It must be called with no lock held.
func (out *Batch) End() {
	// A refusal makes its call try elsewhere, which may add to out.answers.
	for out.delivered < len(out.answers) {
		i, d := out.delivered, out.answers[out.delivered]
		out.delivered++
		d.to.Answered(out, d.answers)
		clear(d.answers)
		out.answers[i] = delivery{answers: d.answers[:0]}
	}
	if len(out.peers) > 0 || out.flusher != nil || out.flushed > 0 {
		out.outbox.release(out)
	}
	*out = Batch{scratch: out.scratch, peers: out.peers[:0], answers: out.answers[:0]}
	outputBatches.Put(out)
}

const (
	// maxGap bounds the delay that batching adds to one hop.
	maxGap = 2 * time.Millisecond
	// burst is how many batches may leave back to back after a quiet spell, so light traffic is never held.
	burst = 4
)

// Outbox sends the output of the batches that have ended: it writes to their peers and wakes the flusher.
//
// Sending a packet or starting a flush costs far more than adding a message to one, so output leaves in batches,
// at most one for each round trip to the nearest neighbour, as in Nagle's algorithm. On idle machines with a fast
// network, that round trip is shorter than the time between events, and nothing is held. Where packets are
// expensive or wait for a core, it is longer, and the batches grow with it.
//
// A batch that is due flushes first and writes afterwards, if its votes would otherwise just miss it, and wait a
// whole gap for the next. The writes are as far apart as ever, so other messages wait no longer on average.
type Outbox struct {
	network OutboxNetwork
	began   time.Time

	mu      sync.Mutex
	next    time.Duration // when the next batch may leave, from began
	peers   []uint32      // those with messages queued
	flusher Flusher       // set if a flush is due
	timer   *time.Timer
	holding bool // the timer is set
	// flushTook is how long the last flush took, or 0 if it is overdue. awaitsFlush is set while a batch's writes wait for its flush.
	flushTook   time.Duration
	awaitsFlush bool
}

// OutboxNetwork is the part of a [peer.Network] that an Outbox uses.
type OutboxNetwork interface {
	Send(to uint32, lane peer.Lane, message []byte)
	Flush(to uint32)
	Nearest() time.Duration
}

// NewOutbox returns an outbox, which must be connected before its first output batch ends.
func NewOutbox() *Outbox { return &Outbox{began: time.Now()} }

// Connect gives the outbox its network.
func (o *Outbox) Connect(network OutboxNetwork) { o.network = network }

// Gap returns the least time between two batches.
func (o *Outbox) Gap() time.Duration { return min(o.network.Nearest(), maxGap) }

// release lets t's output go, with whatever was held, or else holds it too.
func (o *Outbox) release(out *Batch) {
	now := time.Since(o.began)
	var flusher Flusher
	o.mu.Lock()
	o.collect(out)
	switch {
	case o.awaitsFlush && out.flushed > 0:
		o.awaitsFlush, out.peers, o.peers = false, o.peers, out.peers
	case len(o.peers) == 0 && o.flusher == nil:
	case now >= o.next:
		gap := o.Gap()
		o.next = max(o.next, now-burst*gap) + gap
		if flusher, o.flusher = o.flusher, nil; o.awaitsFlush {
			o.flushTook = 0
		}
		if o.awaitsFlush = flusher != nil && o.flushTook > 0 && now+o.flushTook < o.next; !o.awaitsFlush {
			out.peers, o.peers = o.peers, out.peers
		}
	}
	if !o.holding && (len(o.peers) > 0 || o.flusher != nil) {
		o.hold(o.next - now)
	}
	o.mu.Unlock()

	for _, to := range out.peers {
		o.network.Flush(to)
	}
	if flusher != nil {
		flusher.Wake()
	}
}

// collect moves what t has to do into the outbox.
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
	if out.flushed > 0 {
		o.flushTook = out.flushed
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
	out := o.Begin()
	o.release(out)
	out.peers = out.peers[:0]
	out.End()
}
