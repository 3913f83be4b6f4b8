package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Frames is a Target that asks one node over one HTTP/2 connection, and joins the requests that are due into one
// write. Go's stock client spends more on a request than a node does, so it cannot show what nodes are able to do.
type Frames struct {
	addr      string
	as        access.Client
	readBytes int // the size of its buffer

	mu   sync.Mutex
	conn *framesConn
}

// NewFrames returns a Target for the node at addr. It connects on demand.
func NewFrames(addr string, as access.Client) *Frames {
	if as.TLS = as.TLS.Clone(); as.TLS != nil {
		as.TLS.NextProtos = []string{http2.NextProtoTLS}
	}
	return &Frames{addr: addr, as: as, readBytes: 64 << 10}
}

// Ask implements Target.
func (f *Frames) Ask(ctx context.Context, r *workload.Request) Answer {
	c, err := f.connect(ctx)
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	s := &exchange{request: r, unsent: r.Value, done: make(chan error, 1)}
	c.add(s)
	select {
	case err = <-s.done:
	case <-ctx.Done():
		err = ctx.Err()
		c.cancel(s)
	}
	if err != nil {
		return Answer{Outcome: Silent, Err: err}
	}
	return interpret(r, &http.Response{StatusCode: s.status}, s.body, false)
}

// Close closes the connection. The Target can still be used.
func (f *Frames) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conn != nil {
		f.conn.Close()
	}
}

func (f *Frames) connect(ctx context.Context) (*framesConn, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conn != nil {
		return f.conn, nil
	}
	socket, err := f.as.Dial(ctx, f.addr)
	if err != nil {
		return nil, err
	}
	c := newFramesConn(socket, f)
	f.conn = c
	go c.write()
	go func() {
		err := c.read()
		f.mu.Lock()
		f.conn = nil
		f.mu.Unlock()
		c.fail(err)
	}()
	return c, nil
}

// exchange is one request and its response.
type exchange struct {
	request   *workload.Request
	id        uint32 // 0 until its headers have been sent
	cancelled bool
	unsent    []byte
	window    int

	status int
	body   []byte
	done   chan error
}

type framesConn struct {
	net.Conn
	target *Frames

	mu      sync.Mutex
	changed sync.Cond
	err     error
	out     *bytes.Buffer // writing a frame to it cannot fail
	framer  *http2.Framer // writes to out
	block   bytes.Buffer
	encoder *hpack.Encoder
	queue   []*exchange // not yet sent whole, oldest first
	open    map[uint32]*exchange
	nextID  uint32

	window, streamWindow, maxStreams int // as the node allows
}

// The first window and the largest frame that every HTTP/2 peer allows.
const firstWindow, largestFrame = 65535, 16384

func newFramesConn(socket net.Conn, target *Frames) *framesConn {
	c := &framesConn{
		Conn: socket, target: target, out: bytes.NewBufferString(http2.ClientPreface),
		open: map[uint32]*exchange{}, nextID: 1, window: firstWindow, streamWindow: firstWindow,
	}
	c.changed.L, c.framer, c.encoder = &c.mu, http2.NewFramer(c.out, nil), hpack.NewEncoder(&c.block)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
	_ = c.framer.WriteWindowUpdate(0, 1<<30)
	return c
}

func (c *framesConn) add(s *exchange) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		s.done <- c.err
		return
	}
	c.queue = append(c.queue, s)
	c.changed.Signal()
}

func (c *framesConn) cancel(s *exchange) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.cancelled = true; c.open[s.id] != nil {
		delete(c.open, s.id)
		_ = c.framer.WriteRSTStream(s.id, http2.ErrCodeCancel)
		c.changed.Signal()
	}
}

func (c *framesConn) fail(err error) {
	c.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.open {
		c.end(id, err)
	}
	for _, s := range c.queue {
		if s.id == 0 {
			s.done <- err
		}
	}
	c.err, c.queue = err, nil
	c.changed.Signal()
}

func (c *framesConn) end(id uint32, err error) {
	if s := c.open[id]; s != nil {
		delete(c.open, id)
		if s.cancelled = true; len(s.unsent) > 0 && err == nil {
			_ = c.framer.WriteRSTStream(id, http2.ErrCodeCancel) // the node has answered without the rest
		}
		s.done <- err
	}
}

func (c *framesConn) write() {
	var sending []byte
	for {
		c.mu.Lock()
		for c.frameQueue(); c.out.Len() == 0 && c.err == nil; c.frameQueue() {
			c.changed.Wait()
		}
		sending = append(sending[:0], c.out.Next(c.out.Len())...)
		spent := c.err != nil || c.nextID > math.MaxInt32
		c.mu.Unlock()
		if _, err := c.Write(sending); err != nil || spent {
			c.Close() // the reader then ends every exchange
			return
		}
	}
}

