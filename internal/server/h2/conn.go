// Package h2 serves HTTP/2 without a goroutine for each request. Parsing frames and compressing answers' headers are x/net's; this
// package keeps the state of streams, their flow control and their timeouts. It knows nothing of Verdict's routes.
//
// A connection's reader gives each request to a [Handler], which either answers it by callback
// ([Stream.Collect], [Stream.Answer]) or has an ordinary http.Handler serve it ([Stream.Prepare]). Its writer sends all
// the answers that have gathered in one write. Only the writer waits for the client to read. A quiet connection needs a
// goroutine for neither: it rests between requests, with no buffer, and whoever has its last answer writes that.
//
//	conn.go     a connection's life, and its timeouts
//	read.go     the frames that arrive
//	request.go  a request's headers
//	hpack.go    their decompression
//	stream.go   a request's body, and its end
//	write.go    answers, and the client's windows
//	frames.go   the frames that leave
//	input.go    the socket's input, and what a reader borrows
//	shed.go     requests that wait unread, and their refusal
//	handler.go  ordinary handlers
//
// What a client can make a connection hold is bounded as follows. A request counts towards Config.Streams until its work
// has ended, even if it was reset. Its body is stored only once its [Memory] has granted the room. Few requests without
// a Memory stay open. And nothing more is read from a client that leaves its output unread.
package h2

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/verdict-project/verdict/internal/transport/socket"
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
	// BeforeWaiting, if set, is called on the reader before that waits for anything but input.
	BeforeWaiting func()
	// Unread returns how long the input that was read last is known to have waited, and whether an overload is the reason. Shed is told
	// the size of each request that is refused for that. A [Shedder] needs both, and they are called on the reader.
	Unread func() (waited time.Duration, counts bool)
	Shed   func(bytes int)
}

// A Handler takes the requests of one connection. Its methods are called on the connection's reader, and must call
// [Conn.Pause] before they wait for anything.
type Handler interface {
	// Open is given each request once its headers have arrived. It must lead to one call of [Stream.Answer], or of the
	// function from [Stream.Prepare]. r is valid only during the call, and has no URL, Body or context.
	Open(s *Stream, r *http.Request)
	// Oversized must answer a request whose headers exceed Config.HeaderBytes. r has those that came within the limit.
	Oversized(s *Stream, r *http.Request)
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
	// longestWarning is how long requests may still begin after the first GOAWAY, if the client does not answer its ping.
	longestWarning = 250 * time.Millisecond
)

// warningPing follows the first GOAWAY. Its echo comes behind every request that the client sent before it knew.
var warningPing = [8]byte{'g', 'o', ' ', 'a', 'w', 'a', 'y', '.'}

// Conn is the server's end of one connection.
type Conn struct {
	socket  socket.Sender
	config  Config
	handler Handler
	shedder Shedder // the same, or nil

	// Only the reader uses these.
	*reader   // nil while it rests
	table     table
	remote    string
	backlog   backlog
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
	offered    bool               // a table for headers
	warning    *time.Timer        // set once the first GOAWAY has been sent
	retired    bool               // the last GOAWAY has been sent, so no more requests begin
	ending     bool               // the writer is to send what it has, and stop
	aborted    bool               // the socket is closed, or about to be
	lingering  *time.Timer
	output
	clock
}

// NewConn returns a connection whose client has sent the preface. All that is read from socket.To must come through input.
func NewConn(socket socket.Sender, input *Input, config Config, handler Handler) *Conn {
	c := &Conn{socket: socket, input: input, config: config, handler: handler, streams: map[uint32]*Stream{}, allowance: firstAllowance}
	c.shedder, _ = handler.(Shedder)
	input.conn, c.remote = c, socket.To.RemoteAddr().String()
	c.table.limit = headerTableBytes
	c.window, c.streamsWindow = firstWindow, firstWindow
	c.filled.L, c.emptied.L = &c.mu, &c.mu
	return c
}

// Footprint returns pointers to the memory that each request uses.
func (c *Conn) Footprint() []any { return []any{c, c.input, c.handler} }

// Start sends the server's settings. Once stopping has ended, the client is told to go away, and the connection ends
// when its requests have been answered. The caller must call Read until it returns false, and then Close, even after a panic.
// Meanwhile it must call Tick.
func (c *Conn) Start(stopping context.Context) {
	c.setReadDeadline(time.Now().Add(c.config.RequestTimeout))
	c.mu.Lock()
	c.date = today()
	c.out.settings(
		http2.Setting{ID: http2.SettingHeaderTableSize}, // see offerTable
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.config.Streams)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.config.HeaderBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindow})
	c.out.control(http2.FrameWindowUpdate, 0, 0, connWindow-firstWindow)
	c.unlock()
	c.unwatch = context.AfterFunc(stopping, func() {
		c.mu.Lock()
		defer c.unlock()
		c.warn()
	})
}

