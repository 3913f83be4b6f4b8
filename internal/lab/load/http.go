package load

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// HTTP is a Target that asks one node over plain HTTP/1.1, with a kept-alive
// connection for each request in flight.
//
// It does without http.Client, which hands each request through two more
// goroutines, and which resends some failed requests unasked.
type HTTP struct {
	addr string
	// Client says whether to use TLS, and as whom. Set it before the first Ask.
	Client access.Client
	// Strict checks each error response against the contract, and notices within seconds a
	// machine that lost power without closing its connections. Set it before the first Ask.
	Strict bool

	mu   sync.Mutex
	idle []*httpConn // most recently used last
}

type httpConn struct {
	net.Conn
	in  *bufio.Reader
	out []byte
}

// NewHTTP returns a Target for the node at addr. It connects on demand.
func NewHTTP(addr string) *HTTP { return &HTTP{addr: addr} }

// Ask implements Target.
func (h *HTTP) Ask(ctx context.Context, r *workload.Request) Answer {
	resp, body, err := h.roundTrip(ctx, func(out []byte) []byte { return h.appendRequest(out, r) })
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	return interpret(r, resp, body, h.Strict)
}

// roundTrip sends the request that write appends to a buffer.
func (h *HTTP) roundTrip(ctx context.Context, write func([]byte) []byte) (*http.Response, []byte, error) {
	conn, err := h.take(ctx)
	if err != nil {
		return nil, nil, err
	}
	conn.out = write(conn.out[:0])
	resp, body, err := conn.exchange(ctx)
	if err != nil {
		// The idle connections probably lead to the same dead process, and
		// would each cost a request its attempt.
		conn.Close()
		h.Close()
		return nil, nil, err
	}
	if resp.Close {
		conn.Close()
	} else {
		h.put(conn)
	}
	return resp, body, nil
}

func (conn *httpConn) exchange(ctx context.Context) (*http.Response, []byte, error) {
	deadline, _ := ctx.Deadline()
	if err := conn.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	if _, err := conn.Write(conn.out); err != nil {
		return nil, nil, err
	}
	resp, err := http.ReadResponse(conn.in, nil)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	if resp.ContentLength < 0 || resp.ContentLength > 1<<20 {
		body, err := io.ReadAll(resp.Body)
		return resp, body, err
	}
	body := make([]byte, resp.ContentLength)
	_, err = io.ReadFull(resp.Body, body)
	return resp, body, err
}

func (h *HTTP) appendRequest(out []byte, r *workload.Request) []byte {
	add := func(parts ...string) {
		for _, part := range parts {
			out = append(out, part...)
		}
	}
	if r.Kind == workload.Read {
		add("GET /v1/slots/", url.PathEscape(r.Slot))
		if r.Wait > 0 {
			add("?wait=", url.QueryEscape(r.Wait.String()))
		}
	} else {
		add("PUT /v1/slots/", url.PathEscape(r.Slot))
	}
	out = h.appendCommonHeaders(out)
	if topology.MayBeCleaned(r.Slot) {
		add("\r\nVerdict-Slot: ", base64.RawURLEncoding.EncodeToString([]byte(r.Slot)))
	}
	if r.Kind == workload.Read {
		return append(out, "\r\n\r\n"...)
	}
	if r.Key != "" {
		add("\r\nIdempotency-Key: ", r.Key)
	}
	add("\r\nContent-Length: ", strconv.Itoa(len(r.Value)), "\r\n\r\n")
	return append(out, r.Value...)
}

// appendCommonHeaders ends the request line, and adds the headers that every request has.
func (h *HTTP) appendCommonHeaders(out []byte) []byte {
	out = append(append(out, " HTTP/1.1\r\nHost: "...), h.addr...)
	if h.Client.Token != nil {
		out = append(append(out, "\r\nAuthorization: Bearer "...), h.Client.Token()...)
	}
	return out
}

func interpret(r *workload.Request, resp *http.Response, body []byte, strict bool) Answer {
	a := Answer{Status: resp.StatusCode}
	switch read := r.Kind == workload.Read; {
	case a.Status == http.StatusOK:
		a.Outcome, a.Value = Decided, body
	case a.Status == http.StatusCreated && !read:
		a.Outcome, a.Value = Won, body
	case a.Status == http.StatusNotFound && read:
		a.Outcome = Undecided
	case a.Status == http.StatusGone:
		var p problem
		_ = json.Unmarshal(body, &p) // what is no problem has no type
		a = goneAnswer(p.Type)
	default:
		a.Outcome, a.Err = Refused, fmt.Errorf("HTTP %d: %s", a.Status, bytes.TrimSpace(body))
	}
	if strict && !a.Outcome.told() {
		a.Malformed = checkProblem(resp, body)
	}
	return a
}

// The types of the problems whose status is 410.
const (
	sealedType  = "urn:verdict:problem:sealed"
	retiredType = "urn:verdict:problem:retired"
)

func goneAnswer(problemType string) Answer {
	switch problemType {
	case sealedType:
		return Answer{Outcome: Sealed, Status: http.StatusGone, Err: client.ErrSealed}
	case retiredType:
		return Answer{Outcome: Retired, Status: http.StatusGone, Err: client.ErrRetired}
	}
	return malformed(fmt.Errorf("a 410 has the type %q", problemType))
}

// problem is the body of an error response (RFC 9457).
type problem struct {
	Type, Detail string
	Status       int
}

