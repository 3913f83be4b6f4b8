package mesh

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/peer"
)

// RPCs carry the questions between nodes that no decision waits for, such as an operator's. Each is answered on a
// goroutine of its own. Topics are strings, so a release can add one, and an older node replies that it does not
// know it.

const (
	// RPCTimeout is how long a node has to answer before it is taken for down.
	RPCTimeout = 1500 * time.Millisecond
	// maxRPCs bounds the questions of one topic that a node answers at once for the other nodes, and likewise for itself.
	// So a disk that hangs holds only so many threads, and questions that wait keep no other topic from being answered.
	maxRPCs = 256
	// maxAsked is how many nodes AskAll asks at once. Each may cost a handshake, and too many of those would make answers late.
	maxAsked = 128
	// maxUrgentResponse is the size from which an answer would delay the votes behind it.
	maxUrgentResponse = 32 << 10
)

var (
	ErrSilent = errors.New("it does not answer")
	// ErrDropped, from a handler, sends another node no answer. That node then waits before it asks again.
	ErrDropped = errors.New("it has too many such questions in hand")
)

// An RPCHandler answers the questions of one topic.
type RPCHandler func(question []byte) ([]byte, error)

// RPC asks one node's questions, and answers those of the others.
type RPC struct {
	mesh *Mesh

	handlers sync.Map // topic -> RPCHandler, BulkHandler or Listener
	waiting  sync.Map // id -> chan response
	places   sync.Map // placesKey -> chan struct{}
}

type placesKey struct {
	topic string
	own   bool
}

// placesOf has an element for each question of a topic that is being answered, for this node or for the others.
func (rpc *RPC) placesOf(topic string, own bool) chan struct{} {
	key := placesKey{own: own}
	if _, known := rpc.handlers.Load(topic); known {
		key.topic = topic
	}
	places, made := rpc.places.Load(key)
	if !made {
		places, _ = rpc.places.LoadOrStore(key, make(chan struct{}, maxRPCs))
	}
	return places.(chan struct{})
}

// response is the answer to a question.
type response struct {
	body []byte
	err  error
}

// Handle makes f the handler of a topic.
func (rpc *RPC) Handle(topic string, f RPCHandler) { rpc.handlers.Store(topic, f) }

// A BulkHandler is an RPCHandler for a stream of large answers. It appends each to an empty buffer, and keeps none.
type BulkHandler func(to, question []byte) ([]byte, error)

// HandleBulk makes f the handler of a topic.
func (rpc *RPC) HandleBulk(topic string, f BulkHandler) { rpc.handlers.Store(topic, f) }

// A Listener takes what is told on a topic. It runs on the link's reader and must not block. So it needs no place, and no burst is dropped.
type Listener func(message []byte)

// Listen makes f the listener of a topic, which answers no question.
func (rpc *RPC) Listen(topic string, f Listener) { rpc.handlers.Store(topic, f) }

// spareBuffers are for large answers. A refill would otherwise have both its ends collect garbage every second.
var spareBuffers sync.Pool

func spareBuffer() []byte {
	if b, ok := spareBuffers.Get().(*[]byte); ok {
		return (*b)[:0]
	}
	return nil
}

// bufferFor returns an empty buffer, which is a spare one if it is to hold much.
func bufferFor(size int) []byte {
	if size <= maxUrgentResponse {
		return []byte{}
	}
	return spareBuffer()
}

// Recycle takes back the memory of an answer, of which no part may be used again. Calling it is optional.
func Recycle(answer []byte) {
	if cap(answer) > maxUrgentResponse {
		spareBuffers.Put(&answer)
	}
}

// Ask puts a question to a node, which may be this one. The node may still act on a question that was given up.
func (rpc *RPC) Ask(ctx context.Context, to uint32, topic string, question []byte) ([]byte, error) {
	return rpc.AskWhile(ctx, to, topic, question, func(waited time.Duration) bool { return waited < RPCTimeout })
}

// AskWhile is Ask, but waits for as long as patient says. It calls that some forty times a second.
func (rpc *RPC) AskWhile(ctx context.Context, to uint32, topic string, question []byte, patient func(waited time.Duration) bool) ([]byte, error) {
	arrived := make(chan response, 1)
	var vacancy chan struct{} // nil unless a question to this node waits for a place
	if to == rpc.mesh.ID {
		vacancy = rpc.placesOf(topic, true)
	} else {
		id := rand.Uint64()
		rpc.waiting.Store(id, arrived)
		defer rpc.waiting.Delete(id)
		out := rpc.mesh.Outbox.Begin()
		out.Send(to, peer.Urgent, rpcRequest(out, id, topic, question))
		out.End()
	}

	for asked := time.Now(); ; {
		select {
		case vacancy <- struct{}{}:
			go rpc.serveSelf(vacancy, topic, slices.Clone(question), arrived)
			vacancy = nil
		case f := <-arrived:
			return f.body, f.err
		case <-ctx.Done():
			return nil, ErrSilent
		case <-time.After(peer.Beat / 10):
			if to != rpc.mesh.ID && !rpc.mesh.Up(to) || !patient(time.Since(asked)) {
				return nil, ErrSilent
			}
		}
	}
}

