package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// FORMERLY package inquiry puts questions to other nodes that no decision waits for, such as
// an operator's. Each is answered on a goroutine of its own. Topics have names, so
// a release can add one, and an older node says that it does not know it.

const (
	// patience is how long a node has to answer before it is taken for down.
	patience = 1500 * time.Millisecond
	// maxInquiries bounds those that a node works on at once.
	maxInquiries = 256
	// maxAsked is how many nodes AskAll asks at once. It is below the number of
	// links that a node keeps to strangers, so none closes before its answer.
	maxAsked = 128
	// maxUrgentResponse is the size from which an answer would delay the votes behind it.
	maxUrgentResponse = 32 << 10
)

var errSilent = errors.New("it does not answer")

// A Handler answers the inquiries of one topic.
type RPCHandler func(question []byte) ([]byte, error)

// RPC asks one node's questions, and answers those of the others.
type RPC struct {
	self   uint32
	outbox *Outbox
	up     func(node uint32) bool

	handlers sync.Map // topic -> Handler
	waiting  sync.Map // id -> chan response
	serving  atomic.Int64
}

// NewRPC returns the desk of a node. It stops waiting for one whose link is not up.
func NewRPC(self uint32, outbox *Outbox, up func(node uint32) bool) *RPC {
	return &RPC{self: self, outbox: outbox, up: up}
}

// response is the answer to an inquiry.
type response struct {
	body []byte
	err  error
}

// Handle has f answer this node's inquiries about a topic.
func (d *RPC) Handle(topic string, f RPCHandler) { d.handlers.Store(topic, f) }

// Ask puts a question to a node, which may be this one.
func (d *RPC) Ask(ctx context.Context, to uint32, topic string, question []byte) ([]byte, error) {
	if to == d.self {
		return d.answer(topic, question)
	}
	id, arrived := rand.Uint64(), make(chan response, 1)
	d.waiting.Store(id, arrived)
	defer d.waiting.Delete(id)

	out := d.outbox.Begin()
	b := wire.AppendString(wire.AppendWord(out.Message(TagInquiry), id), topic)
	out.Send(to, peer.Urgent, wire.AppendString(b, string(question)))
	out.End()

	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		select {
		case f := <-arrived:
			return f.body, f.err
		case <-ctx.Done():
			return nil, errSilent
		case <-time.After(peer.Beat / 10):
			if !d.up(to) {
				return nil, errSilent
			}
		}
	}
}

// AskAll asks many nodes about a topic, and returns the answers that came.
func (d *RPC) AskAll(ctx context.Context, nodes []uint32, topic string) map[uint32][]byte {
	var mu sync.Mutex
	var asking sync.WaitGroup
	answers, places := map[uint32][]byte{}, make(chan struct{}, maxAsked)
	for _, id := range nodes {
		places <- struct{}{}
		asking.Go(func() {
			answer, err := d.Ask(ctx, id, topic, nil)
			<-places
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			}
		})
	}
	asking.Wait()
	return answers
}

func (d *RPC) answer(topic string, question []byte) ([]byte, error) {
	f, known := d.handlers.Load(topic)
	if !known {
		return nil, fmt.Errorf("it cannot answer for %q; it is starting, or runs an older release", topic)
	}
	return f.(RPCHandler)(question)
}

// Receive acts on a question or on its answer. Both are an id and two
// strings: the topic and the question, or an error and the answer.
func (d *RPC) Receive(from uint32, tag byte, r *wire.Reader) error {
	id, text, body := r.Word(), r.Text(), []byte(r.Text())
	if err := r.Finish(); err != nil {
		return err
	}
	if tag == TagResponse {
		d.deliver(id, text, body)
	} else if d.serving.Add(1) > maxInquiries {
		d.serving.Add(-1) // as if it were lost
	} else {
		go d.serve(from, id, text, body)
	}
	return nil
}

func (d *RPC) serve(from uint32, id uint64, topic string, question []byte) {
	defer d.serving.Add(-1)
	var failure string
	body, err := d.answer(topic, question)
	if err != nil {
		failure = err.Error()
	}
	lane := peer.Urgent
	if len(body) > maxUrgentResponse {
		lane = peer.Bulk
	}
	out := d.outbox.Begin()
	defer out.End()
	b := wire.AppendString(wire.AppendWord([]byte{TagResponse}, id), failure)
	out.Send(from, lane, wire.AppendString(b, string(body)))
}

func (d *RPC) deliver(id uint64, failure string, body []byte) {
	f := response{body: body}
	if failure != "" {
		f = response{err: errors.New(failure)}
	}
	if arrived, ok := d.waiting.LoadAndDelete(id); ok {
		arrived.(chan response) <- f
	}
}
