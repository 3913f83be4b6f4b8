package host

import (
	"context"
	"errors"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A roll call finds out who hears this node now, which an attestation needs: see [replica.Attestation.Backed]. Its questions and
// answers say nothing. They only have to pass the gates of both nodes (stamps.go).

const topicRollCall = "roll-call"

// noStamps is the answer of a node that has compared none, since its store is not open.
const noStamps = "no stamps"

var errUnbacked = errors.New("no majority of its group answers it")

func (n *machine) answerRollCall([]byte) ([]byte, error) {
	if n.gate.book.Load() == nil {
		return []byte(noStamps), nil
	}
	return nil, nil
}

// RollCall serves the attestations that answer one question. It is not safe for concurrent use.
type RollCall struct {
	node *machine
	book *stampBook
	ctx  context.Context
	// End must be called, and gives up on the nodes that have yet to answer.
	End func()

	// answered has an entry for each node that was called.
	answered map[uint32]bool
	awaited  map[uint32]bool
	answers  chan mesh.Response
}

// CallRoll must come after the question, and before any attestation is taken for it. If those are for many groups,
// it calls all neighbours at once, so that the question waits for one round trip only.
func (rs *Replicas) CallRoll(manyGroups bool) *RollCall {
	n := rs.node
	c := &RollCall{node: n, book: n.gate.book.Load(), answered: map[uint32]bool{}, awaited: map[uint32]bool{}, answers: make(chan mesh.Response)}
	if c.ctx, c.End = context.WithCancel(context.Background()); manyGroups {
		for _, id := range n.Neighbours() {
			c.call(id)
		}
	}
	return c
}

func (c *RollCall) call(id uint32) {
	if _, called := c.answered[id]; called || id == c.node.ID || !c.node.Up(id) {
		return
	}
	c.answered[id], c.awaited[id] = false, true
	go func() {
		body, err := c.node.RPC.Ask(c.ctx, id, topicRollCall, nil)
		select {
		case c.answers <- mesh.Response{From: id, Body: body, Err: err}:
		case <-c.ctx.Done():
		}
	}()
}

// Back waits until an attestation is backed, and fails once it cannot be.
func (c *RollCall) Back(w replica.Attestation) error {
	for _, incarnation := range w.Epoch[:w.Epoch.Size()] {
		c.call(incarnation.Holder)
	}
	for !w.Backed(func(id uint32) bool { return c.answered[id] }) {
		if !w.Backed(func(id uint32) bool { return c.answered[id] || c.awaited[id] }) {
			return errUnbacked
		}
		got := <-c.answers
		c.answered[got.From], c.awaited[got.From] = got.Err == nil && string(got.Body) != noStamps, false
	}
	// The answers that come after a disproof pass the gate again.
	if c.book == nil || c.book != c.node.gate.book.Load() || c.book.disproved.Load() != nil {
		return errors.New("its store is opening")
	}
	return nil
}
