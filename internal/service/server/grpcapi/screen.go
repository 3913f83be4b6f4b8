package grpcapi

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/service/server/port"
	"github.com/verdict-project/verdict/internal/service/server/reply"
)

// maxScreened bounds what is held of one frame, or of one request's headers.
const maxScreened = 2 * port.MaxHeaderBytes

var errNotGRPC = reply.BadRequest.Because("HTTP/2 is only for gRPC here; send this request in HTTP/1.1")

// screenedConn refuses an HTTP/2 connection whose first request is not gRPC. gRPC would
// answer it with a bare 415, which is no problem document and does not say what to do.
//
// Up to that request it reads each frame first, and then lets gRPC read the same bytes.
// So gRPC still exchanges settings and pings, and judges whatever is malformed.
type screenedConn struct {
	net.Conn
	frames *http2.Framer // nil once the first request has passed
	source io.LimitedReader
	seen   bytes.Buffer // read here, and not yet by gRPC
	begun  bool         // the preface has been read
}

func screen(conn net.Conn) net.Conn {
	const initialTableSize = 4096 // RFC 9113, section 6.5.2
	c := &screenedConn{Conn: conn}
	c.source.R = io.TeeReader(conn, &c.seen)
	c.frames = http2.NewFramer(nil, &c.source)
	c.frames.ReadMetaHeaders = hpack.NewDecoder(initialTableSize, nil)
	c.frames.SetMaxReadFrameSize(maxScreened)
	return c
}

func (c *screenedConn) Read(b []byte) (int, error) {
	if c.frames != nil && c.seen.Len() == 0 {
		request, err := c.readAhead()
		if request != nil && !isGRPC(request) {
			return 0, c.refuse(request)
		}
		if request != nil || err != nil { // gRPC meets the same error by itself
			c.frames = nil
		}
	}
	if c.seen.Len() > 0 {
		return c.seen.Read(b)
	}
	return c.Conn.Read(b)
}

// readAhead reads the preface or the next frame, and returns it if it begins a request.
func (c *screenedConn) readAhead() (*http2.MetaHeadersFrame, error) {
	c.source.N = maxScreened
	if !c.begun {
		c.begun = true
		_, err := io.CopyN(io.Discard, &c.source, int64(len(http2.ClientPreface)))
		return nil, err
	}
	frame, err := c.frames.ReadFrame()
	if request, ok := frame.(*http2.MetaHeadersFrame); ok && err == nil {
		return request, nil
	}
	return nil, err
}

func isGRPC(request *http2.MetaHeadersFrame) bool {
	for _, field := range request.RegularFields() {
		if field.Name == "content-type" && strings.HasPrefix(field.Value, "application/grpc") {
			return true
		}
	}
	return false
}

// refuse answers in one write. gRPC may be acknowledging settings meanwhile, but it
// too writes whole frames, and it has sent no headers for ours to conflict with.
func (c *screenedConn) refuse(request *http2.MetaHeadersFrame) error {
	withBody := request.PseudoValue("method") != http.MethodHead
	if _, err := c.Write(errNotGRPC.HTTP.LastInHTTP2(request.StreamID, withBody)); err != nil {
		return err
	}
	_ = port.Linger(c.Conn)
	return io.EOF
}
