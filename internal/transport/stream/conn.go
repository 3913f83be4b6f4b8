package stream

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

const (
	headerBytes = 4

	maxCallBytes  = 128 << 10 // room for the largest name, key and value
	maxReplyBytes = 16 << 20  // room for the largest cluster file

	// maxBurst bounds the work that one Receive brings.
	maxBurst = 256
	// busyReadBytes is the buffer of a stream that has once had busyCalls at a time: the largest record of TLS, and some.
	busyReadBytes = 20 << 10

	// busyCalls in flight make it likely that one message has others behind it.
	busyCalls = 8

	// maxBacklogBytes is how much may wait to be written before AwaitRoom blocks.
	maxBacklogBytes = 1 << 20
	// keptBytes is the largest buffer kept for the next write: a node may hold
	// ten thousand streams.
	keptBytes = 32 << 10
)

var errClosed = errors.New("the connection was closed")

type message interface {
	append([]byte) []byte
	paired() bool // it is a reply, or a call that gets one
	// isAlone reports whether no other is likely to share its packet, given the balance once it is sent.
	isAlone(balance int64) bool
}

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, socket.BufferBytes) }}

// Conn is one end of a stream, which sends Outs and receives Ins.
//
// It batches by itself and never waits for a batch to fill: one write takes all
// that has been sent since the last began, be that one message or a thousand.
// Only [Conn.Space] holds a write back.
type Conn[Out, In message] struct {
	socket   net.Conn
	sender   socket.Sender
	sent     func(held int) // may be nil
	reader   *bufio.Reader  // nil while it rests
	decode   func([]byte) (In, error)
	maxBytes uint32 // of a frame received
	received []In
	// balance is messages sent less those received: the calls in flight, with a
	// minus sign at the node's end.
	balance atomic.Int64
	gap     atomic.Int64 // the time to leave after each write
	// A stream is busy once it has received busyCalls at a time. Until then its writer lasts only while there is output.
	busy atomic.Bool

	mu      sync.Mutex
	backlog []byte
	held    int // by its messages
	closed  bool
	writing bool      // the writer's goroutine exists
	filled  sync.Cond // the backlog has something in it
	drained sync.Cond // the writer has taken the backlog
}

// The two ends of a stream.
type (
	ClientEnd = Conn[Call, Reply]
	NodeEnd   = Conn[Reply, Call]
)

func newConn[Out, In message](link net.Conn, reader *bufio.Reader, decode func([]byte) (In, error), maxBytes uint32) *Conn[Out, In] {
	c := &Conn[Out, In]{socket: link, sender: socket.Sender{To: link}, reader: reader, decode: decode, maxBytes: maxBytes}
	c.filled.L, c.drained.L = &c.mu, &c.mu
	return c
}

// SendBy has the stream written by a sender, and sent told after each write what its messages held. It must be called before the first Send.
func (c *Conn[Out, In]) SendBy(sender func(net.Conn) socket.Sender, sent func(held int)) {
	c.sender, c.sent = sender(c.socket), sent
}

// Send queues m and never blocks, so a frozen peer holds up no caller. If m
// cannot be written, the stream closes and Receive fails.
func (c *Conn[Out, In]) Send(m Out) { c.SendHolding(m, 0) }

// SendHolding is Send for a message that holds so much of some memory until it is written.
func (c *Conn[Out, In]) SendHolding(m Out, held int) {
	alone := m.paired() && m.isAlone(c.balance.Add(1))
	c.mu.Lock()
	if !c.closed {
		if c.backlog == nil {
			c.backlog = socket.Borrow()
		}
		start := len(c.backlog)
		c.held += held
		c.backlog = m.append(append(c.backlog, make([]byte, headerBytes)...))
		binary.BigEndian.PutUint32(c.backlog[start:], uint32(len(c.backlog)-start-headerBytes))
		switch {
		case c.writing:
		case alone && c.sender.Takes(len(c.backlog)):
			_, err := c.socket.Write(c.backlog)
			c.noteWrite(c.held, err)
			socket.Return(c.backlog)
			c.backlog, c.held = nil, 0
		default:
			c.writing = true
			go c.write()
		}
	}
	c.mu.Unlock()
	c.filled.Signal()
}

func (c *Conn[Out, In]) noteWrite(held int, err error) {
	if c.sent != nil {
		c.sent(held)
	}
	if err != nil {
		go c.Close()
	}
}

// Space sets the time to leave after each write, so that more goes with the next.
func (c *Conn[Out, In]) Space(gap time.Duration) { c.gap.Store(int64(gap)) }

