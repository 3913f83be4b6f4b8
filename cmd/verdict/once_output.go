package main

import (
	"io"
	"sync"
)

// printAhead is how far a command may be ahead of a slow reader of its output.
const printAhead = 1 << 20

// spool keeps a command's output, and prints it at its reader's pace. So a slow reader holds up the command, but not the record of its run.
type spool struct {
	printed chan error // has a value once the output is closed, and all of it is printed or cannot be

	mu        sync.Mutex
	changed   sync.Cond
	kept      []byte // no more than just over maxOutput
	unprinted []byte
	ahead     int
	closed    bool
}

func newSpool(out io.Writer) *spool {
	s := &spool{printed: make(chan error, 1), ahead: printAhead}
	s.changed.L = &s.mu
	go func() {
		var err error
		for part := s.next(); len(part) > 0; part = s.next() {
			if err == nil {
				_, err = out.Write(part)
			}
		}
		s.printed <- err
	}()
	return s
}

func (s *spool) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.changed.Broadcast()
}

func (s *spool) next() (part []byte) {
	s.change(func() {
		for len(s.unprinted) == 0 && !s.closed {
			s.changed.Wait()
		}
		part, s.unprinted = s.unprinted, nil
	})
	return part
}

func (s *spool) Write(p []byte) (int, error) {
	s.change(func() {
		for len(s.unprinted) > s.ahead {
			s.changed.Wait()
		}
		if s.unprinted = append(s.unprinted, p...); len(s.kept) <= maxOutput {
			s.kept = append(s.kept, p...)
		}
	})
	return len(p), nil
}

// hurry is for when the command has exited. What it has left in its pipe then waits for no reader.
func (s *spool) hurry() { s.change(func() { s.ahead = maxOutput }) }

// close returns the output.
func (s *spool) close() []byte {
	s.change(func() { s.closed = true })
	return s.kept
}
