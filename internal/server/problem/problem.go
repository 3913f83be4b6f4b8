// Package problem has the errors that nodes and the proxy tell their clients, and their form in HTTP.
package problem

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
)

// Kind is one kind of error. gRPC takes its code from the status.
type Kind struct {
	Name   string
	Title  string
	Status int
}

// Clients tell errors apart by these names, which api/openapi.yaml lists.
var (
	Undecided       = Kind{"undecided", "The slot is undecided", http.StatusNotFound}
	Sealed          = Kind{"sealed", "The slot was sealed without a decision", http.StatusGone}
	Retired         = Kind{"retired", "The slot was retired, and any decision is no longer known", http.StatusGone}
	NotHead         = Kind{"not-head", "That entry is no longer the chain's head", http.StatusConflict}
	BeyondHead      = Kind{"beyond-head", "The chain has no such entry yet", http.StatusConflict}
	KeyReused       = Kind{"key-reused", "The key belongs to another append", http.StatusUnprocessableEntity}
	Mismatch        = Kind{"mismatch", "The name is in use for another request", http.StatusUnprocessableEntity}
	NotOnce         = Kind{"not-once", "The name's slots hold something else", http.StatusUnprocessableEntity}
	NoSuchRun       = Kind{"no-such-run", "The name has no such run", http.StatusConflict}
	Deposed         = Kind{"deposed", "The token holds no term", http.StatusConflict}
	Unavailable     = Kind{"unavailable", "No majority is in reach", http.StatusServiceUnavailable}
	NotBegun        = Kind{"not-begun", "The name cannot be claimed just now", http.StatusServiceUnavailable}
	KeptOut         = Kind{NotBegun.Name, NotBegun.Title, http.StatusTooManyRequests}
	Conflict        = Kind{"conflicting-decisions", "The slot was decided more than once", http.StatusServiceUnavailable}
	Overloaded      = Kind{"overloaded", "The node is overloaded", http.StatusTooManyRequests}
	AnswerTooLarge  = Kind{"answer-too-large", "The answer has no room for this result", http.StatusServiceUnavailable}
	NotReady        = Kind{"not-ready", "The node is not ready", http.StatusServiceUnavailable}
	BadName         = Kind{"bad-name", "Bad slot name", http.StatusBadRequest}
	NameMismatch    = Kind{"name-mismatch", "The slot's name was altered on the way", http.StatusBadRequest}
	BadKey          = Kind{"bad-key", "Bad idempotency key", http.StatusBadRequest}
	BadWait         = Kind{"bad-wait", "Bad wait", http.StatusBadRequest}
	ValueTooLarge   = Kind{"value-too-large", "The value is too large", http.StatusRequestEntityTooLarge}
	BadRequest      = Kind{"bad-request", "The request cannot be read", http.StatusBadRequest}
	BadChange       = Kind{"bad-change", "The members cannot be changed in this way", http.StatusBadRequest}
	Misdirected     = Kind{"misdirected", "The request is meant for another node", http.StatusMisdirectedRequest}
	Unauthenticated = Kind{"unauthenticated", "No valid credential", http.StatusUnauthorized}
	Forbidden       = Kind{"forbidden", "Forbidden", http.StatusForbidden}
	NoSuchRoute     = Kind{"no-such-route", "No such route", http.StatusNotFound}
	WrongMethod     = Kind{"wrong-method", "Wrong method", http.StatusMethodNotAllowed}
	WrongType       = Kind{"wrong-content-type", "Wrong content type", http.StatusUnsupportedMediaType}
)

// URI is the type that RFC 9457 gives problems of this kind.
func (k Kind) URI() string { return "urn:verdict:problem:" + k.Name }

// Problem is an error to tell a client. Its detail says what to do next, and
// never holds a value or a key.
type Problem struct {
	Kind
	Detail string
	Body   string // in the form of RFC 9457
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
	return &Problem{k, detail, string(body) + "\n"}
}

// ErrOverloaded is built once, since shedding a request must cost next to nothing.
var ErrOverloaded = Overloaded.Because(
	"this node has more requests than it can serve; pause and ask again. A proposal may still win, so use the same key")

// ErrConflict is the problem of a slot that was decided more than once.
var ErrConflict = Conflict.Because(
	"this slot has conflicting decisions; do not act on it or ask another node, until an operator has run 'verdict conflicts' and 'verdict recover'")

// The problems of slots that an administrator has closed. Both are final.
var (
	ErrSealed  = Sealed.Because("no proposal has won this slot, and none ever can; do not ask again")
	ErrRetired = Retired.Because("this slot may have been decided, and acted on; look in your own records, and do not ask again")
)

// Error lets a problem pass through a reader of the request's body.
func (p *Problem) Error() string { return p.Detail }

// ServeHTTP answers with p.
func (p *Problem) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	p.describe(w.Header())
	w.WriteHeader(p.Status)
	io.WriteString(w, p.Body)
}

// LastResponse returns p in HTTP/1.1, as the last answer on a connection that reaches no handler.
func (p *Problem) LastResponse(more http.Header) []byte {
	answer := http.Response{StatusCode: p.Status, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{},
		ContentLength: int64(len(p.Body)), Body: io.NopCloser(strings.NewReader(p.Body))}
	maps.Copy(answer.Header, more)
	p.describe(answer.Header)
	var b bytes.Buffer
	_ = answer.Write(&b) // a buffer takes everything
	return b.Bytes()
}

func (p *Problem) describe(header http.Header) {
	p.Kind.Describe(header)
	header.Set("Content-Length", strconv.Itoa(len(p.Body)))
}

func (k Kind) Describe(header http.Header) {
	header.Set("Content-Type", "application/problem+json")
	header.Set("Cache-Control", "no-store")
	switch k {
	case Overloaded, KeptOut:
		header.Set("Retry-After", "1")
	case Unauthenticated:
		header.Set("WWW-Authenticate", "Bearer")
	}
}

// RefuseMethod answers a request whose method is none of those allowed.
func RefuseMethod(w http.ResponseWriter, r *http.Request, allowed string) {
	w.Header().Set("Allow", allowed)
	WrongMethod.Because("use %s here", allowed).ServeHTTP(w, r)
}
