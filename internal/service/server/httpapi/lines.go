package httpapi

import (
	"bufio"
	"bytes"
)

// unknownLength is that of a body in chunks, as in [net/http.Request], or of a stream.
const unknownLength = -1

// lineSkipper drops the empty lines that some clients send between requests (RFC 9112,
// section 2.2), which net/http forgives only after a POST.
//
// It must never drop a byte of a value, so it takes a body's length from net/http and parses
// no header itself. It hands out a request's head a line at a time: then net/http has read
// none of the body when the handler calls expectBody. After a body of unknown length it
// cannot tell where requests begin, and drops nothing more.
type lineSkipper struct {
	from    *bufio.Reader
	inHead  bool
	hasText bool  // the line being read is not empty
	body    int64 // the bytes still to come, or unknownLength
}

// expectBody needs no lock: net/http reads in the background only once a request has no more body.
func (s *lineSkipper) expectBody(length int64) {
	if length != 0 && s.body != unknownLength {
		s.body = length
	}
}

func (s *lineSkipper) Read(b []byte) (int, error) {
	switch {
	case s.body == unknownLength:
		return s.from.Read(b)
	case s.body > 0:
		n, err := s.from.Read(b[:min(int64(len(b)), s.body)])
		s.body -= int64(n)
		return n, err
	}
	if err := s.awaitHead(); err != nil {
		return 0, err
	}
	return s.readLine(b)
}

// awaitHead returns once a byte of a request's head is buffered.
func (s *lineSkipper) awaitHead() error {
	for {
		next, err := s.from.Peek(1)
		if err != nil {
			return err
		}
		if s.inHead = s.inHead || next[0] != '\r' && next[0] != '\n'; s.inHead {
			return nil
		}
		s.from.Discard(1)
	}
}

// readLine reads what is buffered of one line. An empty one ends the head.
func (s *lineSkipper) readLine(b []byte) (int, error) {
	buffered, _ := s.from.Peek(min(len(b), s.from.Buffered()))
	line, _, complete := bytes.Cut(buffered, []byte("\n"))
	s.hasText = s.hasText || len(bytes.Trim(line, "\r")) > 0
	size := len(line)
	if complete {
		size++
		s.inHead, s.hasText = s.hasText, false
	}
	return s.from.Read(b[:size])
}