// Read waits for input and handles it, until the connection ends or rests. A quiet one rests when its input runs out between
// two frames. It then needs no reader until its socket has more, or has been closed.
func (c *Conn) Read() (rests bool) {
	c.wake()
	err := c.read()
	if err == errRest {
		c.rest()
		return true
	}
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		c.mu.Lock()
		c.out.control(http2.FrameGoAway, 0, 0, c.lastBegun, uint32(code))
		c.end()
		c.unlock()
		c.setReadDeadline(time.Now().Add(lingerTime))
		c.input.between = false
		_, _ = io.CopyN(io.Discard, c.socket.To, connWindow)
	}
	return false
}

// quietStreams is about twice as many requests as a quiet connection has in a second.
const quietStreams = 64

func (c *Conn) isQuiet() bool { return c.lately < quietStreams }

// offerTable lets a client index its headers once its connection is busy. Many index every name and key that they send, which would
// double the memory of a quiet connection, and save no time there. The decoder takes a table of the usual size from any client.
func (c *Conn) offerTable() {
	if !c.offered && !c.isQuiet() {
		c.offered = true
		c.out.settings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: headerTableBytes})
	}
}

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
	for _, timer := range [...]*time.Timer{c.warning, c.lingering} {
		if timer != nil {
			timer.Stop()
		}
	}
	c.unlock()
	c.socket.To.Close()
}

// linger has the socket closed after lingerTime. A read deadline would not reach a connection that rests. The timer keeps
// the connection's memory, so it must not outlast the socket: a node that closes connections to make room would find none.
func (c *Conn) linger() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.aborted {
		c.lingering = time.AfterFunc(lingerTime, c.abort)
	}
}

// Pause ends a batch of requests, and lets the answers that they already have go out. Only the reader may call it.
func (c *Conn) Pause() {
	c.handler.Pause()
	c.mu.Lock()
	c.reading, c.input.quiet = false, c.isQuiet()
	c.unlock()
}

// beforeWaiting is Pause for a reader that is about to wait.
func (c *Conn) beforeWaiting() {
	if c.config.BeforeWaiting != nil {
		c.config.BeforeWaiting()
	}
	c.Pause()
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

// warn tells the client to begin no more requests, and retires once those that it has already sent have arrived (RFC 9113, 6.8).
// A load balancer cannot always repeat a request that was refused.
func (c *Conn) warn() {
	if c.warning != nil || c.retired || c.ending {
		return
	}
	const anyStream = 1<<31 - 1
	c.out.control(http2.FrameGoAway, 0, 0, anyStream, uint32(http2.ErrCodeNo))
	c.out.ping(0, warningPing)
	c.warning = time.AfterFunc(longestWarning, func() {
		c.mu.Lock()
		defer c.unlock()
		c.retire()
	})
}

func (c *Conn) retire() {
	if !c.retired && !c.ending {
		c.retired = true
		c.out.control(http2.FrameGoAway, 0, 0, c.lastBegun, uint32(http2.ErrCodeNo))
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
	for _, s := range c.streams {
		s.close()
	}
	c.filled.Signal()
	c.emptied.Broadcast()
}

// Tick is the unit of the timeouts, each of which may be up to one tick late.
const Tick = time.Second

// ticks is a time on a connection's clock.
type ticks int64

// clock counts a connection's ticks. So a request needs no timer of its own, and the time for which
// the process stood still is not held against a client.
type clock struct {
	now    ticks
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
func (k *clock) after(d time.Duration) ticks { return k.now + ticks((d+Tick-1)/Tick) + 1 }

// Tick checks the timeouts. It must be called once in each [Tick], and does not block.
func (c *Conn) Tick() {
	c.mu.Lock()
	defer c.unlock()
	if c.ending {
		return
	}
	c.now, c.lately, c.date = c.now+1, c.lately/2, today()
	clear(c.known)
	for _, s := range c.streams {
		c.used = c.now + 1
		s.checkTimeouts()
	}
	switch silent, idle := time.Duration(c.now-c.heard)*Tick, time.Duration(c.now-c.used)*Tick; {
	case silent >= pingAfter+pingTimeout:
		go c.abort()
	case idle >= c.config.IdleTimeout:
		c.warn()
	case silent >= pingAfter && !c.pinged:
		c.pinged = true
		c.out.ping(0, [8]byte{})
	}
}
