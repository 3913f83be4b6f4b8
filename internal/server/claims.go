package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The HTTP interface of claims, for a node (claimgate.go) or the proxy.

// A ClaimBackend answers calls that are well formed. A claim has a key.
type ClaimBackend func(context.Context, stream.ClaimCall) (stream.ClaimAnswer, *problem.Problem)

var errNoClaim = problem.BadRequest.Because(`send at most %d bytes of JSON in UTF-8, such as {"owner": "payout-7", "names": ["invoice/1", "invoice/2"]}. Nothing was claimed`, MaxBatchBytes)

// checkNoQuery is for the calls of claims.
func checkNoQuery(r *http.Request) *problem.Problem {
	if r.URL.RawQuery != "" || r.URL.ForceQuery {
		return problem.BadRequest.Because("this call takes no query; write a ? in a name as %%3F. Nothing was claimed")
	}
	return nil
}

func (rs Recipes) serveHolder(w http.ResponseWriter, r *http.Request, name string, _ []byte) {
	p := cmp.Or(checkNoQuery(r), checkLimits(node.Request{Slot: name}), checkRestatedName(r, name))
	if answer, ok := callBackend(w, r, rs.Claims, stream.ClaimCall{Names: []string{name}}, p); ok {
		writeJSON(w, map[string]string{"name": answer.Name, "owner": answer.Owner})
	}
}

func (rs Recipes) serveClaim(w http.ResponseWriter, r *http.Request, _ string, body []byte) {
	call, p := readClaim(r, body)
	answer, ok := callBackend(w, r, rs.Claims, call, cmp.Or(checkNoQuery(r), p))
	if !ok {
		return
	} else if answer.Won {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusCreated)
	}
	writeJSON(w, answer)
}

// readClaim has the strict decoder of [readBatch], for the same reason.
func readClaim(r *http.Request, body []byte) (call stream.ClaimCall, _ *problem.Problem) {
	key, p := keyOfCall(r)
	if key == "" {
		key, p = rand.Text(), cmp.Or(p, misplacedKey(r))
	}
	if p != nil {
		return call, p
	}
	if json.Unmarshal(body, &call, json.RejectUnknownMembers(true)) != nil {
		return call, errNoClaim
	} else if err := call.CheckClaim(); err != nil {
		return call, problem.BadRequest.Because("%v. Nothing was claimed", err)
	}
	call.Key = key
	return call, checkLimits(node.Request{Slot: call.Names[0], Proposal: paxos.Proposal{Key: key}})
}
