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
		reply.BadRequest.Because("this is the Go client's stream, in the format %s; use a client of this release, or /v1/batch", stream.Protocol).ServeHTTP(w, r)
		return
	}
	conn, err := stream.Accept(w, s.Node.Map().Cluster.String())
	if err != nil {
		return // the client has gone
	}
	defer conn.Close()
	defer context.AfterFunc(s.Stopping, conn.Close)()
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
			s.serveCall(conn, burst, from, &calls[i])
		}
		burst.End()
	}
}

func (s *Service) serveCall(conn *stream.NodeEnd, burst gate.Burst, from gate.Caller, call *stream.Call) {
	id := call.ID
	if call.Kind == stream.GetMap {
		m := s.Node.Map()
		conn.Send(stream.Reply{ID: id, Outcome: stream.Decided, Value: string(m.Marshal()), MapVersion: m.Version})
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
		conn.Send(out)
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
	case p.Kind == reply.Overloaded:
		return stream.Reply{Outcome: stream.Overloaded}
	case p.Kind == reply.Forbidden || p.Kind == reply.Unauthenticated:
		return stream.Reply{Outcome: stream.Denied, Value: p.Detail}
	default:
		return stream.Reply{Outcome: stream.Invalid, Value: p.Detail}
	}
}
