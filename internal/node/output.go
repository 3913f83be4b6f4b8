package node

import (
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// An output batch carries what a node's events cause: messages to peers, answers to
// callers, and a wake-up of the flusher.
//
// A goroutine that has events begins an [OutputBatch], handles them all, and ends it. Only
// then, with no lock held, does anything leave, so a burst of events costs one write
// to each peer and one flush. The [Outbox] decides when an output batch's writes go out.

// OutputBatch gathers the output of a burst of events on one goroutine.
type OutputBatch struct {
	outbox  *Outbox
	scratch []byte
	peers   []uint32 // those with messages queued
	answers []answer
	flusher Flusher // set if it has urgent work
}

// An Asker waits for a replica's answer: a local call, or another node.
type Asker interface {
	// Answered is called with no lock held.
	Answered(out *OutputBatch, outcome replica.Outcome, value string)
}

// A Flusher makes the replicas' writes durable.
type Flusher interface{ Wake() }

type answer struct {
	to      Asker
	outcome replica.Outcome
	value   string
}

var outputBatches = sync.Pool{New: func() any { return new(OutputBatch) }}

// Begin begins an output batch, which the same goroutine must end.
func (o *Outbox) Begin() *OutputBatch {
	out := outputBatches.Get().(*OutputBatch)
	out.outbox = o
	return out
}

// Message begins a message in the output batch's own buffer. Append the rest, and Send it
// before beginning another.
func (out *OutputBatch) Message(tag byte) []byte { return append(out.scratch, tag) }

// Send queues a message for a node, and keeps its memory for the next.
func (out *OutputBatch) Send(to uint32, lane peer.Lane, message []byte) {
	out.scratch = message[:0]
	out.outbox.network.Send(to, lane, message)
	if !slices.Contains(out.peers, to) {
		out.peers = append(out.peers, to)
	}
}

// Answer queues an answer.
func (out *OutputBatch) Answer(to Asker, outcome replica.Outcome, value string) {
	out.answers = append(out.answers, answer{to, outcome, value})
}

// NeedFlush has f woken after the output batch.
func (out *OutputBatch) NeedFlush(f Flusher) { out.flusher = f }

// End lets the output batch's output go. It must be called with no lock held.
func (out *OutputBatch) End() {
	// A refusal makes its call try elsewhere, which may add to t.answers.
	for i := 0; i < len(out.answers); i++ {
		a := out.answers[i]
		a.to.Answered(out, a.outcome, a.value)
	}
	if len(out.peers) > 0 || out.flusher != nil {
		out.outbox.release(out)
	}
	clear(out.answers)
	*out = OutputBatch{scratch: out.scratch, peers: out.peers[:0], answers: out.answers[:0]}
	outputBatches.Put(out)
}
