package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/server/edge"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// This file is the node's end of the Go client's stream, whose format is in package stream.

// clientStream turns one stream's calls into requests for the gate, and their results into replies.
type clientStream struct {
	*api
	deliver func(stream.Reply)
	from    credentials
	// Memory is reserved for each call until it ends, and for each reply until it is written.
	calls, replies *edge.Reservation
	waits          sync.Map       // the function that cancels each read that waits, by its id
	waiting        sync.WaitGroup // their goroutines
	closed         atomic.Bool
	unread         time.Duration // how long the calls that are being served have waited in the socket
}

// serveStream takes r's connection over, and has it served until the client hangs up or the node
// stops. A stop cuts it off at once: the client then takes its calls to other nodes,
// which is quicker than any grace.
func (a *api) serveStream(w http.ResponseWriter, r *http.Request) {
	if !stream.Requested(r) {
		problem.BadRequest.Because("this is the Go client's stream, and needs the header \"Upgrade: %s\"; a proxy may have dropped it, or the client is of another release", stream.Protocol).ServeHTTP(w, r)
		return
	}
	x := exchangeOf(r.Context())
	x.memory.Shrink(requestBytes) // an idle stream is bounded by the limit on connections, and needs no reservation
	s := &clientStream{api: a, from: x.from, calls: &x.memory, replies: x.memory.Sibling()}
	s.from.meant = access.Binding{Cluster: w.Header().Get(access.ClusterHeader), Identity: w.Header().Get(access.IdentityHeader)} // for the stream's life; its client checks them
	conn, err := stream.Accept(w, s.from.meant)
	if err != nil {
		return // the client has gone
	}
	s.deliver = conn.Send
	conn.SendBy(x.conn.Sender, func(bytes int) { s.replies.Shrink(replyCopies * bytes) })
	x.conn.Switch()
	session := &streamSession{clientStream: s, socket: x.conn, conn: conn}
	session.open, session.cancel = context.WithCancel(r.Context())
	context.AfterFunc(session.open, conn.Close)
	session.unwatch = context.AfterFunc(a.gate.stopping, conn.Close)
	go x.conn.Serve(session)
}

// streamSession is the [edge.Session] of a stream.
type streamSession struct {
	*clientStream
	socket  *edge.Conn
	conn    *stream.NodeEnd
	open    context.Context
	cancel  func()
	unwatch func() bool

	heard         atomic.Bool   // since the last tick
	idle, checked time.Duration // for how long nothing has been heard, and the credential not been checked, by the ticks
}

func (s *streamSession) Read() (rests bool) {
	for s.serveBurst() {
		if s.socket.Drained() && s.conn.Rest() {
			return true
		}
	}
	return false
}

func (s *streamSession) Tick() {
	if s.idle, s.checked = s.idle+h2.Tick, s.checked+h2.Tick; s.heard.Swap(false) {
		s.idle, s.checked = 0, 0
	}
	lapsed := false
	if s.checked >= edge.RecheckPeriod-h2.Tick {
		s.checked, lapsed = 0, s.gate.checkNow(s.from, identified, "") != nil
	}
	if lapsed || s.idle >= edge.IdleTimeout {
		s.cancel()
	}
}

func (s *streamSession) Close() {
	s.closed.Store(true)
	s.socket.EndBatch()
	s.cancel()
	s.unwatch()
	s.conn.Close()
	s.replies.Release()
	s.waiting.Wait() // or other streams would be given the memory that these goroutines still hold
	s.calls.Release()
}

// serveBurst waits for calls and begins them. It reports whether the stream goes on.
func (s *streamSession) serveBurst() bool {
	s.conn.AwaitRoom(s.socket.Leave)
	calls, err := s.conn.Receive()
	if err != nil {
		return false
	}
	if s.gate.checkNow(s.from, identified, stream.Path) != nil {
		return false // the client dials again, perhaps with a newer credential
	}
	if slices.ContainsFunc(calls, func(c stream.Call) bool { return c.Kind == stream.GetMap }) {
		s.socket.Leave() // a large cluster's map takes long to write
	}
	s.heard.Store(true)
	s.socket.ResetReceived()
	burst := burstOf(s.socket)
	s.unread = s.socket.Stale(mesh.Patience, burst.burst.Began())
	for i := range calls {
		s.socket.NoteValue(len(calls[i].Value))
		s.serveCall(s.open, burst, &calls[i])
	}
	s.socket.EndBatch()
	return true
}

// servePosted answers one call that came as a request of its own.
func (a *api) servePosted(w http.ResponseWriter, r *http.Request) {
	call, err := stream.ReadPosted(r)
	if errors.Is(err, problem.ErrOverloaded) {
		problem.ErrOverloaded.ServeHTTP(w, r)
		return
	}
	if err != nil {
		problem.BadRequest.Because("%v", err).ServeHTTP(w, r)
		return
	}
	if call.Kind == stream.Cancel { // which has no reply to end the request
		problem.BadRequest.Because("only a call on a stream can be cancelled").ServeHTTP(w, r)
		return
	}
	x, replies := exchangeOf(r.Context()), make(chan stream.Reply, 1)
	s := &clientStream{api: a, from: x.from, calls: &x.memory, replies: &x.memory, deliver: func(out stream.Reply) { replies <- out }}
	burst := a.gate.beginBurst()
	s.serveCall(r.Context(), burst, &call)
	burst.End()
	select {
	case out := <-replies:
		stream.WritePosted(w, out)
	case <-r.Context().Done():
	}
}

