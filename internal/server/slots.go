package server

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/server/problem"
)

// The slots' HTTP interface: PUT and GET of a slot here, batches in batch.go, and the errors that clients are told
// in package problem. It checks requests and writes answers for any [Backend]: the node's gate, or the proxy.
//
// A decision cannot be undone, so a request whose meaning would have to be guessed is refused.

// slotsPath, a slash and a slot's name make up the slot's URL.
const slotsPath = "/v1/slots"

// maxWait is the longest that one read may wait for a decision.
const maxWait = 24 * time.Hour

// A Backend answers requests that have passed [checkLimits]. Its contexts are those of
// the HTTP requests, with the caller's deadline if it has stated one.
type Backend interface {
	// Do returns a problem unless the outcome is Won, Lost, Decided or Undecided.
	Do(ctx context.Context, req node.Request) (node.Result, *problem.Problem)
	// DoAll answers each request as Do would, in the same order. None of them waits.
	DoAll(ctx context.Context, reqs []node.Request) []Answer
}

// Answer is how a request ended: with Problem, or if that is nil, with Result.
type Answer struct {
	Result  node.Result
	Problem *problem.Problem
}

// SlotHandler serves the routes of [slotPatterns]. It must not stand behind a ServeMux,
// which would redirect the slots "a//b" and "a/../a/b" to the slot "a/b".
type SlotHandler struct {
	Backend Backend
	// Next serves all other requests. Without it they are told that there is no such route.
	Next http.Handler
	// Rejected, if set, is told of each invalid request, and returns its problem.
	Rejected func(node.Request, *problem.Problem) *problem.Problem
}

// slotPatterns returns a SlotHandler's routes, in the syntax of ServeMux.
func slotPatterns() []string {
	return []string{"GET " + slotsPath + "/{name}", "PUT " + slotsPath + "/{name}", "POST " + batchPath}
}

// isSlotRequest reports whether r is for one of a SlotHandler's paths.
func isSlotRequest(r *http.Request) bool {
	_, _, slot := cutSlotTarget(r.RequestURI)
	return slot || r.URL.Path == batchPath
}

// ErrNoSuchRoute is the problem of a path that nothing serves.
var ErrNoSuchRoute = problem.NoSuchRoute.Because("a slot is at %s/NAME: PUT proposes a value for it, and GET reads it", slotsPath)

func (h SlotHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !isSlotRequest(r) {
		cmp.Or[http.Handler](h.Next, ErrNoSuchRoute).ServeHTTP(w, r)
		return
	}
	untilStatedDeadline(w, r, func(w http.ResponseWriter, r *http.Request) {
		if name, query, slot := cutSlotTarget(r.RequestURI); slot {
			h.serveSlot(r.Context(), w, r, name, query)
		} else {
			h.serveBatch(r.Context(), w, r)
		}
	})
}

// untilStatedDeadline serves a request with a context that ends when its caller stops waiting.
func untilStatedDeadline(w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
	deadline, p := statedDeadline(r)
	if p != nil {
		refuse(w, r, p)
		return
	}
	if !deadline.IsZero() {
		ctx, cancel := context.WithDeadline(r.Context(), deadline)
		defer cancel()
		r = r.WithContext(ctx)
	}
	serve(w, r)
}

// statedDeadline returns when the caller stops waiting, or zero if it has not said.
func statedDeadline(r *http.Request) (time.Time, *problem.Problem) {
	stated := r.Header["Verdict-Timeout"]
	if stated == nil {
		return time.Time{}, nil
	}
	timeout, err := time.ParseDuration(strings.Join(stated, ","))
	if err != nil {
		return time.Time{}, problem.BadRequest.Because("Verdict-Timeout is not a duration; write a number and its unit, such as 2500ms")
	}
	return time.Now().Add(timeout), nil
}

func isSlotMethod(method string) bool {
	return method == http.MethodPut || method == http.MethodGet || method == http.MethodHead
}

// slotRequest is a PUT or GET of a slot. It is filled in by readHead and then takeBody, and answered by statusOf: by
// serveSlot on a request's own goroutine, or by a [slotCall] without one.
type slotRequest struct {
	node.Request
	contentType string
	conditional bool // a loser is to get 412
}

var errUndecided = problem.Undecided.Because("nothing is decided yet; this is no licence to act, for a proposal in flight may still win")

