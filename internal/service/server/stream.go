package server

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/stream"
)

// serveStream serves a Go client until it hangs up or the server stops. A stop
// cuts it off at once: the client then takes its calls to other nodes, which is
// quicker than any grace.
func (s *Server) serveStream(w http.ResponseWriter, r *http.Request) {
	if !stream.Requested(r) {
		badRequest.because("this is the Go client's stream, in the format %s; use a client of this release, or /v1/batch", stream.Protocol).ServeHTTP(w, r)
		return
	}
	conn, err := stream.Accept(w, s.node.Map().Cluster.String())
	if err != nil {
		return // the client has gone
	}
	defer conn.Close()
	defer context.AfterFunc(s.stopping, conn.Close)()
	from := httpCaller(r)
	for deadline := time.Now(); ; {
		if time.Until(deadline) < idleTimeout/2 {
			deadline = time.Now().Add(idleTimeout)
			conn.SetReadDeadline(deadline)
		}
		conn.AwaitRoom()
		calls, err := conn.Receive()
		if err != nil {
			return
		}
		if _, lapsed := s.identify(from); lapsed != nil {
			return // the client dials again, perhaps with a newer credential
		}
		burst := s.node.Burst()
		for i := range calls {
			s.serveCall(conn, burst, from, &calls[i])
		}
		burst.End()
	}
}

func (s *Server) serveCall(conn *stream.NodeEnd, burst node.Burst, from caller, call *stream.Call) {
	id := call.ID
	if call.Kind == stream.GetMap {
		m := s.node.Map()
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
	answer := func(result node.Result, p *problem) {
		reply := toReply(result, p)
		reply.ID, reply.MapVersion = id, s.node.Map().Version
		conn.Send(reply)
	}
	if call.Kind == stream.Probe {
		s.probe(burst, call.Slot, answer)
	} else {
		s.submit(burst, from, req, answer)
	}
}

// probe reads a slot only to show that the node can. It needs no right, since
// its answer is the same whatever the slot holds.
func (s *Server) probe(burst node.Burst, slot string, done func(node.Result, *problem)) {
	req := node.Request{Slot: slot, Direct: true}
	if check(req) != nil || !strings.HasPrefix(slot, stream.ProbePrefix) {
		done(node.Result{}, badName.because("a probe is for a slot under %s", stream.ProbePrefix))
		return
	}
	burst.Submit(req, func(result node.Result) {
		done(node.Result{Outcome: node.Undecided, Reason: result.Reason}, s.refusal(req, result))
	})
}

func toReply(result node.Result, p *problem) stream.Reply {
	switch {
	case p == nil && result.Outcome == node.Won:
		return stream.Reply{Outcome: stream.Won, Value: result.Value}
	case p == nil && result.Outcome == node.Undecided:
		return stream.Reply{Outcome: stream.Undecided}
	case p == nil:
		return stream.Reply{Outcome: stream.Decided, Value: result.Value}
	case p.problemType == unavailable:
		// The client words its own advice, and sheds by the thousand.
		return stream.Reply{Outcome: stream.Unavailable, Value: result.Reason}
	case p.problemType == overloaded:
		return stream.Reply{Outcome: stream.Overloaded}
	case p.problemType == forbidden || p.problemType == unauthenticated:
		return stream.Reply{Outcome: stream.Denied, Value: p.detail}
	default:
		return stream.Reply{Outcome: stream.Invalid, Value: p.detail}
	}
}
