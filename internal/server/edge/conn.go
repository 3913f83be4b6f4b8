package edge

import (
	"container/list"
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

// connSet is the connections that clients have open to a node, and the memory that they hold.
type connSet struct {
	log           *slog.Logger
	guarded       bool // callers need a credential
	budget        budget
	refusals      Refusals
	anonymousPace *rate.Limiter // see AnonymousDelay

	pooled, multiplexed, strangers *turns
	handshakes                     *handshakes

	beginBatch    func() Batch
	rhythm        *socket.Rhythm
	batchGap      func() time.Duration
	busy          func() bool
	memoryIsShort func() bool
	unchecked     atomic.Int64 // bytes received since the last check of memory
	expected      atomic.Int64 // the sum of the connections'

	parsing chan struct{} // an element for each large handshake that is being parsed

	checking sync.Mutex
	roomMade chan struct{} // nil unless makeRoom runs, and closed at its end

	mu        sync.Mutex
	open      map[*Conn]struct{}
	anonymous list.List // the open connections that have shown no credential, oldest first
	loops     []*loop   // started for the first session
	sessions  int       // so far
}

func newConnSet(log *slog.Logger) *connSet {
	pooled := newTurns()
	s := &connSet{
		log: log, pooled: pooled, multiplexed: newTurns(), strangers: newTurns(),
		anonymousPace: rate.NewLimiter(anonymousRate, anonymousRate/4),
		handshakes:    newHandshakes(process.Cores, pooled),
		open:          map[*Conn]struct{}{}, parsing: make(chan struct{}, maxParsing),
	}
	s.memoryIsShort = func() bool { return processMemoryIsShort(s.expected.Load()) }
	return s
}

func (s *connSet) add(socket net.Conn) *Conn {
	s.unchecked.Add(connWeight)
	c := &Conn{Conn: socket, set: s, closed: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[c], c.place = struct{}{}, s.anonymous.PushBack(c)
	return c
}

// closeOldestAnonymous reports whether there was one.
func (s *connSet) closeOldestAnonymous() bool {
	s.mu.Lock()
	oldest := s.anonymous.Front()
	s.mu.Unlock()
	if oldest != nil {
		oldest.Value.(*Conn).Close()
	}
	return oldest != nil
}

func (s *connSet) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open)
}

// countKnown leaves out the strangers' connections.
func (s *connSet) countKnown() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.guarded {
		return len(s.open)
	}
	return len(s.open) - s.anonymous.Len()
}

func (s *connSet) appendAll(to []*Conn) []*Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.AppendSeq(to, maps.Keys(s.open))
}

func (s *connSet) closeAll() {
	for _, c := range s.appendAll(nil) {
		c.Close()
	}
}

// close is for a set that gets no more connections.
func (s *connSet) close() {
	s.closeAll()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.loops {
		l.Close()
	}
}

// Conn is a client's connection, beneath TLS if there is any.
type Conn struct {
	net.Conn
	set    *connSet
	closed chan struct{}
	chain  *access.Chain // nil if the client showed no certificate
	served *servedConn   // nil unless it speaks HTTP/1
	place  *list.Element // among the set's anonymous connections

	input  *h2.Input     // nil unless it speaks HTTP/2
	http2  *h2.Conn      // likewise; only its reader uses either
	probes *rate.Limiter // see MayProbe
	resting
	ticked atomic.Bool // it has a session

	endRequests atomic.Pointer[context.CancelCauseFunc] // those in HTTP/1

	inspected atomic.Int64 // when the kernel last gave roundTrip, from began, or 0
	roundTrip atomic.Int64
	answered  atomic.Pointer[time.Time] // when the kernel last took a part of an answer in HTTP/1

	used           atomic.Bool  // a request has reached its handler
	identified     atomic.Bool  // it has shown a valid credential
	received       atomic.Int64 // bytes, since the connection was last idle
	queued         atomic.Int64 // how long its handshake waited for a token, until the first request is charged with that
	handshakeBytes atomic.Int64 // received; the certificates among them are kept
	expected       atomic.Int64 // bytes that net/http may be about to allocate: see expect
	reserved       atomic.Int64 // bytes

	account atomic.Pointer[account] // of its latest caller

	backpressure backpressure
	backlog      backlog
	unpaid       int // bytes read since it last waited for a turn
	prepaid      int // bytes that it may read without that: see NoteValue
	midTurn      bool
	records      socket.Gatherer // for the Go client's stream
	shookHands   time.Time       // when the node last wrote a part of that

	handshaking      bool
	parsing          bool   // it holds a place in its set's parsing
	endHandshakeWork func() // set while it is the connection's turn in a handshakeQueue
	admitted         stormMark
	measured         stormSample

	inputOver atomic.Bool
}

