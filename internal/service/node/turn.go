package node

import (
	"slices"
	"sync"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/service/peer"
)

// turn gathers the output of a burst of events on one goroutine, so that the
// burst costs one write to each peer and one wake-up of the flusher.
type turn struct {
	node    *Node
	scratch []byte
	peers   []uint32 // those with messages queued
	answers []delivery
	flusher *flusher // set if it has urgent work
	flushed bool     // this is the turn that ends a flush
}

type delivery struct {
	asker   asker
	outcome replica.Outcome
	value   string
}

var turns = sync.Pool{New: func() any { return new(turn) }}

func (n *Node) begin() *turn {
	t := turns.Get().(*turn)
	t.node = n
	return t
}

// end must be called with no lock held.
func (t *turn) end() {
	// A refusal makes its call try elsewhere, which may add to t.answers.
	for i := 0; i < len(t.answers); i++ {
		d := t.answers[i]
		d.asker.answered(t, d.outcome, d.value)
	}
	if len(t.peers) > 0 || t.flusher != nil || t.flushed {
		t.node.outbox.release(t)
	}
	clear(t.answers)
	*t = turn{scratch: t.scratch, peers: t.peers[:0], answers: t.answers[:0]}
	turns.Put(t)
}

// send queues a message that was built on t.scratch.
func (t *turn) send(to uint32, lane peer.Lane, message []byte) {
	t.scratch = message[:0]
	t.node.peers.Send(to, lane, message)
	if !slices.Contains(t.peers, to) {
		t.peers = append(t.peers, to)
	}
}
