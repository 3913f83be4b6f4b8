package peer

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/socket"
)

// outlet is a connection whose Write never blocks. The caller makes the system
// call itself, which spares each message the wake-up of a writing goroutine.
// Only what the kernel has no room for is left to one.
type outlet struct {
	net.Conn
	unsent atomic.Int64 // bytes in backlog or in drain's hands

	mu       sync.Mutex
	backlog  []byte
	draining bool
}

func newOutlet(tcp net.Conn) *outlet { return &outlet{Conn: socket.Wrap(tcp)} }

func (s *outlet) backlogged() int { return int(s.unsent.Load()) }

// Write takes all of b. The caller bounds the backlog.
func (s *outlet) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := b
	if conn, ok := s.Conn.(*socket.Conn); ok && !s.draining {
		n, err := conn.TryWrite(b)
		if err != nil {
			return n, err
		}
		rest = b[n:]
	}
	if len(rest) > 0 {
		s.backlog = append(s.backlog, rest...)
		s.unsent.Add(int64(len(rest)))
		if !s.draining {
			s.draining = true
			go s.drain()
		}
	}
	return len(b), nil
}

// drain writes the backlog until there is none. A failure closes the
// connection, which its reader then notices.
func (s *outlet) drain() {
	for b := s.takeBacklog(); len(b) > 0; b = s.takeBacklog() {
		if _, err := s.Conn.Write(b); err != nil {
			s.Close()
		}
		s.unsent.Add(-int64(len(b)))
	}
}

func (s *outlet) takeBacklog() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.backlog
	s.backlog, s.draining = nil, len(b) > 0
	return b
}
