package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"strconv"

	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The HTTP interface of elections, for a node (leadergate.go) or the proxy.

// A LeaderBackend answers calls that are well formed. All but a look have a token.
type LeaderBackend func(context.Context, stream.LeaderCall) (stream.LeaderAnswer, *problem.Problem)

func (rs Recipes) serveLeader(w http.ResponseWriter, r *http.Request, name string, _ []byte) {
	call, p := readLeaderCall(r, name)
	answer, ok := callBackend(w, r, rs.Leaders, call, p)
	if !ok {
		return
	} else if answer.Token != "" {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusCreated)
	}
	writeJSON(w, answer)
}

func readLeaderCall(r *http.Request, name string) (stream.LeaderCall, *problem.Problem) {
	call, err := stream.ParseLeaderCall(stream.LeaderOp(r.Method), name, r.URL.RawQuery)
	if err != nil {
		return call, problem.BadRequest.Because("%v. Nothing was done", err)
	} else if err := checkOnceName(call.Name); err != nil {
		return call, problem.BadName.Because("%v", err)
	} else if r.URL.ForceQuery {
		return call, problem.BadRequest.Because("the query is empty; write a ? in a name as %%3F")
	} else if call.Op == stream.LeaderCampaign {
		call.Token = cmp.Or(call.Token, rand.Text())
	}
	if text := r.Header.Get(stream.BeforeTermHeader); text != "" {
		if call.BeforeTerm, err = strconv.ParseUint(text, 10, 64); err != nil || call.BeforeTerm == 0 {
			return call, problem.BadRequest.Because("%s must be a term, which is at least 1. Nothing was done", stream.BeforeTermHeader)
		}
	}
	return call, checkRestatedName(r, call.Name)
}