// check requires the type "undecided" with the status 404, and with no other.
func (p problem) check() error {
	if (p.Type == "urn:verdict:problem:undecided") != (p.Status == http.StatusNotFound) || p.Status < 400 {
		return fmt.Errorf("a problem of type %q has status %d", p.Type, p.Status)
	}
	return nil
}

func checkProblem(resp *http.Response, body []byte) error {
	var p problem
	if json.Unmarshal(body, &p) != nil || p.Status != resp.StatusCode ||
		resp.Header.Get("Content-Type") != "application/problem+json" || resp.Header.Get("Cache-Control") != "no-store" {
		return fmt.Errorf("%s is not an uncached problem: %.200s", resp.Status, body)
	}
	return p.check()
}

// keepAlive detects a connection whose other end has lost power, which the client learns only when it sends a
// packet. The probes are four seconds apart, so one is sent before the rebooted machine has been up for the
// five seconds of promise 4. A frozen or slow node is not affected: its kernel answers the probe, and the
// request goes on waiting.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Second, Interval: 4 * time.Second}

func probeOften(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepAlive) // without it, a dead connection is only found later
	}
}

func (h *HTTP) take(ctx context.Context) (*httpConn, error) {
	h.mu.Lock()
	if last := len(h.idle) - 1; last >= 0 {
		conn := h.idle[last]
		h.idle = h.idle[:last]
		h.mu.Unlock()
		return conn, nil
	}
	h.mu.Unlock()
	conn, err := h.Client.Dial(ctx, h.addr)
	if err != nil {
		return nil, err
	}
	if h.Strict {
		probeOften(conn)
	}
	return &httpConn{Conn: conn, in: bufio.NewReaderSize(conn, 1024)}, nil
}

func (h *HTTP) put(conn *httpConn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.idle = append(h.idle, conn)
}

// Idle returns how many connections are open and not in use.
func (h *HTTP) Idle() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.idle)
}

// CloseOldest closes the connection that has been idle for longest, if any is.
func (h *HTTP) CloseOldest() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.idle) > 0 {
		h.idle[0].Close()
		h.idle = h.idle[1:]
	}
}

// Close closes the idle connections. The Target can still be used.
func (h *HTTP) Close() {
	h.mu.Lock()
	idle := h.idle
	h.idle = nil
	h.mu.Unlock()
	for _, conn := range idle {
		conn.Close()
	}
}

// maxStockConnections is the most that a Stock target opens to its node. Five
// full pools stay within the 20,000 files that a process commonly may have.
const maxStockConnections = 3500

// Stock is a Target that asks one node through Go's own http.Transport, as a
// user's program would.
type Stock struct {
	// Strict checks each error response against the contract. Set it before the first Ask.
	Strict bool

	base      string // the URL of the node
	token     func() string
	transport *http.Transport
}

// NewStock returns a Target for the node at addr. With TLS and http2 it offers
// both protocols, and the node chooses. In plain text nothing is negotiated, so
// http2 speaks HTTP/2 alone.
func NewStock(addr string, as access.Client, http2 bool) *Stock {
	scheme, protocols := "https://", new(http.Protocols)
	if as.TLS == nil {
		scheme = "http://"
		protocols.SetHTTP1(!http2)
		protocols.SetUnencryptedHTTP2(http2)
	} else {
		protocols.SetHTTP1(true)
		protocols.SetHTTP2(http2)
	}
	config := as.TLS.Clone()
	if config != nil {
		config.ClientSessionCache = nil // Go resumes no sessions unless it is told to
	}
	return &Stock{base: scheme + addr, token: as.Token, transport: &http.Transport{
		TLSClientConfig: config, Protocols: protocols,
		MaxConnsPerHost: maxStockConnections, MaxIdleConnsPerHost: maxStockConnections,
	}}
}

// ShareConnections makes all requests share two HTTP/2 connections, as gRPC's clients do,
// even while the node does not answer. Call it before the first Ask.
func (s *Stock) ShareConnections() {
	s.transport.MaxConnsPerHost = 2
	// All requests wait for these two, so a dial must not sit in TCP's back-off.
	s.transport.DialContext = (&net.Dialer{Timeout: time.Second, KeepAliveConfig: keepAlive}).DialContext
}

// Ask implements Target.
func (s *Stock) Ask(ctx context.Context, r *workload.Request) Answer {
	req, err := s.request(ctx, r)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	resp, body, err := s.roundTrip(req)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	return interpret(r, resp, body, s.Strict)
}

func (s *Stock) roundTrip(req *http.Request) (*http.Response, []byte, error) {
	if s.token != nil {
		req.Header.Set("Authorization", "Bearer "+s.token())
	}
	resp, err := s.transport.RoundTrip(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	return resp, body, err
}

func (s *Stock) request(ctx context.Context, r *workload.Request) (*http.Request, error) {
	method, target, body := http.MethodGet, s.base+"/v1/slots/"+url.PathEscape(r.Slot), io.Reader(nil)
	if r.Kind != workload.Read {
		method, body = http.MethodPut, bytes.NewReader(r.Value)
	} else if r.Wait > 0 {
		target += "?wait=" + url.QueryEscape(r.Wait.String())
	}
	req, err := http.NewRequestWithContext(ctx, method, target, body)
	if err != nil {
		return nil, err
	}
	if r.Key != "" {
		req.Header.Set("Idempotency-Key", r.Key)
	}
	if topology.MayBeCleaned(r.Slot) {
		req.Header.Set("Verdict-Slot", base64.RawURLEncoding.EncodeToString([]byte(r.Slot)))
	}
	return req, nil
}

// Close closes the idle connections.
func (s *Stock) Close() { s.transport.CloseIdleConnections() }
