package edge

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/h2"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

// A quiet connection, in HTTP/2 or of the Go client, has no goroutine and no timer. It rests in one of the port's loops
// ([socket.Loop]), which reads it in place, and the requests of a round go to the node together. Whoever has its answer writes
// that in place too. journal/quiet-connections.md says what each of these gains.

// A Session speaks a protocol that carries many requests on one connection.
type Session interface {
	// Read handles input until the connection ends, or could rest: its input has run out between two messages. Before it
	// waits for anything but input, it must call [Conn.BeforeWaiting].
	Read() (rests bool)
	// Tick is called once in each [h2.Tick], on another goroutine. It must not block.
	Tick()
	// Close is called once, after the last Read.
	Close()
}

// A Batch takes requests that arrived together. It is for one goroutine, which must not block before End.
type Batch interface{ End() }

const (
	// quietWakes is about twice as many inputs as a quiet connection has in a second. A busier one keeps a goroutine, so a
	// loop's tick never slows a caller who waits for each answer before it asks again.
	quietWakes = 64
	// A reader leaves its loop once it has read loopBytes in one round. Each read counts as leastRead at least.
	loopBytes, leastRead = 8 << 10, 1 << 10
)

// loop reads some of a port's connections.
type loop struct {
	*socket.Loop
	batch Batch
}

// startLoops returns a loop for every two cores, since reading is under half of a node's work. It returns none where there are no loops.
// Only a node's sole loop leads its rhythm, since the links of a larger node have more work than one goroutine can do.
func startLoops(rhythm *socket.Rhythm) (loops []*loop) {
	count := (process.Cores + 1) / 2
	if count > 1 {
		rhythm = nil
	}
	for range count {
		l := new(loop)
		if l.Loop = socket.NewLoop(func() { endBatch(&l.batch) }, rhythm); l.Loop != nil {
			loops = append(loops, l)
		}
	}
	return loops
}

// resting is what a connection keeps for its session.
type resting struct {
	session Session
	tcp     *socket.Conn // nil if it cannot rest
	loop    *loop
	onInput func()
	batch   Batch // while it has a goroutine of its own
	inRound int   // bytes that it has read
	wakes   atomic.Int32
	outlet  socket.Outlet
}

// Sender returns the way to write to the connection, given its top above any TLS. It must be called before any goroutine but the
// reader's can write.
func (c *Conn) Sender(top net.Conn) socket.Sender {
	tcp, ok := c.Conn.(*socket.Conn)
	if !ok {
		return socket.Sender{To: top, Timeout: WriteTimeout}
	}
	if c.served != nil {
		tcp.UsesTop(c.served.Conn)
	} else {
		tcp.UsesTop(top)
	}
	c.outlet.Conn, c.outlet.Timeout = c.Conn, WriteTimeout
	return socket.Sender{To: top, Beneath: &c.outlet}
}

// Serve runs a session, and returns when that ends or first rests. The pointers are to what it uses for each input.
func (c *Conn) Serve(s Session, uses ...any) {
	c.session, c.onInput = s, c.wake
	if tcp, ok := c.Conn.(*socket.Conn); ok && c.set.chooseLoop(c) {
		c.tcp = tcp
		tcp.Uses(append(uses, c, c.served)...)
	}
	c.ticked.Store(true)
	h2.GrowStack(0)
	c.wake()
}

func (s *connSet) chooseLoop(c *Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, open := s.open[c]; open && len(s.loops) == 0 {
		s.loops = startLoops(s.rhythm)
	}
	if len(s.loops) > 0 {
		s.sessions++
		c.loop = s.loops[s.sessions%len(s.loops)]
	}
	return c.loop != nil
}

// wake is the connection's reader.
func (c *Conn) wake() {
	rests := false
	defer func() {
		if !rests {
			c.Leave()
			c.session.Close()
			c.EndBatch()
		}
	}()
	defer ContainPanic(c.set.log, c) // before Close, which might wait for a lock that a panic inside the node has left held
	if c.inRound = 0; c.set.guarded && !c.identified.Load() {
		c.Leave() // to wait in the strangers' line
	}
	for !rests && c.session.Read() {
		rests = c.tcp != nil && c.wakes.Add(1) < quietWakes && c.tcp.Rest(c.loop.Loop, c.onInput)
	}
}

func (c *Conn) inLoop() bool { return c.tcp != nil && c.tcp.Host() != nil }

// Leave gives the connection's reader a goroutine for itself. It ends the batch of any loop that it was in.
func (c *Conn) Leave() {
	if c.tcp != nil {
		c.tcp.Leave()
	}
}

// BeforeWaiting is for a connection's reader. It sends the requests that have been read on their way, and lets other connections go on.
func (c *Conn) BeforeWaiting() {
	if c.Leave(); c.http2 != nil {
		c.http2.Pause()
	}
}

// Batch returns the batch for the requests that are being read. It is valid until EndBatch, Leave or the next read.
func (c *Conn) Batch() Batch {
	batch := &c.batch
	if c.inLoop() {
		batch = &c.loop.batch
	}
	if *batch == nil {
		*batch = c.set.beginBatch()
	}
	return *batch
}

// EndBatch says that the requests which arrived together have been read. In a loop they wait for the end of its round.
func (c *Conn) EndBatch() { endBatch(&c.batch) }

func endBatch(batch *Batch) {
	if b := *batch; b != nil {
		*batch = nil
		b.End()
	}
}

// tick drives the timeouts of all sessions, and fits the memory to the connections, until ctx ends. A timer for each would start a goroutine each time.
func (s *connSet) tick(ctx context.Context) {
	const connsPerPass = 256
	var conns []*Conn
	for ticks := time.Tick(h2.Tick); ; clear(conns) {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		conns = s.appendAll(conns[:0])
		process.AllowFor(s.countKnown())
		for i, c := range conns {
			if c.ticked.Load() {
				c.wakes.Store(min(c.wakes.Load(), 2*quietWakes) / 2)
				c.session.Tick()
			}
			if i%connsPerPass == connsPerPass-1 {
				runtime.Gosched()
			}
		}
	}
}

// Drained reports whether the Go client's stream has read all the whole TLS records that were taken from its socket.
func (c *Conn) Drained() bool { return c.records.Drained() && len(c.served.unread) == 0 }
