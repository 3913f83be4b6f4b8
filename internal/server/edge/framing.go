package edge

import (
	"bytes"
	"math"
	"sync/atomic"
)

// framing follows raw input in HTTP/1, to tell which headers gave each request's length. It must tell headers from bodies,
// since a value may hold any lines, and behind a load balancer the next request is another caller's.
//
// It ends each read at every place where a request may end. So net/http has taken one request to its handler before the
// headers of the next are complete here.
type framing struct {
	line      []byte // the start of the line being read
	lineBytes int    // of that line and those before it, since the last empty one
	seen      uint32 // in those lines
	inLength  bool   // the line is part of a Content-Length
	length    int64  // that header's digits
	bodyLeft  int64  // of a body with a stated length

	head atomic.Uint32 // what the headers of the request being served had, or 0 between requests
}

// What the lines since the last empty one can have.
const (
	hasLines uint32 = 1 << iota
	hasLength
	hasEncoding
)

const lengthHeader, encodingHeader = "content-length:", "transfer-encoding:"

// inChunks reports whether the input is part of a chunked body. Such a body ends with an empty line, but only net/http knows which.
func (f *framing) inChunks() bool { return f.head.Load()&hasEncoding != 0 }

// endRequest notes that net/http has finished with a request and its body.
func (f *framing) endRequest() { f.head.Store(0) }

// follow looks at the input up to the first place where a request may end, and returns how much that is.
func (f *framing) follow(input []byte) (passed int) {
	if f.bodyLeft == 0 {
		for part := range bytes.Lines(input) {
			if passed += len(part); f.endsBlock(part) {
				break
			}
		}
	}
	body := min(f.bodyLeft, int64(len(input)-passed))
	f.bodyLeft -= body
	return passed + int(body)
}

// endsBlock takes a line or a part of one, and reports whether it ends an empty line.
func (f *framing) endsBlock(part []byte) bool {
	f.lineBytes = min(f.lineBytes+len(part), MaxHeaderBytes)
	if len(f.line) == 0 && part[0] != ' ' && part[0] != '\t' { // or else it continues the header before it
		f.inLength = false
	}
	f.line = append(f.line, part[:min(len(part), len(encodingHeader)-len(f.line))]...)
	if f.begins(encodingHeader) {
		f.seen |= hasEncoding
	} else if !f.inLength && f.begins(lengthHeader) {
		f.seen, f.inLength, f.length = f.seen|hasLength, true, 0
	}
	for i := 0; f.inLength && i < len(part); i++ {
		if digit := part[i] - '0'; digit <= 9 { // net/http ends the connection unless these make one number
			f.length = min(f.length, math.MaxInt64/100)*10 + int64(digit)
		}
	}
	if part[len(part)-1] != '\n' {
		return false
	}
	empty := string(f.line) == "\r\n" || string(f.line) == "\n"
	if f.line = f.line[:0]; !empty {
		f.seen |= hasLines
		return false
	}
	if f.head.CompareAndSwap(0, f.seen) && f.seen&hasEncoding == 0 {
		f.bodyLeft = f.length
	}
	f.seen, f.length, f.lineBytes = 0, 0, 0
	return true
}

func (f *framing) begins(name string) bool {
	return len(f.line) >= len(name) && bytes.EqualFold(f.line[:len(name)], []byte(name))
}
