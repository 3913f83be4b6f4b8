// Package h2 serves HTTP/2 without a goroutine for each request. Frames and header compression are x/net's; this
// package keeps the state of streams, their flow control and their timeouts. It knows nothing of Verdict's routes.
//
// A connection's reader gives each request to a [Handler], which either answers it by callback
// ([Stream.Collect], [Stream.Answer]) or has an ordinary http.Handler serve it ([Stream.Prepare]). Its writer sends all
// the answers that have gathered in one write. Only the writer waits for the client to read. A quiet connection needs a
// goroutine for neither, except while it has input or output.
//
//	conn.go     a connection's life, and its timeouts
//	read.go     the frames that arrive
//	request.go  a request's headers
//	stream.go   a request's body, and its end
//	write.go    answers, and the client's windows
//	handler.go  ordinary handlers
//
// What a client can make a connection hold is bounded as follows. A request counts towards Config.Streams until its work
// has ended, even if it was reset. Its body is stored only once its [Memory] has granted the room. Few requests without
// a Memory stay open. And nothing more is read from a client that leaves its output unread.
package h2

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Config has a connection's limits.
type Config struct {
	Streams     int // requests that are open or at work
	HeaderBytes int // of one request, as SETTINGS_MAX_HEADER_LIST_SIZE counts them

	RequestTimeout time.Duration // to send one request
	WriteTimeout   time.Duration // to take one answer
	IdleTimeout    time.Duration // between requests

	// Gap returns the least time between two small writes on a busy connection.
	Gap func() time.Duration
	// BodyRead, if set, is told the size of each part of a body, stored or not. It is called on the reader.
	BodyRead func(bytes int)
}

// A Handler takes the requests of one connection. Its methods are called on the connection's reader, and must call
// [Conn.Pause] before they wait for anything.
type Handler interface {
	// Open is given each request once its headers have arrived. It must lead to one call of [Stream.Answer], or of the
	// function from [Stream.Prepare]. r is valid only during the call, and has no URL, Body or context.
	Open(s *Stream, r *http.Request)
	// Oversized must answer a request whose headers exceed Config.HeaderBytes.
	Oversized(s *Stream)
	// Pause says that all requests that have arrived together have been opened.
	Pause()
}

const (
	// frameBytes is the largest frame in either direction, and the least that HTTP/2 allows.
	frameBytes = 16 << 10
	// firstWindow and headerTableBytes are what HTTP/2 begins with.
	firstWindow      = 1<<16 - 1
	headerTableBytes = 4 << 10
	maxWindow        = 1<<31 - 1

	// streamWindow is how far a body may run ahead of its handler.
	streamWindow = 1 << 20
	// connWindow is given back as data arrives, and not as it is used. Otherwise one body that nobody reads would stop
	// all the others, which behind a load balancer are other callers'.
	connWindow = 16 << 20

	// A client that has been silent for pingAfter gets a ping, and must send something within pingTimeout.
	pingAfter   = time.Minute
	pingTimeout = 15 * time.Second
	// lingerTime is how long input is still read after the last frame was sent. Closing with input unread would reset
	// the connection, and the client might lose that frame.
	lingerTime = time.Second
)

// Conn is the server's end of one connection.
type Conn struct {
	socket  net.Conn
	config  Config
	handler Handler

	// Only the reader uses these.
	in        *http2.Framer
	block     headerBlock
	lastPaced time.Time
	input     *Input
	timed     bool        // a deadline is set for the next frame
	greeted   bool        // the client's first frame has come
	unwatch   func() bool // ends the watch for stopping

	mu         sync.Mutex
	streams    map[uint32]*Stream // those that are not closed
	active     int                // streams that are not closed, or whose work has not ended
	uncharged  int                // streams without a Memory that have outlasted their Open
	lastSeen   uint32             // the highest stream that the client has opened
	lastBegun  uint32             // the highest that the handler was given
	lastReset  uint32             // the highest that this end has reset
	unreturned uint32             // of connWindow
	allowance  int                // of chatter: see read.go
	lately     int                // streams opened, halved at each tick
	due        []func()           // to be called by unlock
	reading    bool               // the reader has input at hand, and will wake the writer when it pauses
	retired    bool               // GOAWAY has been sent, so no more requests begin
	ending     bool               // the writer is to send what it has, and stop
	aborted    bool               // the socket is closed, or about to be
	output
	clock
}

