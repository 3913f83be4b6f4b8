// Package reply words what clients are told: every kind of error, for HTTP and gRPC
// alike (problem.go), and the HTTP answer about a slot.
package reply

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// HTTP is an HTTP answer about a slot, or any problem. It is the same whether
// it leaves through net/http or is written to the socket.
type HTTP struct {
	status int
	header []field
	body   string
}

type field struct{ name, value string }

// A value is any bytes, and a browser must not take it for a page.
var valueHeader = []field{{"Content-Type", "application/octet-stream"}}

// Value returns the answer whose body is a slot's decided value.
func Value(status int, value string) HTTP { return HTTP{status, valueHeader, value} }

// ServeHTTP answers with r.
func (r HTTP) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	for _, f := range r.header {
		w.Header().Set(f.name, f.value)
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(r.body)))
	w.WriteHeader(r.status)
	io.WriteString(w, r.body)
}

// Append adds r to b as HTTP/1.1.
func (r HTTP) Append(b []byte) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(r.status), 10)
	b = append(append(b, ' '), http.StatusText(r.status)...)
	b = time.Now().UTC().AppendFormat(append(b, "\r\nDate: "...), http.TimeFormat)
	for _, f := range r.header {
		b = append(append(append(append(b, "\r\n"...), f.name...), ": "...), f.value...)
	}
	b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), int64(len(r.body)), 10)
	return append(append(b, "\r\n\r\n"...), r.body...)
}

// Last returns r in HTTP/1.1, as the last answer on a connection.
func (r HTTP) Last() []byte {
	r.header = append([]field{{"Connection", "close"}}, r.header...)
	return r.Append(nil)
}

// LastInHTTP2 returns r as HTTP/2 frames: the first and last answer on a connection.
func (r HTTP) LastInHTTP2(stream uint32, withBody bool) []byte {
	var block, out bytes.Buffer // writing to these cannot fail
	fields := hpack.NewEncoder(&block)
	for _, f := range append([]field{{":status", strconv.Itoa(r.status)}}, r.header...) {
		fields.WriteField(hpack.HeaderField{Name: strings.ToLower(f.name), Value: f.value})
	}
	frames := http2.NewFramer(&out, nil)
	frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: !withBody})
	if withBody {
		frames.WriteData(stream, true, []byte(r.body))
	}
	frames.WriteGoAway(stream, http2.ErrCodeNo, nil)
	return out.Bytes()
}
