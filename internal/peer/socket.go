package peer

import (
	"net"
	"sync"
	"sync/atomic"
)

// socket is a connection whose Write never blocks: a goroutine of its own does
// the writing.
type socket struct {
	net.Conn
	unsent atomic.Int64
	wake   chan struct{}
	done   chan struct{}

	mu      sync.Mutex
	backlog []byte
}

func newSocket(tcp net.Conn) *socket {
	s := &socket{Conn: tcp, wake: make(chan struct{}, 1), done: make(chan struct{})}
	go s.drain()
	return s
}

func (s *socket) backlogged() int { return int(s.unsent.Load()) }

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	s.backlog = append(s.backlog, b...)
	s.unsent.Add(int64(len(b)))
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return len(b), nil
}

func (s *socket) Close() error {
	close(s.done)
	return nil
}

func (s *socket) drain() {
	defer s.Conn.Close()
	var b []byte
	for open := true; open; {
		select {
		case <-s.wake:
		case <-s.done:
			open = false
		}
		s.mu.Lock()
		b, s.backlog = s.backlog, b[:0]
		s.mu.Unlock()
		if _, err := s.Conn.Write(b); err != nil {
			return
		}
		s.unsent.Add(-int64(len(b)))
	}
}
