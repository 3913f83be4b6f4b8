package server

import (
	"encoding/json"
	"fmt"
	"net/http"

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
	undecided       = problemType{"undecided", "The slot is undecided", http.StatusNotFound, codes.NotFound}
	unavailable     = problemType{"unavailable", "No majority is in reach", http.StatusServiceUnavailable, codes.Unavailable}
	overloaded      = problemType{"overloaded", "The node is overloaded", http.StatusTooManyRequests, codes.ResourceExhausted}
	notReady        = problemType{"not-ready", "The node is not ready", http.StatusServiceUnavailable, codes.Unavailable}
	badName         = problemType{"bad-name", "Bad slot name", http.StatusBadRequest, codes.InvalidArgument}
	badKey          = problemType{"bad-key", "Bad idempotency key", http.StatusBadRequest, codes.InvalidArgument}
	badWait         = problemType{"bad-wait", "Bad wait", http.StatusBadRequest, codes.InvalidArgument}
	valueTooLarge   = problemType{"value-too-large", "The value is too large", http.StatusRequestEntityTooLarge, codes.InvalidArgument}
	badRequest      = problemType{"bad-request", "The request cannot be read", http.StatusBadRequest, codes.InvalidArgument}
	badChange       = problemType{"bad-change", "The members cannot be changed in this way", http.StatusBadRequest, codes.InvalidArgument}
	misdirected     = problemType{"misdirected", "The request is meant for another node", http.StatusMisdirectedRequest, codes.FailedPrecondition}
	unauthenticated = problemType{"unauthenticated", "No valid credential", http.StatusUnauthorized, codes.Unauthenticated}
	forbidden       = problemType{"forbidden", "Forbidden", http.StatusForbidden, codes.PermissionDenied}
	noSuchRoute     = problemType{"no-such-route", "No such route", http.StatusNotFound, codes.Unimplemented}
	wrongMethod     = problemType{"wrong-method", "Wrong method", http.StatusMethodNotAllowed, codes.Unimplemented}
)

func (t problemType) uri() string { return "urn:verdict:problem:" + t.name }

// problem is an error to tell a client. Its detail says what to do next, and
// never holds a value or a key.
type problem struct {
	problemType
	detail string
	reply  reply // in the form of RFC 9457
}

func (t problemType) because(format string, args ...any) *problem {
	detail := fmt.Sprintf(format, args...)
	body, _ := json.Marshal(struct { // strings and numbers always encode
		Type   string `json:"type"`
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{t.uri(), t.title, t.status, detail})

	header := []field{{"Content-Type", "application/problem+json"}, {"Cache-Control", "no-store"}}
	switch t {
	case overloaded:
		header = append(header, field{"Retry-After", "1"})
	case unauthenticated:
		header = append(header, field{"WWW-Authenticate", "Bearer"})
	}
	return &problem{t, detail, reply{t.status, header, string(body) + "\n"}}
}

// ServeHTTP answers with p.
func (p *problem) ServeHTTP(w http.ResponseWriter, r *http.Request) { p.reply.ServeHTTP(w, r) }

// grpc returns p as the error of an RPC.
func (p *problem) grpc() error { return status.Error(p.code, p.detail) }
