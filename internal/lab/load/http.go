package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/service/access"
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
	conn, err := h.take(ctx)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	resp, body, err := h.exchange(ctx, conn, r)
	if err != nil {
		// The idle connections probably lead to the same dead process, and
		// would each cost a request its attempt.
		conn.Close()
		h.Close()
		return Answer{Outcome: Silent, Err: err}
	}
	if resp.Close {
		conn.Close()
	} else {
		h.put(conn)
	}
	return interpret(r, resp.StatusCode, body)
}

func (h *HTTP) exchange(ctx context.Context, conn *httpConn, r *workload.Request) (*http.Response, []byte, error) {
	deadline, _ := ctx.Deadline()
	if err := conn.SetDeadline(deadline); err != nil {
		return nil, nil, err
	}
	conn.out = h.appendRequest(conn.out[:0], r)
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
	add(" HTTP/1.1\r\nHost: ", h.addr)
	if h.Client.Token != nil {
		add("\r\nAuthorization: Bearer ", h.Client.Token())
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

func interpret(r *workload.Request, status int, body []byte) Answer {
	switch read := r.Kind == workload.Read; {
	case status == http.StatusOK:
		return Answer{Outcome: Decided, Status: status, Value: body}
	case status == http.StatusCreated && !read:
		return Answer{Outcome: Won, Status: status, Value: body}
	case status == http.StatusNotFound && read:
		return Answer{Outcome: Undecided, Status: status}
	}
	return Answer{Outcome: Refused, Status: status, Err: fmt.Errorf("HTTP %d: %s", status, bytes.TrimSpace(body))}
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