// AwaitRoom blocks while much is waiting to be written, and calls beforeWaiting first. A node that calls it
// before each Receive takes no more calls from a client that takes no replies.
func (c *Conn[Out, In]) AwaitRoom(beforeWaiting func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.backlog) > maxBacklogBytes {
		c.mu.Unlock()
		beforeWaiting()
		c.mu.Lock()
	}
	for len(c.backlog) > maxBacklogBytes && !c.closed {
		c.drained.Wait()
	}
}

func (c *Conn[Out, In]) write() {
	var batch []byte
	for {
		if cap(batch) > keptBytes {
			batch = nil
		}
		var held int
		if batch, held = c.take(batch[:0]); batch == nil {
			return
		}
		err := c.sender.Send(batch)
		if c.noteWrite(held, err); err != nil {
			return
		}
		time.Sleep(time.Duration(c.gap.Load()))
	}
}

// take waits for a backlog and swaps it for spare. It returns nil if the writer is to end.
func (c *Conn[Out, In]) take(spare []byte) (batch []byte, held int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.backlog) == 0 && !c.closed {
		if !c.busy.Load() {
			socket.Return(spare)
			socket.Return(c.backlog)
			c.backlog, c.writing = nil, false
			return nil, 0
		}
		c.filled.Wait()
	}
	if n := c.balance.Load(); max(n, -n) > busyCalls {
		// Go runs a woken goroutine next, so the writer would take each message
		// alone. It lets those that are ready to run add theirs first.
		c.mu.Unlock()
		runtime.Gosched()
		c.mu.Lock()
	}
	if c.closed {
		return nil, 0
	}
	batch, held = c.backlog, c.held
	c.backlog, c.held = spare, 0
	c.drained.Broadcast()
	return batch, held
}

// Receive waits for a message, and returns it with those that came along. They
// are valid until the next call. Only one goroutine may call it.
func (c *Conn[Out, In]) Receive() ([]In, error) {
	clear(c.received)
	if c.received = c.received[:0]; c.reader == nil {
		c.reader = readers.Get().(*bufio.Reader)
		c.reader.Reset(c.socket)
	}
	paired := int64(0)
	for len(c.received) == 0 || len(c.received) < maxBurst && c.frameBuffered() {
		m, err := c.receiveOne()
		if err != nil {
			return nil, err
		}
		if c.received = append(c.received, m); m.paired() {
			paired++
		}
	}
	c.balance.Add(-paired)
	if len(c.received) > busyCalls {
		c.busy.Store(true)
		c.reader = bufio.NewReaderSize(c.reader, busyReadBytes) // which returns a reader of that size as it is
	}
	return c.received, nil
}

// Rest reports whether the stream has never been busy, and holds no input. If so, it gives up its buffer until the next
// Receive. It is for the goroutine that calls that.
func (c *Conn[Out, In]) Rest() bool {
	if c.busy.Load() || c.reader.Buffered() > 0 {
		return false
	}
	c.reader.Reset(nil)
	readers.Put(c.reader)
	clear(c.received)
	c.reader = nil
	return true
}

// frameBuffered reports whether a message can be received without waiting.
func (c *Conn[Out, In]) frameBuffered() bool {
	b, _ := c.reader.Peek(c.reader.Buffered())
	return len(b) >= headerBytes && binary.BigEndian.Uint32(b) <= uint32(len(b)-headerBytes)
}

func (c *Conn[Out, In]) receiveOne() (m In, err error) {
	header, err := c.next(headerBytes)
	if err != nil {
		return m, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > c.maxBytes {
		return m, wire.ErrMalformed
	}
	body, err := c.next(int(size))
	if err != nil {
		return m, err
	}
	return c.decode(body)
}

// next returns the next size bytes, which are valid until its next call.
func (c *Conn[Out, In]) next(size int) (b []byte, err error) {
	if size > c.reader.Size() {
		b = make([]byte, size)
		_, err = io.ReadFull(c.reader, b)
	} else if b, err = c.reader.Peek(size); err == nil {
		_, err = c.reader.Discard(size)
	}
	if errors.Is(err, io.EOF) {
		err = errClosed
	}
	return b, err
}

// Close ends the stream at once, and drops what has not been written.
func (c *Conn[Out, In]) Close() {
	c.mu.Lock()
	c.closed, c.backlog = true, nil
	c.mu.Unlock()
	c.filled.Signal()
	c.drained.Broadcast()
	c.socket.Close()
}