// serveSelf keeps its place until the handler returns, even if the asker has given up.
func (rpc *RPC) serveSelf(places <-chan struct{}, topic string, question []byte, arrived chan<- response) {
	body, _, err := rpc.answer(topic, question)
	<-places
	arrived <- response{body, err}
}

func rpcRequest(out *Batch, id uint64, topic string, question []byte) []byte {
	return wire.AppendString(wire.AppendString(wire.AppendWord(out.Message(TagRPCRequest), id), topic), string(question))
}

// AskAll puts a question to several nodes at once, and returns the answers of those that gave one.
func (rpc *RPC) AskAll(ctx context.Context, nodes []uint32, topic string, question []byte) map[uint32][]byte {
	answers := map[uint32][]byte{}
	for _, got := range rpc.AskEach(ctx, nodes, topic, question) {
		if got.Err == nil {
			answers[got.From] = got.Body
		}
	}
	return answers
}

// Response is one node's answer to an RPC.
type Response struct {
	From uint32
	Body []byte
	Err  error
}

// AskEach returns each node's answer or failure, in the order of the nodes.
func (rpc *RPC) AskEach(ctx context.Context, nodes []uint32, topic string, question []byte) []Response {
	var asking sync.WaitGroup
	answers, places := make([]Response, len(nodes)), make(chan struct{}, maxAsked)
	for i, id := range nodes {
		places <- struct{}{}
		asking.Go(func() {
			body, err := rpc.Ask(ctx, id, topic, question)
			<-places
			answers[i] = Response{id, body, err}
		})
	}
	asking.Wait()
	return answers
}

// answer also reports whether the body may be recycled.
func (rpc *RPC) answer(topic string, question []byte) (body []byte, spare bool, err error) {
	f, known := rpc.handlers.Load(topic)
	if !known {
		return nil, false, fmt.Errorf("it cannot answer for %q; it is starting, or runs an older release", topic)
	}
	switch f := f.(type) {
	case BulkHandler:
		body, err = f(spareBuffer(), question)
		return body, true, err
	case Listener:
		f(question)
		return nil, false, nil
	}
	body, err = f.(RPCHandler)(question)
	return body, false, err
}

// Receive acts on a question or on its answer. Both are an id and two
// strings: the topic and the question, or an error and the answer.
func (rpc *RPC) Receive(from uint32, tag byte, r *wire.Reader) error {
	id, text, body := r.Word(), r.Text(), r.Bytes()
	if err := r.Finish(); err != nil {
		return err
	}
	if body = append(bufferFor(len(body)), body...); tag == TagRPCResponse {
		rpc.deliver(id, text, body)
		return nil
	}
	handler, _ := rpc.handlers.Load(text)
	if listener, listens := handler.(Listener); listens {
		listener(body)
		return nil
	}
	places := rpc.placesOf(text, false)
	select {
	case places <- struct{}{}:
		go func() {
			rpc.serve(from, id, text, body)
			<-places
		}()
	default: // drop the question, as the network might have
	}
	return nil
}

func (rpc *RPC) serve(from uint32, id uint64, topic string, question []byte) {
	var failure string
	body, spare, err := rpc.answer(topic, question)
	if spare {
		defer Recycle(body)
	}
	if id == 0 || errors.Is(err, ErrDropped) { // with the id 0 it was only told
		return
	} else if err != nil {
		failure = err.Error()
	}
	lane := peer.Urgent
	if len(body) > maxUrgentResponse {
		lane = peer.Bulk
	}
	out := rpc.mesh.Outbox.Begin()
	defer out.End()
	b := wire.AppendString(wire.AppendWord(append(bufferFor(len(body)), TagRPCResponse), id), failure)
	b = append(wire.AppendUint(b, uint64(len(body))), body...)
	scratch := out.scratch
	out.Send(from, lane, b)
	out.scratch = scratch // in place of b
	Recycle(b)
}

func (rpc *RPC) deliver(id uint64, failure string, body []byte) {
	f := response{body: body}
	if failure != "" {
		f = response{err: errors.New(failure)}
	}
	if arrived, ok := rpc.waiting.LoadAndDelete(id); ok {
		arrived.(chan response) <- f
	}
}

// Tell sends a question whose answer nobody waits for.
func (rpc *RPC) Tell(out *Batch, to uint32, topic string, question []byte) {
	out.Send(to, peer.Urgent, rpcRequest(out, 0, topic, question))
}

// TellInBulk is Tell for what no vote should wait behind.
func (rpc *RPC) TellInBulk(out *Batch, to uint32, topic string, question []byte) {
	if to == rpc.mesh.ID {
		_, _, _ = rpc.answer(topic, question)
	} else {
		out.Send(to, peer.Bulk, rpcRequest(out, 0, topic, question))
	}
}