// statusOf returns the status with which to send a result's value, or else the problem to send.
func (req *slotRequest) statusOf(result node.Result, p *problem.Problem) (int, *problem.Problem) {
	switch {
	case p != nil:
		return 0, p
	case result.Outcome == node.Undecided:
		return 0, errUndecided
	case result.Outcome == node.Won:
		return http.StatusCreated, nil
	case req.conditional:
		return http.StatusPreconditionFailed, nil
	}
	return http.StatusOK, nil
}

func (h SlotHandler) serveSlot(ctx context.Context, w http.ResponseWriter, r *http.Request, name, query string) {
	if !isSlotMethod(r.Method) {
		problem.RefuseMethod(w, r, "GET, HEAD, PUT")
		return
	}
	var req slotRequest
	var body []byte
	p := req.readHead(r, name, query)
	if p == nil && req.Propose {
		body, p = readWhole(w, r, topology.MaxValue, errValueTooLarge)
	}
	if p == nil {
		p = req.takeBody(string(body))
	}
	if p != nil {
		h.reject(req.Request, p).ServeHTTP(w, r)
		return
	}
	result, p := h.Backend.Do(ctx, req.Request)
	if status, p := req.statusOf(result, p); p != nil {
		p.ServeHTTP(w, r)
	} else {
		writeValue(w, status, result.Value)
	}
}

func (h SlotHandler) reject(req node.Request, p *problem.Problem) *problem.Problem {
	if h.Rejected == nil || p == problem.ErrOverloaded {
		return p
	}
	return h.Rejected(req, p)
}

// valueLengths are the headers that give a value's length. A proxy may drop Content-Length, and then end an answer that was
// cut short as if it were whole.
var valueLengths = []string{"Content-Length", "Verdict-Length"}

var anyBytes = []string{"application/octet-stream"} // which a browser must not take for a page

func describeValue(header http.Header, status int) {
	header["Content-Type"] = anyBytes
	if status == http.StatusPreconditionFailed {
		header.Set("Cache-Control", "no-store")
	}
}

func writeValue(w http.ResponseWriter, status int, value string) {
	header, length := w.Header(), []string{strconv.Itoa(len(value))}
	describeValue(header, status)
	for _, name := range valueLengths {
		header[name] = length
	}
	w.WriteHeader(status)
	io.WriteString(w, value)
}

// cutSlotTarget reports whether a request's target is about a slot, and returns
// the name and the query as they were sent. The query includes its question mark.
func cutSlotTarget(target string) (name, query string, ok bool) {
	path, _, _ := strings.Cut(target, "?")
	query = target[len(path):]
	if scheme, rest, _ := strings.Cut(path, "://"); scheme == "http" || scheme == "https" { // as sent to a proxy
		_, rest, _ = strings.Cut(rest, "/")
		path = "/" + rest
	}
	if path == slotsPath {
		return "", query, true
	}
	name, ok = strings.CutPrefix(path, slotsPath+"/")
	return name, query, ok
}

// readHead fills req in from r's method, headers and target, and checks those. It does not use r's URL or body.
func (req *slotRequest) readHead(r *http.Request, name, query string) (p *problem.Problem) {
	req.Propose = r.Method == http.MethodPut
	if p = decodeTarget(&req.Request, name, query); p != nil {
		return p
	}
	if p = checkRestatedName(r, req.Slot); p != nil || !req.Propose {
		return p
	}
	if req.Proposal.Key, p = keyOf(r); p == nil && req.Proposal.Key == "" {
		p = misplacedKey(r)
	}
	if p != nil {
		return p
	}
	unless := r.Header["If-None-Match"]
	if unless != nil && strings.Join(unless, ",") != "*" || r.Header["If-Match"] != nil {
		return problem.BadRequest.Because("a slot is written once, so the only condition is If-None-Match: *. Nothing was proposed")
	}
	req.conditional = unless != nil
	if kinds := r.Header["Content-Type"]; kinds != nil {
		req.contentType = kinds[0]
	}
	if r.Header["Content-Length"] == nil && isForwarded(r) {
		return errForwardedWithoutLength
	}
	return checkBodyHeaders(r)
}

// A value has no end mark of its own. If its caller leaves, a balancer may end the body where it stands, as HAProxy does in
// HTTP/2. Only a stated length then shows that the rest is missing.
var errForwardedWithoutLength = problem.BadRequest.Because("a value that comes through a load balancer needs a Content-Length, " +
	"or a part of it could be decided; send one, or have the balancer add it. Nothing was proposed")

