package h2

import (
	"bufio"
	"net/http"
	"sync"
	"syscall"

	"golang.org/x/net/http2"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// reader is what a connection needs only while it has input. It borrows one then, which another has just left in the processor's cache.
type reader struct {
	conn  *Conn
	plain *bufio.Reader // since each read of a TLS connection costs more than a small frame does
	in    *http2.Framer
	block headerBlock
}

var readers = sync.Pool{New: func() any {
	r := &reader{block: headerBlock{decoder: decoder{names: map[string]fieldName{}}, request: http.Request{Proto: "HTTP/2.0", ProtoMajor: 2, Header: http.Header{}}}}
	r.plain = bufio.NewReader((*plaintext)(r))
	r.in = http2.NewFramer(nil, r.plain)
	r.in.SetMaxReadFrameSize(frameBytes)
	r.in.SetReuseFrames()
	return r
}}

func (c *Conn) wake() {
	c.reader = readers.Get().(*reader)
	c.conn, c.block.table, c.block.limit, c.block.request.RemoteAddr = c, &c.table, c.config.HeaderBytes, c.remote
}

// rest is called only between two frames, and outside any block of headers. So the reader has nothing of this connection's.
func (c *Conn) rest() {
	c.conn, c.block.table = nil, nil
	readers.Put(c.reader)
	socket.Return(c.input.buffer)
	c.reader, c.input.buffer, c.input.unread = nil, nil, nil
}

// plaintext is a connection's input, above any TLS.
type plaintext reader

func (p *plaintext) Read(b []byte) (int, error) {
	n, err := p.conn.socket.To.Read(b)
	if n == 0 {
		return 0, err
	}
	p.conn.input.between = false
	return n, nil // an error will come again
}

// Input buffers a connection's socket, beneath any TLS. The requests that one read of the socket has brought make a batch,
// however many TLS records they came in.
type Input struct {
	read   func([]byte) (int, error)
	conn   *Conn
	buffer []byte
	unread []byte
	filled bool // the last read had no more room

	// It gives errRest in place of waiting, if all three hold.
	drained bool // the last read has emptied the socket, and was not followed by a rest
	between bool // no byte of the next frame has been read, and no deadline waits for one
	quiet   bool
}

// errRest is temporary, so crypto/tls keeps the part of a record that it has.
const errRest = syscall.EAGAIN

// An Input's buffer doubles while reads fill it, up to mostInput, which holds a few hundred requests.
const mostInput = 32 << 10

// NewInput returns an Input for a socket's Read, which must return an error again once it has returned it with data.
func NewInput(read func([]byte) (int, error)) *Input { return &Input{read: read} }

func (in *Input) Read(b []byte) (int, error) {
	if len(in.unread) == 0 {
		if in.conn != nil {
			in.conn.Pause()
		}
		switch {
		case in.drained && in.between && in.quiet:
			in.drained = false
			return 0, errRest
		case in.buffer == nil:
			in.buffer = socket.Borrow()[:socket.BufferBytes]
		case in.filled && len(in.buffer) < mostInput:
			socket.Return(in.buffer)
			in.buffer = make([]byte, 2*len(in.buffer))
		}
		n, err := in.read(in.buffer)
		if n == 0 {
			return 0, err
		}
		in.unread, in.filled, in.drained = in.buffer[:n], n == len(in.buffer), n < len(in.buffer)
		if in.conn != nil {
			in.conn.judgeBacklog(n == mostInput)
		}
	}
	n := copy(b, in.unread)
	in.unread = in.unread[n:]
	return n, nil
}
