package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The HTTP interface of claims, for a node (claimgate.go) or the proxy.

// A ClaimBackend answers calls that are well formed. A claim has a key.
type ClaimBackend func(context.Context, stream.ClaimCall) (stream.ClaimAnswer, *problem.Problem)

func claimPatterns() []string {
	return []string{"POST " + stream.ClaimsPath, "GET " + stream.ClaimsPath + "/{name}"}
}

var errNoClaim = problem.BadRequest.Because(`send at most %d bytes of JSON in UTF-8, such as {"owner": "payout-7", "names": ["invoice/1", "invoice/2"]}. Nothing was claimed`, MaxBatchBytes)

// ServeHTTP must not stand behind a ServeMux, which would clean the name.
func (backend ClaimBackend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call stream.ClaimCall
	var p *problem.Problem
	switch name, named := strings.CutPrefix(r.URL.Path, stream.ClaimsPath+"/"); {
	case named && r.Method != http.MethodGet:
		problem.RefuseMethod(w, r, http.MethodGet)
		return
	case !named && r.Method != http.MethodPost:
		problem.RefuseMethod(w, r, http.MethodPost)
		return
	case r.URL.RawQuery != "" || r.URL.ForceQuery:
		p = problem.BadRequest.Because("this call takes no query; write a ? in a name as %%3F. Nothing was claimed")
	case named:
		call.Names, p = []string{name}, cmp.Or(checkLimits(node.Request{Slot: name}), checkRestatedName(r, name))
	default:
		call, p = readClaim(w, r)
	}
	switch answer, ok := callBackend(w, r, backend, call, p); {
	case !ok:
	case call.Owner == "":
		writeJSON(w, map[string]string{"name": answer.Name, "owner": answer.Owner})
	case answer.Won:
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusCreated)
		fallthrough
	default:
		writeJSON(w, answer)
	}
}

// readClaim has the strict decoder of [readBatch], for the same reason.
func readClaim(w http.ResponseWriter, r *http.Request) (call stream.ClaimCall, _ *problem.Problem) {
	key, p := keyOfCall(r)
	if key == "" {
		key, p = rand.Text(), cmp.Or(p, misplacedKey(r))
	}
	if p != nil {
		return call, p
	}
	body, p := readBody(w, r, MaxBatchBytes, errNoClaim)
	if p != nil || json.Unmarshal(body, &call, json.RejectUnknownMembers(true)) != nil {
		return call, cmp.Or(p, errNoClaim)
	} else if err := call.CheckClaim(); err != nil {
		return call, problem.BadRequest.Because("%v. Nothing was claimed", err)
	}
	call.Key = key
	return call, checkLimits(node.Request{Slot: call.Names[0], Proposal: paxos.Proposal{Key: key}})
}
