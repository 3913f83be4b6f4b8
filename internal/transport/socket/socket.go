// Package socket reads and writes TCP connections without waking the Go
// runtime's monitor thread.
//
// The runtime is told of every ordinary system call in case it blocks, and in a
// process that is often idle that wakes the monitor, which then polls every
// 20 µs until all is idle again. A socket's calls never block, since waiting is
// left to the poller, so here they are made unannounced.
package socket

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"syscall"
)

// Conn is a TCP connection with such calls.
type Conn struct {
	*net.TCPConn
	raw           syscall.RawConn
	reads, writes transfer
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
