package server

import (
	"context"
	"net/http"

	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/paxos"
	"github.com/verdict-project/verdict/internal/stream"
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
	for {
		conn.AwaitRoom()
		calls, err := conn.Receive()
		if err != nil {
			return
		}
		burst := s.node.Burst()
		for i := range calls {
			s.serveCall(conn, burst, &calls[i])
		}
		burst.End()
	}
}

func (s *Server) serveCall(conn *stream.NodeEnd, burst node.Burst, call *stream.Call) {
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
	s.submit(burst, req, func(result node.Result, p *problem) {
		reply := toReply(result, p)
		reply.ID, reply.MapVersion = id, s.node.Map().Version
		conn.Send(reply)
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
	default:
		return stream.Reply{Outcome: stream.Invalid, Value: p.detail}
	}
}
