package server

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// This file bounds what net/http may begin for a client before any handler has a say, and how long a handler goes on
// for a client that nobody is reading from.

// meter is called with each piece of input, above any TLS, before net/http has it.
func (c *servedConn) meter(input []byte) error {
	if requests := c.frames.count(input); requests > 0 {
		c.switched.Store(true)
		if err := c.base.admitRequests(requests); err != nil {
			return err
		}
	}
	select {
	case <-c.base.closed: // crypto/tls would go on with what it has buffered
		return net.ErrClosed
	default:
	}
	weight, pending := readWeight+len(input), c.base.received.Add(readWeight)
	if !c.answering.Load() { // this may be the end of a request's headers, all of which net/http then takes apart
		weight = max(weight, int(min(pending, checkBytes)))
	}
	return c.base.noteArrival(weight)
}

// maxStrangerRequests is how many requests an HTTP/2 connection may begin before it has shown a credential, counted
// from when it was last idle.
const maxStrangerRequests = 16

var errStrangerHoards = errors.New("the client keeps many requests open, and has shown no credential")

// admitRequests waits while a connection without a credential has begun too many requests. It does not refuse at once,
// since an honest client may send thousands before the first has reached its handler.
func (c *conn) admitRequests(requests int) error {
	if !c.set.guarded || c.identified.Load() || c.unproven.Add(int64(requests)) <= maxStrangerRequests {
		return nil
	}
	for timeout := time.After(requestTimeout); !c.identified.Load() && c.unproven.Load() > maxStrangerRequests; {
		select {
		case <-c.proceed:
		case <-c.closed:
			return net.ErrClosed
		case <-timeout:
			return errStrangerHoards
		}
	}
	return nil
}

// resumeRequests wakes admitRequests.
func (c *conn) resumeRequests() {
	c.unproven.Store(0)
	select {
	case c.proceed <- struct{}{}:
	default:
	}
}

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// frameCounter follows the frames of a connection that speaks HTTP/2.
type frameCounter struct {
	preface int // how much of it has come, or -1 if something else has
	header  [9]byte
	filled  int // of header
	rest    int // of the frame's payload
}

// count returns how many HEADERS frames begin in the next piece of input.
func (f *frameCounter) count(input []byte) (requests int) {
	const headersFrame = 1
	for len(input) > 0 && f.preface >= 0 {
		var n int
		switch {
		case f.preface < len(http2Preface):
			n = min(len(input), len(http2Preface)-f.preface)
			if f.preface += n; string(input[:n]) != http2Preface[f.preface-n:f.preface] {
				f.preface = -1
			}
		case f.rest > 0:
			n = min(len(input), f.rest)
			f.rest -= n
		default:
			n = copy(f.header[f.filled:], input)
			if f.filled += n; f.filled == len(f.header) {
				f.filled, f.rest = 0, int(f.header[0])<<16|int(f.header[1])<<8|int(f.header[2])
				if f.header[3] == headersFrame {
					requests++
				}
			}
		}
		input = input[n:]
	}
	return requests
}

// recheckPeriod is how often a request that lasts is checked for a client that has gone, or has lost its credential.
const recheckPeriod = 5 * time.Second

// whileWanted returns the context for a request that may outlast the timeouts. It ends once entitled is false.
//
// In HTTP/1, net/http stops reading when input follows a request, and so never sees that client leave. Therefore the
// kernel is asked.
func (c *conn) whileWanted(ctx context.Context, entitled func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := make(chan *time.Timer, 1) // for its own function, which could run before a variable is set
	timer <- time.AfterFunc(recheckPeriod, func() {
		t := <-timer
		defer func() { timer <- t }()
		if !entitled() {
			cancel()
		}
		if !c.served.switched.Load() && socket.Inspect(c.Conn).Closed {
			c.served.inputEnded()
		}
		if ctx.Err() == nil {
			t.Reset(recheckPeriod)
		}
	})
	return ctx, func() {
		cancel()
		t := <-timer
		t.Stop()
		timer <- t
	}
}
