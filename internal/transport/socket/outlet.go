package socket

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Outlet is a connection whose Write never blocks, and so neither does that of
// TLS on top of it. The caller makes the system call itself, which spares each
// message the wake-up of a writing goroutine. Only what the kernel has no room
// for is left to one.
type Outlet struct {
	net.Conn
	// Timeout, unless zero, is how long the other end may take over a backlog before the connection is closed.
	Timeout time.Duration
	unsent  atomic.Int64 // bytes in backlog or in drain's hands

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
		if s.Timeout > 0 {
			s.SetWriteDeadline(time.Now().Add(s.Timeout))
		}
		if _, err := s.Conn.Write(b); err != nil {
			s.Close()
		}
		if s.unsent.Add(-int64(len(b))); s.Timeout > 0 {
			s.SetWriteDeadline(time.Time{})
		}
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

// Piece is the most that a [Sender] writes at a time.
const Piece = 64 << 10

// Sender writes a connection's output, above any TLS.
type Sender struct {
	To net.Conn
	// Beneath, unless nil, is the outlet under To. With one, nobody waits inside TLS, and so its reader, which has to
	// answer some records, never waits for a writer.
	Beneath *Outlet
	// Timeout, unless zero, limits a write without an outlet.
	Timeout time.Duration
}

// Takes reports whether so many bytes can be written to To without waiting.
func (s *Sender) Takes(bytes int) bool {
	return s.Beneath != nil && bytes <= Piece && s.Beneath.Backlog() == 0
}

// Send returns once the kernel has all of b, or the connection has failed.
func (s *Sender) Send(b []byte) error {
	if s.Beneath == nil {
		if s.Timeout > 0 {
			s.To.SetWriteDeadline(time.Now().Add(s.Timeout))
		}
		_, err := s.To.Write(b)
		return err
	}
	s.Beneath.Wait()
	for piece := range slices.Chunk(b, Piece) {
		if _, err := s.To.Write(piece); err != nil {
			return err
		}
		s.Beneath.Wait()
	}
	return nil
}
