package httpslots

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/service/node"
	"github.com/verdict-project/verdict/internal/service/server/gate"
	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

// plainBuffer is what a connection keeps for each direction between requests.
const plainBuffer = port.BufferBytes

// plainConn serves the requests that nearly all are (see parsePlain) at the cost
// of one wake-up each. Its goroutine submits a request and goes back to reading;
// whichever goroutine learns the result writes the answer. There may be TLS below it.
type plainConn struct {
	gate *gate.Gate
	conn net.Conn

	in       []byte // read, and not yet served
	deadline time.Time

	// unanswered is held from a request's start until its answer is written, so
	// that answers keep their order, and a client that takes none gets no more.
	unanswered sync.Mutex
	out        []byte
}

// ServePlain serves conn, from which head has been read, until it ends or brings
// a request that is not plain. In that case it returns the bytes not yet served.
// When stopping ends, it closes conn after the answer that is due.
func ServePlain(stopping context.Context, g *gate.Gate, conn net.Conn, head []byte) (rest []byte) {
	c := &plainConn{gate: g, conn: conn, in: head}
	sending, endInput := context.WithCancel(stopping)
	defer endInput()
	defer context.AfterFunc(stopping, c.stop)()

	for {
		req, size, err := c.next()
		if err == nil {
			c.in = c.in[:copy(c.in, c.in[size:])]
			c.submit(sending, req)
			continue
		}
		// net/http also words the answer to a request that ends half way.
		if len(c.in) > 0 && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.afterAnswer(func() error { return conn.SetReadDeadline(time.Time{}) })
			return c.in
		}
		endInput()
		c.afterAnswer(conn.Close)
		return nil
	}
}

// stop closes the connection once it has its answer, or has had time to take it.
func (c *plainConn) stop() {
	defer time.AfterFunc(port.StopGrace, func() { c.conn.Close() }).Stop()
	c.afterAnswer(c.conn.Close)
}

func (c *plainConn) afterAnswer(do func() error) {
	c.unanswered.Lock()
	defer c.unanswered.Unlock()
	_ = do()
}

var errNotPlain = errors.New("the request is not plain")

// next reads until c.in begins with a whole request.
func (c *plainConn) next() (req plainRequest, size int, err error) {
	for c.skipEmptyLines(); len(c.in) == 0; c.skipEmptyLines() {
		if err := c.awaitRequest(); err != nil {
			return req, 0, err
		}
	}
	for partial := false; ; partial = true {
		req, size, plain := parsePlain(c.in)
		if !plain {
			return req, 0, errNotPlain
		} else if size <= len(c.in) {
			return req, size, nil
		} else if !partial {
			c.setDeadline(port.RequestTimeout)
		}
		for len(c.in) < size {
			if err := c.read(size); err != nil {
				return req, 0, err
			}
		}
	}
}

// skipEmptyLines drops the CRLF that some clients send after a body (RFC 9112, section 2.2).
func (c *plainConn) skipEmptyLines() {
	if rest := bytes.TrimLeft(c.in, "\r\n"); len(rest) < len(c.in) {
		c.in = c.in[:copy(c.in, rest)]
	}
}

// awaitRequest reads the first bytes of a request.
func (c *plainConn) awaitRequest() error {
	if cap(c.in) > maxPlainHead {
		c.in = nil
	}
	for {
		// Moving the deadline for every request would cost more than parsing it.
		if time.Until(c.deadline) < port.IdleTimeout/2 {
			c.setDeadline(port.IdleTimeout)
		}
		err := c.read(plainBuffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if c.unanswered.TryLock() { // a client that waits for its answer is not idle
			c.unanswered.Unlock()
			return err
		}
	}
}

func (c *plainConn) setDeadline(after time.Duration) {
	c.deadline = time.Now().Add(after)
	c.conn.SetReadDeadline(c.deadline)
}

// read reads once, with room for at least size bytes in all.
func (c *plainConn) read(size int) error {
	c.in = slices.Grow(c.in, max(size, plainBuffer)-len(c.in))
	n, err := c.conn.Read(c.in[len(c.in):cap(c.in)])
	c.in = c.in[:len(c.in)+n]
	return err
}

func (c *plainConn) submit(sending context.Context, req plainRequest) {
	from := gate.Caller{Authorization: req.authorization, Chain: port.ChainOf(c.conn)}
	c.unanswered.Lock()
	if req.Wait > 0 {
		go func() { c.answer(ask(sending, c.gate, from, req.Request)) }()
		return
	}
	burst := c.gate.Burst()
	defer burst.End()
	burst.Submit(from, req.Request, c.answer)
}

// answer must not block, for other requests wait for the goroutine that calls it.
func (c *plainConn) answer(result node.Result, p *reply.Problem) {
	c.out = toHTTP(result, p).Append(c.out[:0])
	if rest, finished := port.TryWrite(c.conn, c.out); !finished {
		go c.finishAnswer(rest)
		return
	}
	c.answered()
}

func (c *plainConn) finishAnswer(rest []byte) {
	defer c.answered()
	c.conn.SetWriteDeadline(time.Now().Add(port.WriteTimeout))
	defer c.conn.SetWriteDeadline(time.Time{})
	if _, err := c.conn.Write(rest); err != nil {
		c.conn.Close()
	}
}

func (c *plainConn) answered() {
	if cap(c.out) > 2*plainBuffer {
		c.out = nil
	}
	c.unanswered.Unlock()
}
