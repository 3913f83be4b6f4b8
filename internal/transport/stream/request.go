package stream

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// A Request is a call of the HTTP interface that frames have no kind for: one of a chain, a claim, once, an election or a listing.
// It travels as the Web of a [Call], and only a [Poster] can send it.
type Request struct {
	Method string
	// Target returns the path and the query, given how long the node may hold the request.
	Target func(wait time.Duration) string
	Header http.Header
	Body   string
	// Slot is the name by which the request finds its nodes.
	Slot string
	// Claims says that a late copy could win a run or a term, although its caller has been told that another has it.
	Claims bool
	// Patience is how much longer than others it may take before it is late.
	Patience time.Duration
	// Decode returns the answer in a success, and whether that is one which a node would give.
	Decode func(status int, body []byte) (answer any, ok bool)
}

// Response is what a [Request] has got. It has an Answer or a Refusal if its reply's outcome is Won, Decided or Undecided.
type Response struct {
	Answer  any
	Refusal *ListError
	// Settled says that this copy of the request can have no further effect.
	Settled bool
	// Arriving says only that a part of the answer has come. Another reply follows.
	Arriving bool
}

// ListError is an HTTP server's refusal of a request.
type ListError struct {
	Status int    `json:"status"`
	Type   string `json:"type"`
	Detail string `json:"detail"`
}

func (e *ListError) Error() string { return e.Detail }

// Problem returns the name of Verdict's problem, or nothing if the refusal is another server's.
func (e *ListError) Problem() string {
	if name, ok := strings.CutPrefix(e.Type, "urn:verdict:problem:"); ok {
		return name
	}
	return ""
}

// classify is the one place that says what an answer means. named says that it names the client's cluster.
//
// Only Verdict's own answer is final. A balancer says 404 while it has no route, and may say anything about an answer that it has lost.
func (r *Request) classify(status int, named bool, body []byte) Reply {
	refusal := new(ListError)
	if status/100 != 2 {
		_ = json.Unmarshal(body, refusal) // a proxy's page has no problem
	} else if answer, ok := r.Decode(status, body); ok && named {
		return Reply{Outcome: r.outcomeOf(status), Web: &Response{Answer: answer, Settled: true}}
	}
	refusal.Status = status
	reply := Reply{Outcome: Unavailable, Value: refusal.Detail, Web: new(Response)}
	switch problem := refusal.Problem(); {
	case problem == "" || !named:
		if reply.Value = fmt.Sprintf("status %d, and no answer that a node would give; check the endpoints and any proxy", status); status == http.StatusTooManyRequests {
			reply.Outcome = Overloaded
		}
	case status == http.StatusTooManyRequests:
		reply.Outcome, reply.Web.Settled = Overloaded, problem == "not-begun"
	case problem == "not-begun", status == http.StatusUnauthorized: // the next connection may have a renewed credential
		reply.Web.Settled = true
	case problem == "no-such-route" && (strings.HasPrefix(r.Target(0), OncePath) || strings.HasPrefix(r.Target(0), HeartbeatsPath)):
		reply.Value, reply.Web.Settled = "this node or proxy has a release that does not serve once; upgrade it", true // another may have been
	case status < http.StatusInternalServerError, problem == "conflicting-decisions":
		reply.Outcome, reply.Web = Decided, &Response{Refusal: refusal, Settled: status < http.StatusInternalServerError}
		if problem == "undecided" {
			reply.Outcome = Undecided
		}
	}
	return reply
}

// outcomeOf returns the outcome that a slot's call of the same cost would have. Won and Undecided show that the node reaches a majority.
func (r *Request) outcomeOf(status int) Outcome {
	switch {
	case r.Method == http.MethodGet || status == http.StatusAccepted:
		return Undecided
	case r.Method == http.MethodPost && status == http.StatusOK: // it has lost, or is a replay
		return Decided
	}
	return Won
}

// at returns the Target of a request that never waits.
func at(target string) func(time.Duration) string {
	return func(time.Duration) string { return target }
}
