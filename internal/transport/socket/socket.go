// Package socket reads and writes TCP connections without waking the Go
// runtime's monitor thread.
//
// Go tells its scheduler of every ordinary system call, in case the call blocks. In a process that is often idle,
// that wakes the monitor thread (sysmon), which then polls every 20 µs until all is idle again. A socket's calls
// never block, since waiting is left to the network poller, so here they are made as raw system calls.
package socket

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Conn is a TCP connection that reads and writes with raw system calls.
type Conn struct {
	*net.TCPConn
	raw           syscall.RawConn
	reads, writes transfer

	onInput atomic.Pointer[func()]
	watched atomic.Pointer[int32] // its descriptor, from the first OnInput on
}

// transfer is one direction's call in progress. It is kept here, with its step
// bound once, because a closure for each call would allocate.
type transfer struct {
	mu   sync.Mutex
	rest []byte
	wait bool // for the socket to be ready, rather than stop short
	err  error
	step func(fd uintptr) (finished bool)
}

// Wrap returns a *Conn for a TCP connection, and any other kind as it is.
func Wrap(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok || runtime.GOOS == "windows" {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{TCPConn: tcp, raw: raw}
	c.reads.step, c.writes.step = c.reads.read, c.writes.write
	return c
}

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) { return c.reads.run(c.raw.Read, b, true) }

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (int, error) { return c.writes.run(c.raw.Write, b, true) }

// TryWrite writes as much of b as the kernel has room for now.
func (c *Conn) TryWrite(b []byte) (int, error) { return c.writes.run(c.raw.Write, b, false) }

// Close implements net.Conn.
func (c *Conn) Close() error {
	defer c.wake()
	defer c.unwatch()
	return c.TCPConn.Close()
}

// OnInput has f called once, at the latest when a Read of conn would not wait, and reports whether it could arrange
// that. It can only on Linux, for a connection from Wrap. f must not block, and may be called before OnInput returns.
func OnInput(conn net.Conn, f func()) bool {
	c, ok := conn.(*Conn)
	if !ok {
		return false
	}
	c.onInput.Store(&f)
	return c.watch() || !c.onInput.CompareAndSwap(&f, nil) // Close may have taken it
}

func (c *Conn) wake() {
	if f := c.onInput.Swap(nil); f != nil {
		(*f)()
	}
}

func (t *transfer) run(poll func(func(uintptr) bool) error, b []byte, wait bool) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rest, t.wait, t.err = b, wait, nil
	err := poll(t.step)
	n := len(b) - len(t.rest)
	t.rest = nil
	if err == nil {
		err = t.err
	}
	return n, err
}

func (t *transfer) read(fd uintptr) bool {
	for {
		switch n, err := read(fd, t.rest); {
		case err == syscall.EINTR:
			continue
		case err == syscall.EAGAIN:
			return false
		case err != nil:
			t.err = &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", err)}
		case n == 0:
			t.err = io.EOF
		default:
			t.rest = t.rest[n:]
		}
		return true
	}
}

func (t *transfer) write(fd uintptr) bool {
	for len(t.rest) > 0 {
		switch n, err := write(fd, t.rest); {
		case err == syscall.EINTR:
		case err == syscall.EAGAIN:
			return !t.wait
		case err != nil:
			t.err = &net.OpError{Op: "write", Net: "tcp", Err: os.NewSyscallError("write", err)}
			return true
		default:
			t.rest = t.rest[n:]
		}
	}
	return true
}

// Outlet is a connection whose Write never blocks, and so neither does that of
// TLS on top of it. The caller makes the system call itself, which spares each
// message the wake-up of a writing goroutine. Only what the kernel has no room
// for is left to one.
type Outlet struct {
	net.Conn
	unsent atomic.Int64 // bytes in backlog or in drain's hands

	mu      sync.Mutex
	backlog []byte
	drained chan struct{} // nil unless drain runs, and closed when it ends
}

// NewOutlet returns an Outlet for a connection.
func NewOutlet(conn net.Conn) *Outlet { return &Outlet{Conn: Wrap(conn)} }

// Backlog returns how many bytes are written and not yet with the kernel.
func (s *Outlet) Backlog() int { return int(s.unsent.Load()) }

// Write takes all of b. The caller bounds the backlog.
func (s *Outlet) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := b
	if conn, ok := s.Conn.(*Conn); ok && s.drained == nil {
		n, err := conn.TryWrite(b)
		if err != nil {
			return n, err
		}
		rest = b[n:]
	}
	if len(rest) > 0 {
		s.backlog = append(s.backlog, rest...)
		s.unsent.Add(int64(len(rest)))
		if s.drained == nil {
			s.drained = make(chan struct{})
			go s.drain(s.drained)
		}
	}
	return len(b), nil
}

// Wait blocks until the backlog is written, or the connection has failed.
func (s *Outlet) Wait() {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained != nil {
		<-drained
	}
}

// drain writes the backlog until there is none. A failure closes the
// connection, which its reader then notices.
func (s *Outlet) drain(done chan<- struct{}) {
	defer close(done)
	for b := s.takeBacklog(); len(b) > 0; b = s.takeBacklog() {
		if _, err := s.Conn.Write(b); err != nil {
			s.Close()
		}
		s.unsent.Add(-int64(len(b)))
	}
}

func (s *Outlet) takeBacklog() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.backlog
	if s.backlog = nil; len(b) == 0 {
		s.drained = nil
	}
	return b
}

// State is what the kernel knows of a connection. Only Linux tells; elsewhere it is zero.
type State struct {
	Silence   time.Duration // since the last data reached this machine, whether or not it has been read
	RoundTrip time.Duration // the shortest so far
	Received  int64         // bytes that have reached this machine
	Closed    bool          // by the other end
}

// Inspect returns a connection's State.
func Inspect(conn net.Conn) (s State) {
	if c, ok := conn.(*Conn); ok && c.raw.Control(func(fd uintptr) { s = inspect(fd) }) != nil {
		return State{Closed: true}
	}
	return s
}

// SetBacklog changes how many connections the kernel completes before they are accepted, up to the system's limit.
// It drops further dials, and their clients repeat them. It works only on Linux.
func SetBacklog(listener net.Listener, n int) {
	if l, ok := listener.(syscall.Conn); ok {
		if raw, err := l.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { setBacklog(fd, n) }) // it fails only on a closed socket
		}
	}
}
