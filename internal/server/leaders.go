package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"strings"

	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The HTTP interface of elections, for a node (leadergate.go) or the proxy.

// A LeaderBackend answers calls that are well formed. All but a look have a token.
type LeaderBackend func(context.Context, stream.LeaderCall) (stream.LeaderAnswer, *problem.Problem)

func leaderPatterns() []string {
	const path = stream.LeadersPath + "{name}"
	return []string{"GET " + path, "POST " + path, "PUT " + path, "DELETE " + path}
}

var errLeaderBody = problem.BadRequest.Because("this call has no body; put its parameters in the query. Nothing was done")

// ServeHTTP must not stand behind a ServeMux, which would clean the name.
func (backend LeaderBackend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if stream.LeaderParameters[stream.LeaderOp(r.Method)] == nil {
		problem.RefuseMethod(w, r, "GET, POST, PUT, DELETE")
		return
	}
	call, p := readLeaderCall(w, r)
	answer, ok := callBackend(w, r, backend, call, p)
	if !ok {
		return
	} else if answer.Token != "" {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusCreated)
	}
	writeJSON(w, answer)
}

func readLeaderCall(w http.ResponseWriter, r *http.Request) (stream.LeaderCall, *problem.Problem) {
	call, err := stream.ParseLeaderCall(stream.LeaderOp(r.Method), strings.TrimPrefix(r.URL.Path, stream.LeadersPath), r.URL.RawQuery)
	if _, p := readWhole(w, r, 0, errLeaderBody); p != nil {
		return call, p
	} else if err != nil {
		return call, problem.BadRequest.Because("%v. Nothing was done", err)
	} else if err := checkOnceName(call.Name); err != nil {
		return call, problem.BadName.Because("%v", err)
	} else if r.URL.ForceQuery {
		return call, problem.BadRequest.Because("the query is empty; write a ? in a name as %%3F")
	} else if call.Op == stream.LeaderCampaign {
		call.Token = cmp.Or(call.Token, rand.Text())
	}
	return call, checkRestatedName(r, call.Name)
}
