// Package socket reads and writes TCP connections without waking the Go
// runtime's monitor thread, and lets thousands of quiet ones share a goroutine (loop.go).
//
// Go tells its scheduler of every ordinary system call, in case the call blocks. In a process that is often idle,
// that wakes the monitor thread (sysmon), which then polls every 20 µs until all is idle again. A socket's calls
// never block, since waiting is left to the network poller, so here they are made as raw system calls.
package socket

import (
	"cmp"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// Conn is a TCP connection that reads and writes with raw system calls.
//
// While it rests in a [Loop], its descriptor is bare: Go's poller does not know it, and so its packets wake no thread. The first
// read or write that has to wait gives it back to that poller.
type Conn struct {
	mu      sync.Mutex // is held during a call on the bare descriptor, which never waits
	fd      uintptr
	raw     syscall.RawConn // nil while the descriptor is bare
	file    polled          // likewise
	closed  bool
	watcher *Loop  // whose epoll has the descriptor
	onInput func() // set while it rests
	guest   bool   // it rests by a Rhythm

	host   *Loop     // whose goroutine is its reader. Only the reader uses it
	polled time.Time // when its loop last found input. Only that uses it

	footprint     footprint
	reads, writes transfer
	local, remote net.Addr
}

// polled is a descriptor in Go's poller.
type polled interface {
	io.Closer
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// transfer is one direction's call in progress. It is kept here, with its step
// bound once, because a closure for each call would allocate.
type transfer struct {
	mu   sync.Mutex
	rest []byte
	wait bool // for the socket to be ready, rather than stop short
	err  error
	step func(fd uintptr) (finished bool)

	deadline time.Time // which the connection's lock guards
}

// Wrap returns a *Conn for a TCP connection, and any other kind as it is.
func Wrap(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok || runtime.GOOS == "windows" {
		return conn
	}
	c := &Conn{file: tcp, local: tcp.LocalAddr(), remote: tcp.RemoteAddr()}
	var err error
	if c.raw, err = tcp.SyscallConn(); err != nil || c.raw.Control(func(fd uintptr) { c.fd = fd }) != nil {
		return conn
	}
	c.Uses(c)
	c.reads.step, c.writes.step = c.reads.read, c.writes.write
	return c
}

// Read implements net.Conn. Before it waits, it leaves any loop.
func (c *Conn) Read(b []byte) (int, error) {
	if c.host != nil {
		if n, err := c.run(&c.reads, b, false); n > 0 || err != nil {
			return n, err
		}
		c.Leave()
	}
	return c.run(&c.reads, b, true)
}

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (int, error) { return c.run(&c.writes, b, true) }

// TryWrite writes as much of b as the kernel has room for now.
func (c *Conn) TryWrite(b []byte) (int, error) { return c.run(&c.writes, b, false) }

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return net.ErrClosed
	}
	c.unwatch()
	c.poll()
	onInput := c.onInput
	c.closed, c.onInput = true, nil
	if c.mu.Unlock(); onInput != nil {
		go onInput()
	}
	return c.file.Close()
}

// CloseWrite tells the other end that nothing more will be written.
func (c *Conn) CloseWrite() error {
	err := net.ErrClosed
	c.control(func(fd uintptr) { err = shutdown(fd) })
	return err
}

// control calls f unless the connection is closed.
func (c *Conn) control(f func(fd uintptr)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		f(c.fd)
	}
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error {
	return cmp.Or(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.reads, t, polled.SetReadDeadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.writes, t, polled.SetWriteDeadline)
}

func (c *Conn) setDeadline(of *transfer, t time.Time, set func(polled, time.Time) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if of.deadline = t; c.file == nil {
		return nil
	}
	return set(c.file, t)
}

// poll gives a bare descriptor to Go's poller. If that will not have it, the wait fails.
func (c *Conn) poll() {
	if c.file == nil {
		file := os.NewFile(c.fd, "tcp")
		c.raw, _ = file.SyscallConn()
		c.file = file
		_, _ = file.SetReadDeadline(c.reads.deadline), file.SetWriteDeadline(c.writes.deadline)
	}
}

func (c *Conn) run(t *transfer, b []byte, wait bool) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rest, t.wait, t.err = b, wait, nil
	c.mu.Lock()
	if c.raw == nil && !t.step(c.fd) {
		c.poll()
	}
	raw := c.raw
	c.mu.Unlock()
	var err error
	if raw != nil && t == &c.reads {
		err = raw.Read(t.step)
	} else if raw != nil {
		err = raw.Write(t.step)
	}
	n := len(b) - len(t.rest)
	if t.rest = nil; err == nil {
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
			return !t.wait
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

// State is what the kernel knows of a connection. Only Linux tells; elsewhere it is zero.
type State struct {
	Silence   time.Duration // since the last data reached this machine, whether or not it has been read
	RoundTrip time.Duration // the shortest so far
	Received  int64         // bytes that have reached this machine
	Closed    bool          // by the other end
}

// Inspect returns a connection's State.
func Inspect(conn net.Conn) (s State) {
	if c, ok := conn.(*Conn); ok {
		s.Closed = true
		c.control(func(fd uintptr) { s = inspect(fd) })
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