// NewConn returns a connection whose client has sent the preface. All that is read from socket must come through input.
func NewConn(socket net.Conn, input *Input, config Config, handler Handler) *Conn {
	c := &Conn{socket: socket, input: input, config: config, handler: handler, streams: map[uint32]*Stream{}, allowance: firstAllowance}
	input.beforeRead = c.Pause
	c.in = http2.NewFramer(nil, plaintext{c})
	c.in.SetMaxReadFrameSize(frameBytes)
	c.in.SetReuseFrames()
	c.block.init(config.HeaderBytes, socket.RemoteAddr().String())

	c.window, c.streamsWindow = firstWindow, firstWindow
	c.frames = http2.NewFramer(&c.out, nil)
	c.encoded = new(bytes.Buffer)
	c.encoder, c.known = hpack.NewEncoder(c.encoded), map[*Head][]byte{}
	c.filled.L, c.emptied.L = &c.mu, &c.mu
	return c
}

// Start sends the server's settings. Once stopping has ended, the client is told to go away, and the connection ends
// when its requests have been answered. The caller must call Read until it returns false, and then Close, even after a panic.
func (c *Conn) Start(stopping context.Context) {
	c.setReadDeadline(time.Now().Add(c.config.RequestTimeout))
	c.mu.Lock()
	c.timer = time.AfterFunc(tick, c.checkTimeouts)
	c.step, c.date = 1, today()
	_ = c.frames.WriteSettings( // here and elsewhere, writing to c.out cannot fail
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.config.Streams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.config.HeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow})
	_ = c.frames.WriteWindowUpdate(0, connWindow-firstWindow)
	c.unlock()
	c.unwatch = context.AfterFunc(stopping, func() {
		c.mu.Lock()
		defer c.unlock()
		c.retire()
	})
}

// Read waits for input and handles it, until the connection ends or rests. A quiet one rests when its input runs out between
// two frames. It then needs no reader until its socket has more, or has been closed.
func (c *Conn) Read() (rests bool) {
	err := c.read()
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.mu.Lock()
		_ = c.frames.WriteGoAway(c.lastBegun, http2.ErrCode(code), nil)
		c.end()
		c.unlock()
		c.socket.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.CopyN(io.Discard, c.socket, connWindow)
	}
	return err == errRest
}

// quietStreams is about twice as many requests as a quiet connection has in a second.
const quietStreams = 64

func (c *Conn) isQuiet() bool { return c.lately < quietStreams }

// Close ends the connection and all its requests. It is for the connection's reader; others close the socket.
func (c *Conn) Close() {
	c.unwatch()
	c.Pause()
	c.abort()
}

func (c *Conn) abort() {
	c.mu.Lock()
	c.end()
	c.aborted = true
	c.timer.Stop()
	c.unlock()
	c.socket.Close()
}

// linger has the socket closed after lingerTime. A read deadline would not reach a connection that rests. The timer keeps
// the connection's memory, so it must not outlast the socket: a node that closes connections to make room would find none.
func (c *Conn) linger() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.aborted {
		c.timer = time.AfterFunc(lingerTime, c.abort)
	}
}

// Pause ends a batch of requests, and lets the answers that they already have go out. Only the reader may call it.
func (c *Conn) Pause() {
	c.handler.Pause()
	c.mu.Lock()
	c.reading, c.input.quiet = false, c.isQuiet()
	c.unlock()
}

// unlock wakes the writer if it has work, and then makes the calls that must not be made under the lock.
func (c *Conn) unlock() {
	c.wakeWriter()
	due := c.due
	c.due = nil
	c.mu.Unlock()
	for _, call := range due {
		call()
	}
}

func (c *Conn) retire() {
	if !c.retired && !c.ending {
		c.retired = true
		_ = c.frames.WriteGoAway(c.lastBegun, http2.ErrCodeNo, nil)
	}
	if len(c.streams) == 0 {
		c.end()
	}
}

// end closes every stream, and has the writer stop after the frames that it has.
func (c *Conn) end() {
	if c.ending {
		return
	}
	c.ending = true
	c.timer.Stop()
	for _, s := range c.streams {
		s.close()
	}
	c.filled.Signal()
	c.emptied.Broadcast()
}

// tick is the unit of the timeouts, each of which may be up to one tick late.
const tick = time.Second

