package httpapi

import (
	"bufio"
	"bytes"
)

// Two values of lineReader.body that are no lengths.
const (
	chunked  = -1 // as in [net/http.Request]
	hijacked = -2
)

// lineReader stands between a connection and net/http, and makes up for two things in RFC 9112.
// It drops the empty lines that some clients send between requests, which net/http forgives
// only after a POST. And it notices a request that gives its length in two ways, of which
// net/http hides one from the handler.
//
// It must never drop a byte of a value, so it takes a body's length from net/http and parses no
// header's value itself. All else it hands out a line at a time: then net/http never reads
// ahead, and has read none of the body when the handler calls expectBody.
//
// It needs no lock. net/http reads in the background only after a request's body, and only one byte.
type lineReader struct {
	from   *bufio.Reader
	body   int64 // the bytes still to come, or one of the values above
	inHead bool
	line   []byte // the start of the line being read

	sawLength, sawEncoding bool
}

const lengthHeader, encodingHeader = "content-length:", "transfer-encoding:"

// ambiguous reports whether a proxy could take the request to end elsewhere than net/http does.
func (r *lineReader) ambiguous() bool { return r.sawLength && r.sawEncoding }

func (r *lineReader) expectBody(length int64) {
	if length != 0 {
		r.body = length
	}
}

// endRequest is called once net/http has read all of a request, and answered it.
func (r *lineReader) endRequest() { r.body, r.sawLength, r.sawEncoding = 0, false, false }

// takeBuffered returns what has arrived and net/http has not read.
func (r *lineReader) takeBuffered() []byte {
	b := make([]byte, r.from.Buffered())
	_, _ = r.from.Read(b) // cannot fail
	return b
}

func (r *lineReader) Read(b []byte) (int, error) {
	switch {
	case r.body == hijacked:
		return r.from.Read(b)
	case r.body > 0:
		n, err := r.from.Read(b[:min(int64(len(b)), r.body)])
		r.body -= int64(n)
		return n, err
	}
	if err := r.skipEmptyLines(); err != nil {
		return 0, err
	}
	return r.readLine(b)
}

// skipEmptyLines returns once a byte for net/http is buffered.
func (r *lineReader) skipEmptyLines() error {
	for {
		next, err := r.from.Peek(1)
		if err != nil {
			return err
		}
		if r.inHead || r.body == chunked || next[0] != '\r' && next[0] != '\n' {
			r.inHead = true
			return nil
		}
		r.from.Discard(1)
	}
}

// readLine reads what is buffered of one line.
func (r *lineReader) readLine(b []byte) (int, error) {
	buffered, _ := r.from.Peek(min(len(b), r.from.Buffered()))
	text, _, complete := bytes.Cut(buffered, []byte("\n"))
	r.line = append(r.line, text[:min(len(text), len(encodingHeader)-len(r.line))]...)
	if !complete {
		return r.from.Read(b[:len(text)])
	}
	r.endLine()
	return r.from.Read(b[:len(text)+1])
}

func (r *lineReader) endLine() {
	begins := func(name string) bool { return bytes.EqualFold(r.line[:min(len(name), len(r.line))], []byte(name)) }
	switch {
	case len(r.line) == 0 || string(r.line) == "\r":
		r.inHead = false
	case begins(lengthHeader):
		r.sawLength = true
	case begins(encodingHeader):
		r.sawEncoding = true
	}
	r.line = r.line[:0]
}
