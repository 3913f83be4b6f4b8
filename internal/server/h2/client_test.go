package h2

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

var testConfig = Config{
	Streams: 2000, HeaderBytes: 16 << 10, Gap: func() time.Duration { return 0 },
	RequestTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 5 * time.Minute,
}

var (
	okHead  = NewHead(http.StatusOK, http.Header{"Content-Type": {"text/plain"}}, "Content-Length")
	badHead = NewHead(http.StatusBadRequest, nil, "Content-Length")
)

const bodyLimit = 64 << 10

// site is a Handler. By callback, /echo answers with the body, /hold leaves the answer to the test, and /refuse answers
// without memory. Other paths go to an ordinary handler.
type site struct {
	ordinary http.HandlerFunc
	room     int64 // if not zero, for all requests together
	used     atomic.Int64

	mu      sync.Mutex
	bodies  []string // that /echo was given as whole
	held    []*Stream
	batches []int
	opened  int
}

type siteMemory struct {
	*site
	bytes int
}

func (m *siteMemory) Grow(n int) bool {
	if m.room > 0 && m.used.Load()+int64(n) > m.room {
		return false
	}
	m.Shrink(-n)
	return true
}

func (m *siteMemory) Shrink(n int) {
	m.bytes -= n
	m.used.Add(int64(-n))
}

func (m *siteMemory) Release() { m.used.Add(int64(-m.bytes)) } // so that a second call shows

type echo struct {
	*site
	stream *Stream
}

func (e echo) Body(body string, err error) {
	if err != nil {
		e.stream.Answer(badHead, err.Error())
		return
	}
	e.note(body)
	e.stream.Answer(okHead, body)
}

func (h *site) note(body string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.bodies = append(h.bodies, body)
}

// ServeHTTP is /echo as an ordinary handler.
func (h *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if h.ordinary != nil {
		h.ordinary(w, r)
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		w.WriteHeader(http.StatusBadRequest)
		io.WriteString(w, err.Error())
		return
	}
	h.note(string(body))
	w.Write(body)
}

func (h *site) Open(s *Stream, r *http.Request) {
	if h.opened++; r.RequestURI == "/refuse" {
		s.Answer(badHead, "refused")
		return
	}
	memory := &siteMemory{site: h}
	memory.Grow(1)
	switch s.Charge(memory); r.RequestURI {
	case "/echo":
		s.Collect(bodyLimit, echo{h, s})
	case "/hold":
		h.held = append(h.held, s)
	default:
		go s.Prepare(context.Background(), h)()
	}
}

func (h *site) Oversized(s *Stream, _ *http.Request) { s.Answer(badHead, "oversized") }

func (h *site) Pause() {
	if h.opened > 0 {
		h.batches, h.opened = append(h.batches, h.opened), 0
	}
}

// throughInput is a socket that is read through an Input.
type throughInput struct {
	net.Conn
	input *Input
}

func (c throughInput) Read(b []byte) (int, error) { return c.input.Read(b) }

func serve(stopping context.Context, conn net.Conn, config Config, handler Handler) *Conn {
	input := NewInput(conn.Read)
	c := NewConn(socket.Sender{To: throughInput{conn, input}, Timeout: config.WriteTimeout}, input, config, handler)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer c.Close()
		c.Start(stopping)
		go tickUntil(ended, c)
		for c.Read() {
		}
	}()
	return c
}

func tickUntil(ended <-chan struct{}, c *Conn) {
	for ticks := time.Tick(Tick); ; c.Tick() {
		select {
		case <-ended:
			return
		case <-ticks:
		}
	}
}

// client writes frames by hand, in a bubble of package synctest. They are sent together by settle.
type client struct {
	*http2.Framer
	t       *testing.T
	socket  net.Conn
	unsent  bytes.Buffer
	sending chan []byte
	block   bytes.Buffer
	encoder *hpack.Encoder

	*site
	conn *Conn
	stop context.CancelFunc

	// The listener writes these under the lock. The test reads them after settle, while nothing else runs.
	heard   sync.Mutex
	streams map[uint32]string // what has come on each, such as "200 hello END"; stream 0 has GOAWAY and EOF
	headers map[uint32][]hpack.HeaderField
	pongs   int
	pings   int
	packets int
	taken   atomic.Int64 // bytes that the server has read
}

func newClient(t *testing.T, socket net.Conn) *client {
	c := &client{t: t, socket: socket, streams: map[uint32]string{}, headers: map[uint32][]hpack.HeaderField{}, sending: make(chan []byte, 1<<10)}
	c.Framer, c.encoder = http2.NewFramer(&c.unsent, nil), hpack.NewEncoder(&c.block)
	c.AllowIllegalWrites = true
	go func() {
		for b := range c.sending {
			for part := range slices.Chunk(b, mostInput) {
				n, _ := socket.Write(part)
				c.taken.Add(int64(n))
			}
		}
	}()
	return c
}