var forwardingHeaders = []string{"X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip", "Forwarded", "Via"}

// isForwarded reports whether a load balancer says that it has passed the request on.
func isForwarded(r *http.Request) bool {
	return slices.ContainsFunc(forwardingHeaders, func(name string) bool { return r.Header[name] != nil })
}

// takeBody completes req with its whole body, which is empty for a read, and checks it.
func (req *slotRequest) takeBody(body string) *problem.Problem {
	if req.Proposal.Value = body; isJSONString(req.contentType, body) {
		return errQuoted
	}
	return checkLimits(req.Request)
}

// checkRestatedName compares the name in a request's path with the header Verdict-Slot.
//
// A name that a proxy would clean needs that header. Otherwise two callers could both win "payment//1": one directly,
// and one through a proxy that makes it "payment/1".
func checkRestatedName(r *http.Request, slot string) *problem.Problem {
	meant := r.Header["Verdict-Slot"]
	if meant == nil && (!topology.MayBeCleaned(slot) || topology.CheckName(slot) != nil) { // a bad name is refused as such
		return nil
	}
	switch encoded := base64.RawURLEncoding.EncodeToString([]byte(slot)); {
	case meant == nil:
		return problem.BadName.Because("the name %q has an empty or a dot segment, which a proxy may remove; if you mean it so, "+
			"add the header 'Verdict-Slot: %s'. Nothing was proposed", slot, encoded)
	case strings.TrimRight(strings.Join(meant, ","), "=") != encoded:
		return problem.NameMismatch.Because("the path names the slot %q, and Verdict-Slot, which is read as base64url, names another; "+
			"something on the way rewrites paths, as nginx does if proxy_pass has one. Nothing was proposed", slot)
	}
	return nil
}

// decodeTarget fills req in from what cutSlotTarget returned.
func decodeTarget(req *node.Request, name, query string) *problem.Problem {
	var err error
	if req.Slot = name; strings.Contains(name, "%") {
		req.Slot, err = url.PathUnescape(name)
	}
	if err != nil {
		return problem.BadName.Because("the slot's name has a %% without two hex digits after it; write a %% as %%25")
	}
	if query == "" {
		return nil
	}
	if p := checkLimits(*req); p != nil { // a bad name is the graver mistake
		return p
	}
	if req.Propose { // "inv?id=1" and "inv?id=2" would be one slot, and "?ttl=60" would seem to be honoured
		return problem.BadRequest.Because("a proposal takes no query; write a ? in a slot's name as %%3F. Nothing was proposed")
	}
	values, err := url.ParseQuery(query[1:])
	if err != nil || len(values["wait"]) > 1 {
		return problem.BadWait.Because("the query cannot be read; write ?wait=5s, and a ? in a name as %%3F")
	}
	if values.Has("wait") {
		if req.Wait, err = time.ParseDuration(values.Get("wait")); err != nil {
			return problem.BadWait.Because("wait is not a duration; write a number and its unit, such as 500ms, 5s or 2m")
		}
	}
	if delete(values, "wait"); len(values) > 0 {
		return problem.BadRequest.Because("a read takes no query but ?wait=5s; write a ? in a slot's name as %%3F")
	}
	return nil
}

var errQuoted = problem.BadRequest.Because("the body is a JSON string, whose quotes would become part of the value; send the value's own bytes "+
	"as application/octet-stream (with openapi-fetch, set bodySerializer), or use %s. Nothing was proposed", batchPath)

// isJSONString reports whether a body is what many libraries make of a string unless they are told not to.
func isJSONString(contentType, body string) bool {
	if !strings.HasPrefix(body, `"`) {
		return false
	}
	kind, _, _ := mime.ParseMediaType(contentType)
	return kind == "application/json" && json.Valid([]byte(body))
}

// readBody returns the whole of what the caller meant to send, or a problem. A part,
// or an encoding of it, would be decided for ever.
func readBody(w http.ResponseWriter, r *http.Request, limit int64, tooLarge *problem.Problem) ([]byte, *problem.Problem) {
	if p := checkBodyHeaders(r); p != nil {
		return nil, p
	}
	return readWhole(w, r, limit, tooLarge)
}

