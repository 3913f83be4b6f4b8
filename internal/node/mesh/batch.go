package mesh

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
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
	// Effects is for the replicas to borrow, one after the other.
	Effects replica.Effects
	// RunBits gathers their votes and marks for slots in runs. If there are any, End has RunSender send them.
	RunBits   []replica.RunBits
	RunSender interface{ SendBits(*Batch) }

	now           time.Time
	packs         []pack          // in order of first use; those beyond the length keep their memory
	texts, writes strings.Builder // see Reader
	outbox        *Outbox
	open          *atomic.Int64 // the count of the outbox that includes it
	scratch       []byte
	peers         []uint32 // those with messages queued
	messages      int      // queued, in all
	answers       []delivery
	delivered     int     // how many of those have been made
	flusher       Flusher // set if it has urgent work
	flushed       bool    // it holds the replies of a flush
	timed         bool    // the outbox's timer has begun it
}

// pack is the small messages for one node.
type pack struct {
	to uint32
	peer.Pack
}

const (
	// maxPack is the size at which a pack goes to its link, which bounds the memory of a batch.
	maxPack = 32 << 10
	// textChunk is the memory that the strings of several messages share. One string that is kept holds on to all of it.
	textChunk = 4 << 10
)

// An Asker waits for replicas' answers. It stands for all the calls of this node, or of one other.
type Asker interface {
	// Answered is called with no lock held. It must not keep the slice.
	Answered(out *Batch, answers []Answer)
}

// A Ticket says where the answer to one request goes.
type Ticket struct {
	To    Asker
	Group uint32
	// Hedges says that the asker wants to be told [CutOff].
	Hedges bool
	Tag    uint64 // by which the asker knows the request
}

// CutOff is the reason of a refusal that is not final. The replica hears no majority just now, so another had better be asked. It keeps
// the request, and may still answer it.
const CutOff = "the node has heard nothing from a majority for a while"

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
	out.outbox, out.open = o, &o.open[o.waits.Load()%2]
	out.open.Add(1)
	return out
}

// Message begins a message in the output batch's own buffer. Append the rest, and Send it
// before beginning another.
func (out *Batch) Message(tag byte) []byte { return append(out.scratch, tag) }

// Send queues a message for a node, and keeps its memory for the next.
func (out *Batch) Send(to uint32, lane peer.Lane, message []byte) {
	out.scratch, out.messages = message[:0], out.messages+1
	out.outbox.network.Send(to, lane, message)
	out.needWrite(to)
}

// SendSmall is Send on the urgent lane for a message that need not wait for the link's window. The batch gathers those,
// and takes each link's lock once for all. So a later message may overtake this one, even from another batch.
func (out *Batch) SendSmall(to uint32, message []byte) {
	out.scratch, out.messages = message[:0], out.messages+1
	i := 0
	for i < len(out.packs) && out.packs[i].to != to {
		i++
	}
	if i == len(out.packs) {
		out.packs = slices.Grow(out.packs, 1)[:i+1]
		out.packs[i].to = to
		out.needWrite(to)
	}
	if out.packs[i].Add(message); out.packs[i].Size() >= maxPack {
		out.queuePacks()
	}
}

// SendForSlots is SendSmall for a message that stands for one about each of so many slots. Those count in how dense the traffic is.
func (out *Batch) SendForSlots(to uint32, message []byte, slots int) {
	out.SendSmall(to, message)
	out.messages += slots - 1
}

func (out *Batch) queuePacks() {
	for i := range out.packs {
		p := &out.packs[i]
		out.outbox.network.SendPack(p.to, &p.Pack)
		p.Clear()
	}
	out.packs = out.packs[:0]
}

func (out *Batch) needWrite(to uint32) {
	if !slices.Contains(out.peers, to) {
		out.peers = append(out.peers, to)
	}
}

// Now returns the time at which the batch was first asked for it, which spares its other events the clock.
func (out *Batch) Now() time.Time {
	if out.now.IsZero() {
		out.now = time.Now()
	}
	return out.now
}

// Reader returns a reader of a message, whose strings share memory with those of other messages. They stay valid, but
// one that is kept for long should be cloned.
func (out *Batch) Reader(message []byte) wire.Reader { return sharingReader(&out.texts, message) }

// ReaderOfWrite is Reader for a message whose strings will wait for a flush. Those share memory only with their like, so
// that a stalled disk holds on to no more than was counted for it.
func (out *Batch) ReaderOfWrite(message []byte) wire.Reader {
	return sharingReader(&out.writes, message)
}

func sharingReader(chunk *strings.Builder, message []byte) wire.Reader {
	if len(message) > textChunk/4 {
		return wire.NewSharingReader(message, string(message))
	}
	if chunk.Cap()-chunk.Len() < len(message) {
		chunk.Reset()
		chunk.Grow(textChunk)
	}
	chunk.Write(message)
	return wire.NewSharingReader(message, chunk.String()[chunk.Len()-len(message):])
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

// Flushed says that the output batch holds the replies of a flush.
func (out *Batch) Flushed() { out.flushed = true }

func (out *Batch) deliverAnswers() {
	// A refusal makes its call try elsewhere, which may add to out.answers.
	for out.delivered < len(out.answers) {
		i, d := out.delivered, out.answers[out.delivered]
		out.delivered++
		d.to.Answered(out, d.answers)
		clear(d.answers)
		out.answers[i] = delivery{answers: d.answers[:0]}
	}
}

// End lets the output batch's output go. It must be called with no lock held, unless the batch has only sent messages.
func (out *Batch) End() {
	out.deliverAnswers()
	if len(out.RunBits) > 0 {
		out.RunSender.SendBits(out)
		out.RunBits, out.RunSender = out.RunBits[:0], nil
	}
	if out.queuePacks(); len(out.peers) > 0 || out.flusher != nil || out.flushed || out.timed {
		out.outbox.release(out)
	}
	out.open.Add(-1)
	out.peers, out.answers, out.delivered, out.messages = out.peers[:0], out.answers[:0], 0, 0
	out.outbox, out.now, out.flusher, out.flushed, out.timed = nil, time.Time{}, nil, false, false
	outputBatches.Put(out)
}