func (s *clientStream) serveCall(open context.Context, burst *gateBurst, call *stream.Call) {
	id := call.ID
	switch {
	case call.Kind == stream.GetMap:
		m := s.node.Map()
		s.send(stream.Reply{ID: id, Outcome: stream.Decided, Value: string(m.Marshal()), MapVersion: m.Version})
		return
	case call.Kind == stream.Ping.Kind && call.Slot == stream.Ping.Slot:
		s.send(stream.Reply{ID: id, Outcome: stream.Undecided, MapVersion: s.node.Map().Version})
		return
	case call.Kind == stream.Cancel:
		if cancel, waiting := s.waits.Load(id); waiting {
			cancel.(context.CancelFunc)()
		}
		return
	}
	req := node.Request{
		Slot:     call.Slot,
		Propose:  call.Kind == stream.Propose,
		Proposal: paxos.Proposal{Key: call.Key, Value: call.Value},
		Direct:   call.Direct,
		Unread:   s.unread,
	}
	if call.Timeout > 0 {
		req.Deadline = burst.burst.Began().Add(call.Timeout - s.unread)
	}
	size := callBytes + bodyCopies*(len(call.Slot)+len(call.Key)+len(call.Value))
	if call.Kind == stream.Read && call.Wait > 0 {
		req.Wait, size = call.Wait, size+waitBytes
	}
	if call.Trace != nil {
		size += len(call.Trace.Parent) + len(call.Trace.RequestID)
	}
	if !s.calls.Grow(size) {
		s.send(stream.Reply{ID: id, Outcome: stream.Overloaded, MapVersion: s.node.Map().Version})
		return
	}
	c := streamCalls.Get().(*streamCall)
	*c = streamCall{stream: s, id: id, bytes: size, named: call.Trace}
	switch {
	case call.Kind == stream.Probe:
		s.probe(call.Slot, c)
	case req.Wait > 0:
		ctx, cancel := context.WithTimeout(open, cmp.Or(call.Timeout, 2*stream.MaxWait))
		s.waits.Store(id, cancel)
		s.waiting.Add(1)
		go func(req node.Request) {
			defer s.waiting.Done()
			defer cancel()
			defer s.waits.Delete(id)
			c.Answer(s.gate.ask(ctx, s.from, req, c.bytes))
		}(req)
	default:
		burst.Submit(s.from, req, c)
	}
}

// probe reads a slot only to show that the node can. It needs no right, since its answer is the same whatever the
// slot holds.
func (s *clientStream) probe(slot string, to Answerer) {
	req := node.Request{Slot: slot, Direct: true}
	if checkLimits(req) != nil || !strings.HasPrefix(slot, stream.ProbePrefix) {
		to.Answer(node.Result{}, problem.BadName.Because("a probe is for a slot under %s", stream.ProbePrefix))
		return
	}
	s.node.Submit(req, func(result node.Result) {
		if result.Outcome == node.Sealed || result.Outcome == node.Retired { // as in a cluster that was sealed whole
			result.Outcome = node.Undecided
		}
		to.Answer(node.Result{Outcome: node.Undecided, Reason: result.Reason}, s.gate.refusal(req, result))
	})
}

// streamCall is the [Answerer] of one call on a stream.
type streamCall struct {
	stream *clientStream
	id     uint64
	bytes  int // that it has reserved
	named  *stream.Trace
}

var streamCalls = sync.Pool{New: func() any { return new(streamCall) }}

func (c *streamCall) Gone() bool { return c.stream.closed.Load() }

func (c *streamCall) Answer(result node.Result, p *problem.Problem) {
	s, reply := c.stream, toReply(result, p)
	reply.ID, reply.MapVersion = c.id, s.node.Map().Version
	s.calls.Shrink(c.bytes)
	*c = streamCall{}
	streamCalls.Put(c)
	s.send(reply)
}

// send queues a reply, or a refusal if there is no room for its value. Replies
// without a value need no reservation, since AwaitRoom bounds them.
func (s *clientStream) send(reply stream.Reply) {
	if !s.replies.Grow(replyCopies * len(reply.Value)) {
		reply.Outcome, reply.Value = stream.Overloaded, ""
	}
	s.deliver(reply)
}

func toReply(result node.Result, p *problem.Problem) stream.Reply {
	switch {
	case p == nil && result.Outcome == node.Won:
		return stream.Reply{Outcome: stream.Won, Value: result.Value}
	case p == nil && result.Outcome == node.Undecided:
		return stream.Reply{Outcome: stream.Undecided, Value: result.Value}
	case p == nil:
		return stream.Reply{Outcome: stream.Decided, Value: result.Value}
	case p.Kind == problem.Unavailable && result.Outcome != node.Unavailable: // the gate has refused, and not the node
		return stream.Reply{Outcome: stream.Unavailable, Value: p.Detail}
	case p.Kind == problem.Unavailable:
		// The client words its own advice, and sheds by the thousand.
		return stream.Reply{Outcome: stream.Unavailable, Value: result.Reason}
	case p.Kind == problem.Conflict:
		return stream.Reply{Outcome: stream.Conflict, Value: p.Detail}
	case p.Kind == problem.Sealed:
		return stream.Reply{Outcome: stream.Sealed}
	case p.Kind == problem.Retired:
		return stream.Reply{Outcome: stream.Retired}
	case p.Kind == problem.Overloaded:
		return stream.Reply{Outcome: stream.Overloaded}
	case p.Kind == problem.Unauthenticated: // the stream is about to be closed, and the client's next may have a renewed credential
		return stream.Reply{Outcome: stream.Unavailable, Value: p.Detail}
	case p.Kind == problem.Forbidden:
		return stream.Reply{Outcome: stream.Denied, Value: p.Detail}
	default:
		return stream.Reply{Outcome: stream.Invalid, Value: p.Detail}
	}
}
