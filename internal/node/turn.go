package node

import (
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// FORMERLY package turn carries what a node's events cause: messages to peers, answers to
// callers, and a wake-up of the flusher.
//
// A goroutine that has events begins a [Turn], handles them all, and ends it. Only
// then, with no lock held, does anything leave, so a burst of events costs one write
// to each peer and one flush. The [Outbox] decides when a turn's writes go out.

// Turn gathers the output of a burst of events on one goroutine.
type Turn struct {
	outbox  *Outbox
	scratch []byte
	peers   []uint32 // those with messages queued
	answers []answer
	flusher Flusher // set if it has urgent work
}

// An Asker waits for a replica's answer: a local call, or another node.
type Asker interface {
	// Answered is called with no lock held.
	Answered(t *Turn, outcome replica.Outcome, value string)
}

// A Flusher makes the replicas' writes durable.
type Flusher interface{ Wake() }

type answer struct {
	to      Asker
	outcome replica.Outcome
	value   string
}

var turns = sync.Pool{New: func() any { return new(Turn) }}

// Begin begins a turn, which the same goroutine must end.
func (o *Outbox) Begin() *Turn {
	t := turns.Get().(*Turn)
	t.outbox = o
	return t
}

// Message begins a message in the turn's own buffer. Append the rest, and Send it
// before beginning another.
func (t *Turn) Message(tag byte) []byte { return append(t.scratch, tag) }

// Send queues a message for a node, and keeps its memory for the next.
func (t *Turn) Send(to uint32, lane peer.Lane, message []byte) {
	t.scratch = message[:0]
	t.outbox.network.Send(to, lane, message)
	if !slices.Contains(t.peers, to) {
		t.peers = append(t.peers, to)
	}
}

// Answer queues an answer.
func (t *Turn) Answer(to Asker, outcome replica.Outcome, value string) {
	t.answers = append(t.answers, answer{to, outcome, value})
}

// NeedFlush has f woken after the turn.
func (t *Turn) NeedFlush(f Flusher) { t.flusher = f }

// End lets the turn's output go. It must be called with no lock held.
func (t *Turn) End() {
	// A refusal makes its call try elsewhere, which may add to t.answers.
	for i := 0; i < len(t.answers); i++ {
		a := t.answers[i]
		a.to.Answered(t, a.outcome, a.value)
	}
	if len(t.peers) > 0 || t.flusher != nil {
		t.outbox.release(t)
	}
	clear(t.answers)
	*t = Turn{scratch: t.scratch, peers: t.peers[:0], answers: t.answers[:0]}
	turns.Put(t)
}
