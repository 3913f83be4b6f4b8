package server

import (
	"io"
	"net/http"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// serveSlot proposes for a slot or reads it.
func (s *Server) serveSlot(w http.ResponseWriter, r *http.Request) {
	name, query, _ := cutSlotTarget(r.RequestURI)
	req := node.Request{Propose: r.Method == http.MethodPut}
	if !req.Propose && r.Method != http.MethodGet && r.Method != http.MethodHead {
		refuseMethod(w, r, "GET, HEAD, PUT")
		return
	}
	p := decodeTarget(&req, name, query)
	if p == nil && req.Propose {
		p = readProposal(&req, w, r)
	}
	if p != nil {
		s.reject(req, p).ServeHTTP(w, r)
		return
	}
	replyTo(s.ask(r.Context(), httpCaller(r), req)).ServeHTTP(w, r)
}

// readProposal fills in req's key and value. A body that ends early is never
// proposed: the part would be decided for ever.
func readProposal(req *node.Request, w http.ResponseWriter, r *http.Request) *problem {
	if len(r.Header.Values("Idempotency-Key")) > 1 {
		return badKey.because("the request has several Idempotency-Key headers; send one")
	}
	req.Proposal.Key = r.Header.Get("Idempotency-Key")

	var value []byte
	var err error
	if r.ContentLength <= topology.MaxValue {
		value, err = io.ReadAll(io.LimitReader(r.Body, topology.MaxValue+1))
	}
	switch {
	case err != nil:
		return badRequest.because("the body is broken, or did not arrive within %v; nothing was proposed", requestTimeout)
	case r.ContentLength > topology.MaxValue || len(value) > topology.MaxValue:
		w.Header().Set("Connection", "close") // so that the answer need not wait for the rest
		return errValueTooLarge
	}
	req.Proposal.Value = string(value)
	return nil
}