func checkBodyHeaders(r *http.Request) *problem.Problem {
	switch encoding := strings.Join(r.Header["Content-Encoding"], ","); {
	case r.Header["Content-Range"] != nil:
		return problem.BadRequest.Because("a value cannot be written in parts; send all of it, without Content-Range. Nothing was proposed")
	case encoding != "" && encoding != "identity":
		return problem.BadRequest.Because("a body is taken as it is; send it without Content-Encoding. Nothing was proposed")
	case r.Header["Expect"] != nil && !strings.EqualFold(cmp.Or(r.Header.Get("Expect"), "100-continue"), "100-continue"):
		return problem.BadRequest.Because("the only expectation that can be met is 100-continue. Nothing was proposed")
	case !r.ProtoAtLeast(1, 1) && r.Header["Content-Length"] == nil: // net/http would take a body in chunks for an empty one
		return problem.BadRequest.Because("in HTTP/1.0 a body needs a Content-Length. Nothing was proposed")
	}
	return nil
}

// readWhole relies on net/http and package h2 to give an error for a body that ends early.
func readWhole(w http.ResponseWriter, r *http.Request, limit int64, tooLarge *problem.Problem) ([]byte, *problem.Problem) {
	var body []byte
	var err error
	if r.ContentLength <= limit {
		body, err = io.ReadAll(io.LimitReader(r.Body, limit+1))
	}
	switch {
	case err != nil:
		return nil, bodyProblem(err, tooLarge)
	case r.ContentLength > limit || int64(len(body)) > limit:
		if r.ProtoMajor == 1 {
			w.Header().Set("Connection", "close") // so that the answer need not wait for the rest
		}
		return nil, tooLarge
	}
	return body, nil
}

// bodyProblem returns the problem of a body that could not be read.
func bodyProblem(err error, tooLarge *problem.Problem) *problem.Problem {
	switch {
	case errors.Is(err, problem.ErrOverloaded) || err == h2.ErrNoRoom:
		return problem.ErrOverloaded
	case err == h2.ErrTooLarge:
		return tooLarge
	case err == h2.ErrLength:
		return problem.BadRequest.Because("%v; nothing was proposed", err)
	case errors.Is(err, os.ErrDeadlineExceeded): // its sender may only have been paused, and would take a 400 as final
		return problem.Unavailable.Because("the body did not arrive in time; nothing was proposed: send it again")
	}
	return problem.BadRequest.Because("the body is broken; nothing was proposed")
}

var errValueTooLarge = problem.ValueTooLarge.Because(
	"a value has at most %d bytes; store it elsewhere, and propose its hash or address", topology.MaxValue)

// checkLimits returns the problem of a request that exceeds a limit, or nil.
func checkLimits(req node.Request) *problem.Problem {
	if err := topology.CheckName(req.Slot); err != nil {
		return problem.BadName.Because("%v", err)
	}
	switch {
	case len(req.Proposal.Key) > topology.MaxKey:
		return problem.BadKey.Because("the key has %d bytes; use at most %d", len(req.Proposal.Key), topology.MaxKey)
	case len(req.Proposal.Value) > topology.MaxValue:
		return errValueTooLarge
	case req.Wait < 0 || req.Wait > maxWait:
		return problem.BadWait.Because("cannot wait for %v; wait for 0s to %v, and then ask again", req.Wait, maxWait)
	}
	return nil
}

// checkHost defends a server without TLS against DNS rebinding, by which a page from the Internet
// points its own name at loopback. It lets pass the hosts that no attacker can own (addresses, localhost
// and names without a dot), and those that known, which may be nil, accepts in lower case.
func checkHost(r *http.Request, known func(name string) bool) *problem.Problem {
	for hostPort := range strings.SplitSeq(r.Host, ",") { // gRPC's libraries send the whole target "ipv4:A,B,C"
		if p := checkOneHost(hostPort, known); p != nil {
			return p
		}
	}
	return nil
}

func checkOneHost(hostPort string, known func(name string) bool) *problem.Problem {
	host, _, err := net.SplitHostPort(hostPort)
	if err != nil {
		host = strings.Trim(hostPort, "[]")
	}
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") {
		return nil
	}
	name := strings.ToLower(strings.TrimSuffix(host, "."))
	if strings.HasSuffix("."+name, ".localhost") || known != nil && known(name) {
		return nil
	}
	return problem.Misdirected.Because("without TLS, no request for the host %q is answered, since a web page could have sent it; "+
		"use the address, or start the node with --host %s", name, name)
}
