package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// problemType is one kind of error, as both protocols name it.
type problemType struct {
	name   string
	title  string
	status int
	code   codes.Code
}

// Clients tell errors apart by these names, which api/openapi.yaml lists.
var (
	undecided     = problemType{"undecided", "The slot is undecided", http.StatusNotFound, codes.NotFound}
	unavailable   = problemType{"unavailable", "No majority is in reach", http.StatusServiceUnavailable, codes.Unavailable}
	overloaded    = problemType{"overloaded", "The node is overloaded", http.StatusTooManyRequests, codes.ResourceExhausted}
	notReady      = problemType{"not-ready", "The node is not ready", http.StatusServiceUnavailable, codes.Unavailable}
	badName       = problemType{"bad-name", "Bad slot name", http.StatusBadRequest, codes.InvalidArgument}
	badKey        = problemType{"bad-key", "Bad idempotency key", http.StatusBadRequest, codes.InvalidArgument}
	badWait       = problemType{"bad-wait", "Bad wait", http.StatusBadRequest, codes.InvalidArgument}
	valueTooLarge = problemType{"value-too-large", "The value is too large", http.StatusRequestEntityTooLarge, codes.InvalidArgument}
	badRequest    = problemType{"bad-request", "The request cannot be read", http.StatusBadRequest, codes.InvalidArgument}
	badChange     = problemType{"bad-change", "The members cannot be changed in this way", http.StatusBadRequest, codes.InvalidArgument}
	misdirected   = problemType{"misdirected", "The request is meant for another node", http.StatusMisdirectedRequest, codes.FailedPrecondition}
	forbidden     = problemType{"forbidden", "Forbidden", http.StatusForbidden, codes.PermissionDenied}
	noSuchRoute   = problemType{"no-such-route", "No such route", http.StatusNotFound, codes.Unimplemented}
	wrongMethod   = problemType{"wrong-method", "Wrong method", http.StatusMethodNotAllowed, codes.Unimplemented}
)

func (t problemType) uri() string { return "urn:verdict:problem:" + t.name }

// problem is an error to tell a client. Its detail says what to do next, and
// never holds a value or a key.
type problem struct {
	problemType
	detail string
}

func (t problemType) because(format string, args ...any) *problem {
	return &problem{t, fmt.Sprintf(format, args...)}
}

// grpc returns p as the error of an RPC.
func (p *problem) grpc() error { return status.Error(p.code, p.detail) }

// render returns p in the form of RFC 9457, and sets the headers that go with it.
func (p *problem) render(header http.Header) []byte {
	body, _ := json.Marshal(struct { // strings and numbers always encode
		Type   string `json:"type"`
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{p.uri(), p.title, p.status, p.detail})
	body = append(body, '\n')

	header.Set("Content-Type", "application/problem+json")
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", "no-store")
	if p.problemType == overloaded {
		header.Set("Retry-After", "1")
	}
	return body
}

// ServeHTTP answers with p.
func (p *problem) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	body := p.render(w.Header())
	w.WriteHeader(p.status)
	w.Write(body)
}