func (c *Conn) Read(b []byte) (int, error) {
	if c.input != nil {
		return c.input.Read(b)
	}
	if err := c.records.Shut(); err != nil {
		return 0, err
	}
	return c.readSocket(b)
}

func (c *Conn) readSocket(b []byte) (int, error) {
	if c.yieldHandshake(); c.inRound >= loopBytes {
		c.Leave()
	}
	n, err := c.Conn.Read(b)
	if c.received.Add(int64(n)) > access.MaxHandshakeBytes && c.handshaking {
		return 0, errHandshakeTooLarge
	}
	weight := n
	if c.handshaking && n > 0 {
		weight = checkBytes // one byte may complete certificates that take a MiB once parsed
		if err := c.beginParsing(); err != nil {
			return 0, err
		}
	}
	if err := c.noteArrival(weight, 0); err != nil {
		return 0, err
	}
	c.backlog.noteRead(n, n == len(b) && !c.backpressure.active(), c.bytesArrived) // backpressure is no overload
	if c.inLoop() {                                                                // whose rounds are its turns
		c.inRound += max(n, leastRead)
		c.backlog.wait.Add(int64(c.loop.Queued()))
	} else if n > 0 && !c.handshaking {
		c.awaitTurn(n, n == len(b))
	}
	return n, err
}

func (c *Conn) bytesArrived() int64 { return socket.Inspect(c.Conn).Received }

func (c *Conn) Write(b []byte) (int, error) {
	if c.handshaking {
		c.yieldHandshake() // the client may never read
		c.shookHands = time.Now()
	}
	switch {
	case c.outlet.Conn == nil:
		return c.Conn.Write(b)
	case c.outlet.Backlog() > 2*socket.Piece: // only what TLS answers by itself can add up to that
		c.Close()
		return 0, net.ErrClosed
	}
	return c.outlet.Write(b)
}

func (c *Conn) Close() error {
	if end := c.endRequests.Load(); end != nil {
		(*end)(nil)
	}
	c.set.mu.Lock()
	if _, open := c.set.open[c]; open {
		delete(c.set.open, c)
		c.set.anonymous.Remove(c.place)
		close(c.closed)
	}
	c.set.mu.Unlock()
	c.expect(0)
	return c.Conn.Close()
}

type halfCloser interface{ CloseWrite() error }

// CloseWrite tells the client that nothing more will be written, if the socket can.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(halfCloser); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *Conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// identify notes that the connection has shown a valid credential.
func (c *Conn) identify() {
	if c.identified.Load() || c.identified.Swap(true) {
		return
	}
	c.set.mu.Lock()
	c.set.anonymous.Remove(c.place)
	c.set.mu.Unlock()
	c.set.handshakes.storm.observe(c.measured)
}

// ResetReceived resets the count of received bytes by which closeHeaviest weighs the connection. It is called once all of
// them have been answered, or are covered by a reservation.
func (c *Conn) ResetReceived() { c.received.Store(0) }

// Chain returns the client's certificates, or nil if it showed none.
func (c *Conn) Chain() *access.Chain { return c.chain }

// RecheckPeriod is how often a request that lasts is checked for a client that has gone, or has lost its credential.
const RecheckPeriod = 5 * time.Second

// WhileWanted returns the context for a request that may outlast the timeouts. It ends once entitled is false.
//
// In HTTP/1, net/http stops reading when input follows a request, and so never sees that client leave. Therefore the
// kernel is asked.
func (c *Conn) WhileWanted(ctx context.Context, entitled func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := make(chan *time.Timer, 1) // for its own function, which could run before a variable is set
	timer <- time.AfterFunc(RecheckPeriod, func() {
		t := <-timer
		defer func() { timer <- t }()
		if !entitled() {
			cancel()
		}
		if c.CarriesOneRequest() && c.hungUp() {
			c.served.inputEnded()
		}
		if ctx.Err() == nil {
			t.Reset(RecheckPeriod)
		}
	})
	return ctx, func() {
		cancel()
		t := <-timer
		t.Stop()
		timer <- t
	}
}

// hungUp reports whether the caller has closed the connection, or its sending side.
func (c *Conn) hungUp() bool { return c.inputOver.Load() || socket.Inspect(c.Conn).Closed }
