package reply

import (
	"encoding/json"
	"fmt"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Kind is one kind of error, as both protocols name it.
type Kind struct {
	Name   string
	Title  string
	Status int
	code   codes.Code
}

// Clients tell errors apart by these names, which api/openapi.yaml lists.
var (
	Undecided       = Kind{"undecided", "The slot is undecided", http.StatusNotFound, codes.NotFound}
	Unavailable     = Kind{"unavailable", "No majority is in reach", http.StatusServiceUnavailable, codes.Unavailable}
	Conflict        = Kind{"conflicting-decisions", "The slot was decided more than once", http.StatusServiceUnavailable, codes.DataLoss}
	Overloaded      = Kind{"overloaded", "The node is overloaded", http.StatusTooManyRequests, codes.ResourceExhausted}
	NotReady        = Kind{"not-ready", "The node is not ready", http.StatusServiceUnavailable, codes.Unavailable}
	BadName         = Kind{"bad-name", "Bad slot name", http.StatusBadRequest, codes.InvalidArgument}
	BadKey          = Kind{"bad-key", "Bad idempotency key", http.StatusBadRequest, codes.InvalidArgument}
	BadWait         = Kind{"bad-wait", "Bad wait", http.StatusBadRequest, codes.InvalidArgument}
	ValueTooLarge   = Kind{"value-too-large", "The value is too large", http.StatusRequestEntityTooLarge, codes.InvalidArgument}
	BadRequest      = Kind{"bad-request", "The request cannot be read", http.StatusBadRequest, codes.InvalidArgument}
	BadChange       = Kind{"bad-change", "The members cannot be changed in this way", http.StatusBadRequest, codes.InvalidArgument}
	Misdirected     = Kind{"misdirected", "The request is meant for another node", http.StatusMisdirectedRequest, codes.FailedPrecondition}
	Unauthenticated = Kind{"unauthenticated", "No valid credential", http.StatusUnauthorized, codes.Unauthenticated}
	Forbidden       = Kind{"forbidden", "Forbidden", http.StatusForbidden, codes.PermissionDenied}
	NoSuchRoute     = Kind{"no-such-route", "No such route", http.StatusNotFound, codes.Unimplemented}
	WrongMethod     = Kind{"wrong-method", "Wrong method", http.StatusMethodNotAllowed, codes.Unimplemented}
)

// URI is the type that RFC 9457 gives problems of this kind.
func (k Kind) URI() string { return "urn:verdict:problem:" + k.Name }

// Problem is an error to tell a client. Its detail says what to do next, and
// never holds a value or a key.
type Problem struct {
	Kind
	Detail string
	HTTP   HTTP // in the form of RFC 9457
}

// Because returns a problem of this kind, with its detail.
func (k Kind) Because(format string, args ...any) *Problem {
	detail := fmt.Sprintf(format, args...)
	body, _ := json.Marshal(struct { // strings and numbers always encode
		Type   string `json:"type"`
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{k.URI(), k.Title, k.Status, detail})

	header := []field{{"Content-Type", "application/problem+json"}, {"Cache-Control", "no-store"}}
	switch k {
	case Overloaded:
		header = append(header, field{"Retry-After", "1"})
	case Unauthenticated:
		header = append(header, field{"WWW-Authenticate", "Bearer"})
	}
	return &Problem{k, detail, HTTP{k.Status, header, string(body) + "\n"}}
}

// ServeHTTP answers with p.
func (p *Problem) ServeHTTP(w http.ResponseWriter, r *http.Request) { p.HTTP.ServeHTTP(w, r) }

// GRPC returns p as the error of an RPC.
func (p *Problem) GRPC() error { return status.Error(p.code, p.Detail) }

// RefuseMethod answers a request whose method is none of those allowed.
func RefuseMethod(w http.ResponseWriter, r *http.Request, allowed string) {
	w.Header().Set("Allow", allowed)
	WrongMethod.Because("use %s here", allowed).ServeHTTP(w, r)
}