// ticks is a time on a connection's clock.
type ticks int64

// clock counts the firings of a connection's one timer. So a request needs no timer of its own, and the time for which
// the process stood still is not held against a client.
type clock struct {
	timer  *time.Timer
	now    ticks
	step   ticks // until the timer fires: more than one only while the connection is idle
	heard  ticks // when the last frame came
	used   ticks // by when the last stream had closed
	pinged bool  // since the last frame
	date   *date
}

// date is the header of that name, for one second.
type date struct {
	second int64
	text   string
	plain  []byte
}

var latestDate atomic.Pointer[date]

func today() *date {
	now, d := time.Now(), latestDate.Load()
	if d == nil || d.second != now.Unix() {
		text := now.UTC().Format(http.TimeFormat)
		d = &date{now.Unix(), text, appendPlain(nil, "date", text)}
		latestDate.Store(d)
	}
	return d
}

// after returns the first tick that is sure to be at least d from now.
func (k *clock) after(d time.Duration) ticks { return k.now + ticks((d+tick-1)/tick) + 1 }

// idleStep spares a node with many idle connections most of their timers.
const idleStep = 5

// noteUse is called as a stream opens.
func (c *Conn) noteUse() {
	c.lately++
	if c.used = c.now + 1; c.step > 1 {
		c.setTimer(1)
	}
}

func (c *Conn) setTimer(step ticks) {
	c.step, c.date = step, today()
	clear(c.known)
	c.timer.Reset(time.Duration(step) * tick)
}

func (c *Conn) checkTimeouts() {
	c.mu.Lock()
	defer c.unlock()
	if c.ending {
		return
	}
	c.now, c.lately = c.now+c.step, c.lately/2
	for _, s := range c.streams {
		c.used = c.now + 1
		s.checkTimeouts()
	}
	silent, idle := time.Duration(c.now-c.heard)*tick, time.Duration(c.now-c.used)*tick
	if idle >= idleStep*tick {
		c.setTimer(idleStep)
	} else {
		c.setTimer(1)
	}
	switch {
	case silent >= pingAfter+pingTimeout:
		c.due = append(c.due, c.abort)
	case idle >= c.config.IdleTimeout:
		c.retire()
	case silent >= pingAfter && !c.pinged:
		c.pinged = true
		_ = c.frames.WritePing(false, [8]byte{})
	}
}

// Input buffers a connection's socket, beneath any TLS. The requests that one read of the socket has brought make a batch,
// however many TLS records they came in.
type Input struct {
	read       func([]byte) (int, error)
	beforeRead func()
	buffer     []byte
	unread     []byte
	filled     bool // the last read had no more room

	// It gives errRest in place of waiting, if all three hold.
	drained bool // the last read has emptied the socket, and was not followed by a rest
	between bool // no byte of the next frame has been read, and no deadline waits for one
	quiet   bool
}

// errRest is temporary, so crypto/tls keeps the part of a record that it has.
const errRest = syscall.EAGAIN

// plaintext is a connection's input, above any TLS.
type plaintext struct{ *Conn }

func (p plaintext) Read(b []byte) (int, error) {
	n, err := p.socket.Read(b)
	if n == 0 {
		return 0, err
	}
	p.input.between = false
	return n, nil // an error will come again
}

// An Input's buffer begins at leastInput, and doubles while reads fill it. mostInput holds a few hundred requests.
const leastInput, mostInput = 2 << 10, 32 << 10

// NewInput returns an Input for a socket's Read, which must return an error again once it has returned it with data.
func NewInput(read func([]byte) (int, error)) *Input {
	return &Input{read: read, buffer: make([]byte, leastInput)}
}

func (in *Input) Read(b []byte) (int, error) {
	if len(in.unread) == 0 {
		if in.beforeRead(); in.drained && in.between && in.quiet {
			in.drained = false
			return 0, errRest
		}
		if in.filled && len(in.buffer) < mostInput {
			in.buffer = make([]byte, 2*len(in.buffer))
		}
		n, err := in.read(in.buffer)
		if n == 0 {
			return 0, err
		}
		in.unread, in.filled, in.drained = in.buffer[:n], n == len(in.buffer), n < len(in.buffer)
	}
	n := copy(b, in.unread)
	in.unread = in.unread[n:]
	return n, nil
}
