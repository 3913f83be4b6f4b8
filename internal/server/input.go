package server

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// This file bounds what net/http may begin for a client before any handler has a say, and how long a handler goes on
// for a client that nobody is reading from.

// meter is called with each piece of input, above any TLS, before net/http has it. In HTTP/1, so many bytes of
// the same request's headers may have come before.
func (c *servedConn) meter(input []byte, before int) error {
	if requests := c.frames.count(input); requests > 0 {
		c.switched.Store(true)
		c.base.pace(requests)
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
	return c.base.noteArrival(weight, parsedBytes*c.headerBytes(before+len(input)))
}

// bufferBytes is the size of net/http's buffer for HTTP/1, and so the most that a request's trailers can have.
const bufferBytes = 4 << 10

// headerBytes returns how many bytes of headers net/http may take apart before it reads again. In HTTP/1 that is
// at most the given number.
func (c *servedConn) headerBytes(most int) int {
	switch kind := c.frames.header.kind(); {
	case kind == headersFrame || kind == continuationFrame: // compressed, a few bytes can stand for the most
		return maxHeaderBytes
	case c.switched.Load():
		return 0
	case !c.answering.Load():
		return most
	case c.sawEncoding.Load():
		return min(most, bufferBytes)
	}
	return 0
}

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

const headersFrame, goAwayFrame, continuationFrame = 1, 7, 9

// frameHeader begins each frame of HTTP/2.
type frameHeader [9]byte

func (h *frameHeader) length() int    { return int(h[0])<<16 | int(h[1])<<8 | int(h[2]) }
func (h *frameHeader) kind() byte     { return h[3] }
func (h *frameHeader) stream() uint32 { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

// frameCounter follows the frames of a connection that speaks HTTP/2.
type frameCounter struct {
	preface int // how much of it has come, or -1 if something else has
	header  frameHeader
	filled  int // of header
	rest    int // of the frame's payload
}

// count returns how many HEADERS frames begin in the next piece of input.
func (f *frameCounter) count(input []byte) (requests int) {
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
				f.filled, f.rest = 0, f.header.length()
				if f.header.kind() == headersFrame {
					requests++
				}
			}
		}
		input = input[n:]
	}
	return requests
}

// between reports whether the connection speaks HTTP/2, and its next byte begins a frame.
func (f *frameCounter) between() bool {
	return f.preface == len(http2Preface) && f.filled == 0 && f.rest == 0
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