func (c *client) hangUp() {
	c.settle()
	close(c.sending)
	c.socket.Close()
	time.Sleep(time.Minute)
	synctest.Wait()
}

// story runs a test with a client that has sent its settings, and does not read yet. Afterwards no memory may be left.
func story(t *testing.T, h *site, config Config, test func(*client), settings ...http2.Setting) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := newClient(t, far)
		stopping, stop := context.WithCancel(t.Context())
		c.site, c.conn, c.stop = h, serve(stopping, near, config, h), stop
		c.must(c.WriteSettings(settings...))
		defer func() {
			c.hangUp()
			for _, s := range h.held {
				s.Answer(okHead, "")
			}
			if h.used.Load() != 0 || c.conn.active != 0 || c.conn.uncharged != 0 || c.conn.waiting.Len() != 0 {
				t.Errorf("%d bytes and %d requests are left", h.used.Load(), c.conn.active)
			}
		}()
		test(c)
	})
}

// talk is story with the usual limits, and a client that reads.
func talk(t *testing.T, h *site, test func(*client), settings ...http2.Setting) {
	t.Helper()
	story(t, h, testConfig, func(c *client) {
		go c.listen()
		test(c)
	}, settings...)
}

func (c *client) must(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

func (c *client) Read(b []byte) (int, error) {
	n, err := c.socket.Read(b)
	c.heard.Lock()
	defer c.heard.Unlock()
	c.packets++
	return n, err
}

func (c *client) listen() {
	frames := http2.NewFramer(nil, bufio.NewReaderSize(c, 1<<18))
	frames.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	for {
		frame, err := frames.ReadFrame()
		if c.heard.Lock(); err != nil {
			c.streams[0] += err.Error()
			c.heard.Unlock()
			return
		}
		id := frame.Header().StreamID
		switch f := frame.(type) {
		case *http2.MetaHeadersFrame:
			c.streams[id] += f.PseudoValue("status") + " "
			c.headers[id] = append(c.headers[id], f.RegularFields()...)
		case *http2.DataFrame:
			c.streams[id] += string(f.Data())
		case *http2.RSTStreamFrame:
			c.streams[id] += fmt.Sprintf("<%v>", f.ErrCode)
		case *http2.GoAwayFrame:
			c.streams[0] += fmt.Sprintf("<%v after %d>", f.ErrCode, f.LastStreamID)
		case *http2.PingFrame:
			if f.IsAck() {
				c.pongs++
			} else {
				c.pings++
			}
		}
		if f, ok := frame.(interface{ StreamEnded() bool }); ok && f.StreamEnded() {
			c.streams[id] += "<END>"
		}
		c.heard.Unlock()
	}
}

func (c *client) encode(fields ...string) []byte {
	c.block.Reset()
	for field := range slices.Chunk(fields, 2) {
		c.must(c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	return c.block.Bytes()
}

// fields sends a block of headers, in as many frames as it needs.
func (c *client) fields(id uint32, end bool, fields ...string) {
	block := c.encode(fields...)
	n := min(len(block), frameBytes)
	c.must(c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block[:n], EndStream: end, EndHeaders: n == len(block)}))
	for block = block[n:]; len(block) > 0; block = block[n:] {
		n = min(len(block), frameBytes)
		c.must(c.WriteContinuation(id, n == len(block), block[:n]))
	}
}

func request(method, path string, more ...string) []string {
	return append([]string{":method", method, ":scheme", "http", ":authority", "here", ":path", path}, more...)
}

func (c *client) get(id uint32, path string, more ...string) {
	c.fields(id, true, request("GET", path, more...)...)
}

func (c *client) put(id uint32, path string, more ...string) {
	c.fields(id, false, request("PUT", path, more...)...)
}

func (c *client) data(id uint32, end bool, body string) {
	for ; len(body) > frameBytes; body = body[frameBytes:] {
		c.must(c.WriteData(id, false, []byte(body[:frameBytes])))
	}
	c.must(c.WriteData(id, end, []byte(body)))
}

// settle sends what has been written, and returns when nothing more happens without time passing.
func (c *client) settle() {
	c.heard.Lock()
	if c.unsent.Len() > 0 {
		c.sending <- bytes.Clone(c.unsent.Bytes())
		c.unsent.Reset()
	}
	c.heard.Unlock()
	synctest.Wait()
}

func (c *client) after(d time.Duration) {
	c.settle()
	time.Sleep(d)
	c.settle()
}

func (c *client) expect(id uint32, want string) {
	c.t.Helper()
	if c.settle(); c.streams[id] != want {
		c.t.Errorf("stream %d has %.200q of %d bytes, want %.200q of %d", id, c.streams[id], len(c.streams[id]), want, len(want))
	}
}

func filler(n int) string { return strings.Repeat("0123456789", n/10+1)[:n] }