// frameQueue turns as much of the queue into frames as the node's limits allow.
func (c *framesConn) frameQueue() {
	for ; len(c.queue) > 0; c.queue[0], c.queue = nil, c.queue[1:] {
		s := c.queue[0]
		if s.cancelled {
			continue
		}
		if s.id == 0 {
			if len(c.open) >= c.maxStreams {
				return
			}
			c.frameHeaders(s)
		}
		for len(s.unsent) > 0 {
			n := min(len(s.unsent), s.window, c.window, largestFrame)
			if n <= 0 {
				return
			}
			_ = c.framer.WriteData(s.id, n == len(s.unsent), s.unsent[:n])
			s.unsent, s.window, c.window = s.unsent[n:], s.window-n, c.window-n
		}
	}
}

func (c *framesConn) frameHeaders(s *exchange) {
	s.id, s.window, c.nextID = c.nextID, c.streamWindow, c.nextID+2
	c.open[s.id] = s
	c.block.Reset()
	field := func(name, value string) { _ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) }
	r, as := s.request, c.target.as
	method, scheme, path := http.MethodGet, "http", "/v1/slots/"+url.PathEscape(r.Slot)
	if r.Kind != workload.Read {
		method = http.MethodPut
	} else if r.Wait > 0 {
		path += "?wait=" + url.QueryEscape(r.Wait.String())
	}
	if as.TLS != nil {
		scheme = "https"
	}
	field(":authority", c.target.addr)
	field(":method", method)
	field(":path", path)
	field(":scheme", scheme)
	if as.Token != nil {
		field("authorization", "Bearer "+as.Token())
	}
	if topology.MayBeCleaned(r.Slot) {
		field("verdict-slot", base64.RawURLEncoding.EncodeToString([]byte(r.Slot)))
	}
	if r.Key != "" {
		field("idempotency-key", r.Key)
	}
	if r.Kind != workload.Read {
		field("content-length", strconv.Itoa(len(r.Value)))
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.block.Bytes(), EndHeaders: true, EndStream: len(s.unsent) == 0})
}

func (c *framesConn) read() error {
	framer := http2.NewFramer(nil, bufio.NewReaderSize(c, c.target.readBytes))
	framer.SetReuseFrames()
	var status, received int
	decoder := hpack.NewDecoder(4096, func(f hpack.HeaderField) {
		if f.Name == ":status" {
			status, _ = strconv.Atoi(f.Value) // a status of 0 is a refusal
		}
	})
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		if f, ok := frame.(interface{ HeaderBlockFragment() []byte }); ok {
			if _, err := decoder.Write(f.HeaderBlockFragment()); err != nil {
				return err
			}
		}
		c.mu.Lock()
		if received += c.take(frame, status); received > 1<<20 {
			_ = c.framer.WriteWindowUpdate(0, uint32(received))
			received = 0
		}
		if len(c.queue) > 0 || c.out.Len() > 0 {
			c.changed.Signal()
		}
		c.mu.Unlock()
	}
}

var errGoneAway = errors.New("the node is closing the connection")

// take handles a frame, given the latest status, and returns how much of the connection's window it took.
func (c *framesConn) take(frame http2.Frame, status int) (used int) {
	id := frame.Header().StreamID
	s := c.open[id]
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		if s != nil {
			s.status = status
		}
	case *http2.DataFrame:
		if used = int(f.Length); s != nil {
			s.body = append(s.body, f.Data()...)
		}
	case *http2.RSTStreamFrame:
		c.end(id, fmt.Errorf("the node reset the stream: %v", f.ErrCode))
	case *http2.WindowUpdateFrame:
		if id == 0 {
			c.window += int(f.Increment)
		} else if s != nil {
			s.window += int(f.Increment)
		}
	case *http2.SettingsFrame:
		c.takeSettings(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.framer.WritePing(true, f.Data)
		}
	case *http2.GoAwayFrame:
		c.maxStreams = 0
		for id := range c.open {
			if id > f.LastStreamID {
				c.end(id, errGoneAway)
			}
		}
	}
	if f, ok := frame.(interface{ StreamEnded() bool }); ok && f.StreamEnded() {
		c.end(id, nil)
	}
	return used
}

func (c *framesConn) takeSettings(f *http2.SettingsFrame) {
	if f.IsAck() {
		return
	}
	if most, given := f.Value(http2.SettingMaxConcurrentStreams); given {
		c.maxStreams = int(most)
	} else if c.nextID == 1 {
		c.maxStreams = math.MaxInt32
	}
	if size, given := f.Value(http2.SettingInitialWindowSize); given {
		for _, s := range c.open {
			s.window += int(size) - c.streamWindow
		}
		c.streamWindow = int(size)
	}
	_ = c.framer.WriteSettingsAck()
}
