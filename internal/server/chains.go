package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The chains' HTTP interface, for a node (chaingate.go) or the proxy. A name, a key and a value are read as those of a slot are.

// A ChainBackend answers calls that have passed [checkLimits].
type ChainBackend func(context.Context, stream.ChainCall) (stream.ChainAnswer, *problem.Problem)

func chainPatterns() []string {
	const path = stream.ChainsPath + "{name}"
	return []string{"GET " + path, "POST " + path, "DELETE " + path}
}

// Recipes serves what is built on slots.
type Recipes struct {
	Chains  ChainBackend
	Once    OnceBackend
	Beats   BeatBackend
	Leaders LeaderBackend
	Claims  ClaimBackend
}

// HandlerFor returns the handler of a path, or nil if that is none of theirs.
func (rs Recipes) HandlerFor(path string) http.Handler {
	switch {
	case strings.HasPrefix(path, stream.ChainsPath):
		return rs.Chains
	case strings.HasPrefix(path, stream.OncePath):
		return rs.Once
	case strings.HasPrefix(path, stream.HeartbeatsPath):
		return rs.Beats
	case strings.HasPrefix(path, stream.LeadersPath):
		return rs.Leaders
	case path == stream.ClaimsPath || strings.HasPrefix(path, stream.ClaimsPath+"/"):
		return rs.Claims
	}
	return nil
}

// ServeHTTP must not stand behind a ServeMux, which would clean the name.
func (backend ChainBackend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet && r.Method != http.MethodPost && r.Method != http.MethodDelete {
		problem.RefuseMethod(w, r, "GET, POST, DELETE")
		return
	}
	call, p := readChainCall(w, r)
	answer, ok := callBackend(w, r, backend, call, p)
	if !ok {
		return
	} else if call.Op == stream.ChainAppend {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusCreated)
	}
	writeJSON(w, answer.ForJSON(call.Op))
}

// callBackend makes a call within the time that its request states, unless it has a problem already. It answers with any problem.
func callBackend[Call, Answer any](w http.ResponseWriter, r *http.Request, backend func(context.Context, Call) (Answer, *problem.Problem), call Call, p *problem.Problem) (answer Answer, ok bool) {
	ctx := r.Context()
	deadline, badDeadline := statedDeadline(r)
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	if p = cmp.Or(p, badDeadline); p == nil {
		answer, p = backend(ctx, call)
	}
	if w.Header().Set("Cache-Control", "no-store"); p != nil {
		p.ServeHTTP(w, r)
	}
	return answer, p == nil
}

func readChainCall(w http.ResponseWriter, r *http.Request) (stream.ChainCall, *problem.Problem) {
	call, err := stream.ParseChainCall(r.Method, strings.TrimPrefix(r.URL.Path, stream.ChainsPath), r.URL.RawQuery)
	if err != nil {
		return call, problem.BadRequest.Because("%v. Nothing was done", err)
	} else if p := cmp.Or(checkLimits(requestOf(call)), checkRestatedName(r, call.Chain)); p != nil || call.Op != stream.ChainAppend {
		return call, p
	}
	var p *problem.Problem
	switch call.Key, p = keyOf(r); {
	case p != nil:
		return call, p
	case call.Key == "" && misplacedKey(r) != nil:
		return call, misplacedKey(r)
	case r.URL.ForceQuery:
		return call, problem.BadRequest.Because("the query is empty; write a ? in a chain's name as %%3F. Nothing was appended")
	case r.Header["If-Match"] != nil || r.Header["If-None-Match"] != nil:
		return call, problem.BadRequest.Because("the only condition of an append is ?after=N. Nothing was appended")
	case r.Header["Content-Length"] == nil && isForwarded(r):
		return call, errForwardedWithoutLength
	}
	body, p := readBody(w, r, topology.MaxValue, errValueTooLarge)
	if call.Value = string(body); isJSONString(r.Header.Get("Content-Type"), call.Value) {
		return call, errQuoted
	}
	return call, cmp.Or(p, checkLimits(requestOf(call)))
}

// requestOf returns the request for a slot that has the same limits, rights and cost as a call.
func requestOf(c stream.ChainCall) node.Request {
	return node.Request{Slot: c.Chain, Propose: c.Op == stream.ChainAppend, Proposal: paxos.Proposal{Key: c.Key, Value: c.Value}, Wait: c.Wait}
}
