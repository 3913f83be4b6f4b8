package server

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"strconv"
	"unicode/utf8"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/once"
	"github.com/verdict-project/verdict/internal/server/problem"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// The HTTP interface of once and of heartbeats, for a node (oncegate.go) or the proxy.

// A OnceBackend answers calls that are well formed. A begin always has a token.
type OnceBackend func(context.Context, stream.OnceCall) (stream.OnceAnswer, *problem.Problem)

// A BeatBackend takes the beats of heartbeats.
type BeatBackend func(ctx context.Context, id string, held stream.Numbers) *problem.Problem

var (
	errEndTooLarge  = problem.ValueTooLarge.Because("a result or a message has at most %d bytes; record a reference to it, or end the run with as=lost", once.MaxBody)
	errBeatTooLarge = problem.ValueTooLarge.Because("a beat has at most %d bytes; send several", stream.MaxBeat)
	errOnceBody     = problem.BadRequest.Because("only a PUT has a body; give the SHA-256 of your request as ?fingerprint=. Nothing was done")
	errOnceKey      = problem.BadRequest.Because("this call takes no Idempotency-Key, since all who share one would be told to run the action; " +
		"put that key in the name, and give each call a random ?token=. Nothing was done")
)

func (rs Recipes) serveOnce(w http.ResponseWriter, r *http.Request, name string, body []byte) {
	call, p := readOnceCall(r, name, body)
	if answer, ok := callBackend(w, r, rs.Once, call, p); !ok {
		return
	} else if answer.Status() == http.StatusNoContent {
		w.WriteHeader(http.StatusNoContent)
	} else {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(answer.Status())
		writeJSON(w, answer.ForJSON())
	}
}

func checkOnceName(name string) error {
	if len(name) > once.MaxName {
		return errors.New("the name has over 480 bytes")
	}
	return topology.CheckName(name)
}

func readOnceCall(r *http.Request, name string, body []byte) (stream.OnceCall, *problem.Problem) {
	call, err := stream.ParseOnceCall(stream.OnceOp(r.Method), name, r.URL.RawQuery)
	if err != nil {
		return call, problem.BadRequest.Because("%v. Nothing was done", err)
	} else if err := checkOnceName(call.Name); err != nil {
		return call, problem.BadName.Because("%v", err)
	}
	switch p := checkRestatedName(r, call.Name); {
	case p != nil:
		return call, p
	case r.URL.ForceQuery:
		return call, problem.BadRequest.Because("the query is empty; write a ? in a name as %%3F. Nothing was done")
	case call.Op == stream.OnceBegin && r.Header["Idempotency-Key"] != nil:
		return call, errOnceKey
	case call.Op == stream.OnceBegin && call.Token == "":
		call.Token = rand.Text()
	case stream.OnceKinds[call.As] != once.Result && !utf8.Valid(body):
		return call, problem.BadRequest.Because("a message must be UTF-8. Nothing was recorded")
	}
	if text := r.Header.Get(stream.LastFenceHeader); text != "" {
		if call.LastFence, err = strconv.Atoi(text); err != nil || call.LastFence < 1 {
			return call, problem.BadRequest.Because("%s must be a fencing number, which is at least 1. Nothing was done", stream.LastFenceHeader)
		}
	}
	call.Body = string(body)
	return call, nil
}

func (rs Recipes) serveBeat(w http.ResponseWriter, r *http.Request, id string, body []byte) {
	var p *problem.Problem
	held, err := stream.ParseNumbers(string(body))
	if !stream.IsToken(id) || r.URL.RawQuery != "" {
		err = errors.New("a heartbeat's id is 16 to 64 letters, digits, - and _, drawn at random, and a beat has no query")
	}
	if err != nil {
		p = problem.BadRequest.Because("%v", err)
	}
	beat := func(ctx context.Context, id string) (any, *problem.Problem) { return nil, rs.Beats(ctx, id, held) }
	if _, ok := callBackend(w, r, beat, id, p); ok {
		w.WriteHeader(http.StatusNoContent)
	}
}
