package socket

import (
	"net"
	"sync"
	"sync/atomic"
)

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
