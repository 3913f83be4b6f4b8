package httpslots

import (
	"bytes"
	"strconv"

	"golang.org/x/net/http/httpguts"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/topology"
)

// maxPlainHead is the most that a plain request has before its body.
const maxPlainHead = 4 << 10

// plainRequest is a request with its Authorization header.
type plainRequest struct {
	node.Request
	authorization string
}

// parsePlain reads the request at the start of b, if it is a plain one: a valid
// PUT or GET of a slot, in HTTP/1.1 with no option that changes how it is framed.
// It returns the request's size. While that is more than len(b), the size is a
// lower bound and req is incomplete.
//
// It refuses nothing. Whatever it is not sure of is left to net/http, and a fuzz
// test holds the two to the same meaning for the rest.
func parsePlain(b []byte) (req plainRequest, size int, plain bool) {
	var head plainHead
	for first := true; ; first = false {
		line, _, complete := bytes.Cut(b[size:], []byte("\n"))
		if size += len(line) + 1; size > maxPlainHead {
			return req, 0, false
		}
		if !complete {
			return req, size, true
		}
		line, ok := bytes.CutSuffix(line, []byte("\r"))
		switch {
		case !ok:
		case first:
			ok = head.takeRequestLine(line)
		case len(line) > 0:
			ok = head.takeHeader(line)
		default:
			return head.finish(b, size)
		}
		if !ok {
			return req, 0, false
		}
	}
}

// plainHead is what matters of the lines before a body.
type plainHead struct {
	plainRequest
	length                                       int
	hasHost, hasLength, hasKey, hasAuthorization bool
}

func (h *plainHead) takeRequestLine(line []byte) bool {
	line, ok := bytes.CutSuffix(line, []byte(" HTTP/1.1"))
	method, target, _ := bytes.Cut(line, []byte(" "))
	h.Propose = string(method) == "PUT"
	if !ok || !h.Propose && string(method) != "GET" || !bytes.HasPrefix(target, []byte("/")) {
		return false
	}
	for _, c := range target {
		if c <= ' ' || c == 0x7f {
			return false
		}
	}
	name, query, ok := cutSlotTarget(string(target))
	return ok && decodeTarget(&h.Request, name, query) == nil
}

func (h *plainHead) takeHeader(line []byte) bool {
	name, value, ok := bytes.Cut(line, []byte(":"))
	value = bytes.Trim(value, " \t")
	if !ok || !httpguts.ValidHeaderFieldName(string(name)) || !httpguts.ValidHeaderFieldValue(string(value)) {
		return false
	}
	is := func(known string) bool { return len(name) == len(known) && bytes.EqualFold(name, []byte(known)) }
	switch {
	case is("Host"):
		return once(&h.hasHost) && httpguts.ValidHostHeader(string(value))
	case is("Idempotency-Key") && h.Propose:
		h.Proposal.Key = string(value)
		return once(&h.hasKey)
	case is("Authorization"):
		h.authorization = string(value)
		return once(&h.hasAuthorization)
	case is("Content-Length"):
		length, err := strconv.ParseUint(string(value), 10, 20)
		h.length = int(length)
		return once(&h.hasLength) && err == nil && length <= topology.MaxValue && (h.Propose || length == 0)
	case is("Connection"):
		return bytes.EqualFold(value, []byte("keep-alive"))
	}
	return !is("Transfer-Encoding") && !is("Expect")
}

// finish is the end of parsePlain, for a body that starts at b[start].
func (h *plainHead) finish(b []byte, start int) (req plainRequest, size int, plain bool) {
	if size = start + h.length; size <= len(b) {
		h.Proposal.Value = string(b[start:size])
	}
	return h.plainRequest, size, h.hasHost && gate.Check(h.Request) == nil
}

// once reports whether a header is seen for the first time.
func once(seen *bool) bool {
	first := !*seen
	*seen = true
	return first
}
