package h2

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// Prepare readies the request for an ordinary handler. It must be called in [Handler.Open], after Charge. The function
// that it returns runs the handler, and returns once the answer has been sent; call it on another goroutine.
//
// The handler's ResponseWriter can flush and set deadlines, and sends the trailers that have http.TrailerPrefix. A
// request's own trailers are dropped. A panic resets the stream, and goes on unless it is http.ErrAbortHandler.
func (s *Stream) Prepare(ctx context.Context, handler http.Handler) (run func()) {
	c := s.conn
	ctx, cancel := context.WithCancel(ctx)
	r := c.block.request.WithContext(ctx)
	x := &exchange{Stream: s, header: http.Header{}, stated: -1, cond: sync.Cond{L: &c.mu}}
	r.Header, r.Body = r.Header.Clone(), (*requestBody)(x)
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)

	c.mu.Lock()
	defer c.unlock()
	s.changed, s.onGone, s.writeBy = &x.cond, cancel, c.after(c.config.WriteTimeout)
	if err != nil {
		c.reset(s.id, http2.ErrCodeProtocol)
	}
	return func() {
		defer cancel()
		defer x.leave()
		if !s.Gone() {
			handler.ServeHTTP(x, r)
			_ = x.flush(true) // it fails only if the client has gone
		}
	}
}

// exchange is the ResponseWriter of an ordinary handler.
type exchange struct {
	*Stream
	cond     sync.Cond
	header   http.Header
	status   int
	stated   int64 // in Content-Length, or -1
	written  int64
	pending  []byte // written, and not yet given to the stream
	headSent bool
}

// leave resets a stream whose answer is not whole, so that the client cannot take it for whole.
func (x *exchange) leave() {
	c := x.conn
	c.mu.Lock()
	if !x.answerEnded && !x.Gone() {
		c.reset(x.id, http2.ErrCodeInternal)
	}
	x.endWork()
	c.unlock()
	if cause := recover(); cause != nil && cause != http.ErrAbortHandler {
		panic(cause)
	}
}

func (x *exchange) Header() http.Header { return x.header }

func (x *exchange) WriteHeader(status int) {
	if x.status != 0 || status < http.StatusOK {
		return
	}
	x.status = status
	if stated := x.header["Content-Length"]; len(stated) > 0 {
		x.stated, _ = strconv.ParseInt(stated[0], 10, 64) // one that is no number allows no body
	}
}

func (x *exchange) Write(p []byte) (n int, err error) {
	x.WriteHeader(http.StatusOK)
	if x.written += int64(len(p)); x.stated >= 0 && x.written > x.stated {
		return 0, http.ErrContentLength
	}
	for n < len(p) && err == nil {
		part := p[n:min(len(p), n+frameBytes-len(x.pending))]
		if x.pending, n = append(x.pending, part...), n+len(part); len(x.pending) == frameBytes {
			err = x.flush(false)
		}
	}
	return n, err
}

// Flush implements http.Flusher.
func (x *exchange) Flush() { _ = x.flush(false) }

// FlushError is for http.ResponseController.
func (x *exchange) FlushError() error { return x.flush(false) }

// flush returns once all that was written is in the connection's buffer.
func (x *exchange) flush(last bool) error {
	x.WriteHeader(http.StatusOK)
	if last && x.stated >= 0 && x.written != x.stated && !x.headOnly {
		return http.ErrContentLength
	}
	if !x.headSent {
		x.describe(last)
	}
	part := string(x.pending)
	if x.pending = x.pending[:0]; x.headOnly {
		part = ""
	}
	trailers := last && x.hasTrailers()
	endsNow := last && !trailers

	c := x.conn
	c.mu.Lock()
	defer c.unlock()
	if !x.headSent && x.awaitRoom() {
		x.headSent = true
		c.encodeAnswer(x.status, x.header)
		x.sendHeaders(endsNow && part == "")
	}
	if (part != "" || endsNow) && !x.answerEnded && x.awaitRoom() {
		for x.send(part, endsNow); x.unsent != ""; x.cond.Wait() {
			c.wakeWriter()
		}
	}
	if trailers && x.awaitRoom() {
		for name, values := range x.header {
			if name, ok := strings.CutPrefix(name, http.TrailerPrefix); ok {
				c.encodeAnswer(0, http.Header{name: values})
			}
		}
		x.sendHeaders(true)
	}
	if x.Gone() && !x.answerEnded {
		return ErrGone
	}
	return nil
}

// awaitRoom waits until the connection's buffer can take a small frame, and reports whether the stream is still open.
func (x *exchange) awaitRoom() bool {
	for c := x.conn; len(c.out) >= smallRoom && !x.Gone(); c.emptied.Wait() {
		c.wakeWriter()
	}
	return !x.Gone()
}

// describe adds the headers that net/http would.
func (x *exchange) describe(whole bool) {
	if _, set := x.header["Content-Type"]; !set && len(x.pending) > 0 {
		x.header.Set("Content-Type", http.DetectContentType(x.pending))
	}
	if whole && x.stated < 0 && x.written > 0 {
		x.header.Set("Content-Length", strconv.FormatInt(x.written, 10))
	}
}

func (x *exchange) hasTrailers() bool {
	for name := range x.header {
		if strings.HasPrefix(name, http.TrailerPrefix) {
			return true
		}
	}
	return false
}

// SetReadDeadline is for http.ResponseController.
func (x *exchange) SetReadDeadline(t time.Time) error { return x.setDeadline(&x.readBy, t) }

// SetWriteDeadline is for http.ResponseController.
func (x *exchange) SetWriteDeadline(t time.Time) error { return x.setDeadline(&x.writeBy, t) }

func (x *exchange) setDeadline(by *ticks, t time.Time) error {
	c := x.conn
	c.mu.Lock()
	defer c.unlock()
	switch left := time.Until(t); {
	case x.Gone():
		return ErrGone
	case t.IsZero():
		*by = never
	case left > 0:
		*by = c.after(left)
	default:
		*by = c.now
		x.checkTimeouts()
	}
	return nil
}

// requestBody is the body that an ordinary handler reads. It returns io.EOF only at the end of a whole one.
type requestBody exchange

func (b *requestBody) Read(p []byte) (int, error) {
	c := b.conn
	c.mu.Lock()
	defer c.unlock()
	if b.bodyErr == nil && !b.headSent {
		b.askForBody()
	}
	for ; len(b.body) == 0 && b.bodyErr == nil && !b.requestEnded; b.cond.Wait() {
		c.wakeWriter()
	}
	if b.bodyErr != nil {
		return 0, b.bodyErr
	}
	if len(b.body) == 0 {
		return 0, io.EOF
	}
	n := copy(p, b.body)
	if b.body = b.body[n:]; len(b.body) == 0 {
		b.body = nil
	}
	b.memory.Shrink(bufferCopies * n)
	b.reserved -= int32(bufferCopies * n)
	b.returnWindow()
	return n, nil
}

func (b *requestBody) Close() error {
	b.conn.mu.Lock()
	defer b.conn.unlock()
	b.failBody(http.ErrBodyReadAfterClose)
	return nil
}

// GrowStack gives the calling goroutine the stack that a request needs, while there is little on it. It would otherwise be
// doubled and copied several times on the way to its answer.
//
//go:noinline
func GrowStack(i int) byte {
	var frame [10 << 10]byte
	return frame[i]
}
