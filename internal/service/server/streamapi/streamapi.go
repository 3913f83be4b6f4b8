// Package streamapi is the node's end of the Go client's stream, whose format is in
// package stream. It turns calls into requests for the gate, and results into replies.
package streamapi

import (
	"context"
	"net/http"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
	"github.com/verdict-project/verdict/internal/service/stream"
)

// Service answers the calls of Go clients.
type Service struct {
	Node *node.Node
	Gate *gate.Gate
	// Stopping ends when the node begins to stop.
	Stopping context.Context
}

// Serve takes r's connection over, and serves it until the client hangs up or the node
// stops. A stop cuts it off at once: the client then takes its calls to other nodes,
// which is quicker than any grace.
func (s *Service) Serve(from gate.Caller, w http.ResponseWriter, r *http.Request) {
	if !stream.Requested(r) {
		reply.BadRequest.Because("this is the Go client's stream, and needs the header \"Upgrade: %s\"; a proxy may have dropped it, or the client is of another release", stream.Protocol).ServeHTTP(w, r)
		return
	}
	conn, err := stream.Accept(w, s.Node.Map().Cluster.String())
	if err != nil {
		return // the client has gone
	}
	defer conn.Close()
	defer context.AfterFunc(s.Stopping, conn.Close)()
	send := conn.Send
	for deadline := time.Now(); ; {
		if time.Until(deadline) < port.IdleTimeout/2 {
			deadline = time.Now().Add(port.IdleTimeout)
			conn.SetReadDeadline(deadline)
		}
		conn.AwaitRoom()
		calls, err := conn.Receive()
		if err != nil {
			return
		}
		if _, lapsed := s.Gate.Identify(from); lapsed != nil {
			return // the client dials again, perhaps with a newer credential
		}
		burst := s.Gate.Burst()
		for i := range calls {
			s.serveCall(send, burst, from, &calls[i])
		}
		burst.End()
	}
}

// ServePosted answers one call that came as a request of its own.
func (s *Service) ServePosted(from gate.Caller, w http.ResponseWriter, r *http.Request) {
	cluster := s.Node.Map().Cluster.String()
	call, err := stream.ReadPosted(r, cluster)
	if err != nil {
		reply.BadRequest.Because("%v", err).ServeHTTP(w, r)
		return
	}
	replies := make(chan stream.Reply, 1)
	burst := s.Gate.Burst()
	s.serveCall(func(out stream.Reply) { replies <- out }, burst, from, &call)
	burst.End()
	select {
	case out := <-replies:
		stream.WritePosted(w, cluster, out)
	case <-r.Context().Done():
	}
}

func (s *Service) serveCall(send func(stream.Reply), burst gate.Burst, from gate.Caller, call *stream.Call) {
	id := call.ID
	if call.Kind == stream.GetMap {
		m := s.Node.Map()
		send(stream.Reply{ID: id, Outcome: stream.Decided, Value: string(m.Marshal()), MapVersion: m.Version})
		return
	}
	req := node.Request{
		Slot:     call.Slot,
		Propose:  call.Kind == stream.Propose,
		Proposal: paxos.Proposal{Key: call.Key, Value: call.Value},
		Wait:     call.Wait,
		Direct:   call.Direct,
	}
	answer := func(result node.Result, p *reply.Problem) {
		out := toReply(result, p)
		out.ID, out.MapVersion = id, s.Node.Map().Version
		send(out)
	}
	if call.Kind == stream.Probe {
		burst.Probe(call.Slot, answer)
	} else {
		burst.Submit(from, req, answer)
	}
}

func toReply(result node.Result, p *reply.Problem) stream.Reply {
	switch {
	case p == nil && result.Outcome == node.Won:
		return stream.Reply{Outcome: stream.Won, Value: result.Value}
	case p == nil && result.Outcome == node.Undecided:
		return stream.Reply{Outcome: stream.Undecided, Value: result.Value}
	case p == nil:
		return stream.Reply{Outcome: stream.Decided, Value: result.Value}
	case p.Kind == reply.Unavailable:
		// The client words its own advice, and sheds by the thousand.
		return stream.Reply{Outcome: stream.Unavailable, Value: result.Reason}
	case p.Kind == reply.Conflict:
		return stream.Reply{Outcome: stream.Conflict, Value: p.Detail}
	case p.Kind == reply.Overloaded:
		return stream.Reply{Outcome: stream.Overloaded}
	case p.Kind == reply.Forbidden || p.Kind == reply.Unauthenticated:
		return stream.Reply{Outcome: stream.Denied, Value: p.Detail}
	default:
		return stream.Reply{Outcome: stream.Invalid, Value: p.Detail}
	}
}
