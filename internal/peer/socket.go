package peer

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// socket is a connection whose Write never blocks. The caller makes the system
// call itself, which spares each message the wake-up of a writing goroutine.
// Only what the kernel has no room for is left to one.
type socket struct {
	net.Conn
	raw    syscall.RawConn // nil if Conn is not the kernel's
	unsent atomic.Int64    // bytes in backlog or in drain's hands

	mu       sync.Mutex
	backlog  []byte
	draining bool
	rest     []byte                // what attempt has yet to write
	attempt  func(fd uintptr) bool // made once, since a closure would allocate
}

func newSocket(tcp net.Conn) *socket {
	s := &socket{Conn: tcp}
	if kernel, ok := tcp.(syscall.Conn); ok {
		s.raw, _ = kernel.SyscallConn()
	}
	s.attempt = func(fd uintptr) bool {
		// On any error the bytes stay in rest, and drain meets the error again.
		if n, _ := syscall.Write(int(fd), s.rest); n > 0 {
			s.rest = s.rest[n:]
		}
		return true
	}
	return s
}

func (s *socket) backlogged() int { return int(s.unsent.Load()) }

// Write takes all of b. The caller bounds the backlog.
func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rest = b
	if !s.draining && s.raw != nil {
		if err := s.raw.Write(s.attempt); err != nil {
			return 0, err
		}
	}
	if len(s.rest) > 0 {
		s.backlog = append(s.backlog, s.rest...)
		s.unsent.Add(int64(len(s.rest)))
		if !s.draining {
			s.draining = true
			go s.drain()
		}
	}
	s.rest = nil
	return len(b), nil
}

// drain writes the backlog until there is none. A failure closes the
// connection, which its reader then notices.
func (s *socket) drain() {
	for b := s.takeBacklog(); len(b) > 0; b = s.takeBacklog() {
		if _, err := s.Conn.Write(b); err != nil {
			s.Close()
		}
		s.unsent.Add(-int64(len(b)))
	}
}

func (s *socket) takeBacklog() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.backlog
	s.backlog, s.draining = nil, len(b) > 0
	return b
}
