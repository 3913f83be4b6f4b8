// Package httpslots serves PUT and GET of /v1/slots/NAME, in two ways that mean the same.
//
// [ServePlain] is the fast path. It reads the socket itself (plain.go, parse.go), and
// takes only the plain requests that nearly all are. [Serve] takes the rest from
// net/http. Both read a slot's name by target.go and answer by answer.go, and a fuzz
// test compares them.
package httpslots

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// Matches reports whether r is about a slot.
func Matches(r *http.Request) bool {
	_, _, ok := cutSlotTarget(r.RequestURI)
	return ok
}

// Serve answers a request that Matches.
func Serve(g *gate.Gate, from gate.Caller, w http.ResponseWriter, r *http.Request) {
	name, query, _ := cutSlotTarget(r.RequestURI)
	req := node.Request{Propose: r.Method == http.MethodPut}
	if !req.Propose && r.Method != http.MethodGet && r.Method != http.MethodHead {
		reply.RefuseMethod(w, r, "GET, HEAD, PUT")
		return
	}
	p := decodeTarget(&req, name, query)
	if p == nil && req.Propose {
		p = readProposal(&req, w, r)
	}
	if p != nil {
		g.Reject(req, p).ServeHTTP(w, r)
		return
	}
	toHTTP(ask(r.Context(), g, from, req)).ServeHTTP(w, r)
}

// halfCloseGrace is how long a read goes on waiting after the end of its client's input.
// That looks the same whether the client has gone or has only closed its half, and those
// that have gone must not hold their connections for hours.
const halfCloseGrace = port.RequestTimeout

// ask is [gate.Gate.Ask] for a connection whose input ends with sending.
func ask(sending context.Context, g *gate.Gate, from gate.Caller, req node.Request) (node.Result, *reply.Problem) {
	present, leave := context.WithCancel(context.WithoutCancel(sending))
	defer leave()
	defer context.AfterFunc(sending, func() { time.AfterFunc(halfCloseGrace, leave) })()
	return g.Ask(present, from, req)
}

// readProposal fills in req's key and value. A body that ends early is never
// proposed: the part would be decided for ever.
func readProposal(req *node.Request, w http.ResponseWriter, r *http.Request) *reply.Problem {
	if len(r.Header.Values("Idempotency-Key")) > 1 {
		return reply.BadKey.Because("the request has several Idempotency-Key headers; send one")
	}
	req.Proposal.Key = r.Header.Get("Idempotency-Key")

	var value []byte
	var err error
	if r.ContentLength <= topology.MaxValue {
		value, err = io.ReadAll(io.LimitReader(r.Body, topology.MaxValue+1))
	}
	switch {
	case err != nil:
		return reply.BadRequest.Because("the body is broken, or did not arrive within %v; nothing was proposed", port.RequestTimeout)
	case r.ContentLength > topology.MaxValue || len(value) > topology.MaxValue:
		w.Header().Set("Connection", "close") // so that the answer need not wait for the rest
		return gate.ErrValueTooLarge
	}
	req.Proposal.Value = string(value)
	return nil
}
