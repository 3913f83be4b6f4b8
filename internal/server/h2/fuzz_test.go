package h2

import (
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// oneConn is a listener with one connection.
type oneConn chan net.Conn

func (l oneConn) Accept() (net.Conn, error) {
	if c, open := <-l; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (oneConn) Close() error   { return nil }
func (oneConn) Addr() net.Addr { return nil }

// witness notes the requests that reach it whole. As a Handler, it takes PUT by callback.
type witness struct {
	site
	seen sync.Map
}

// describe leaves out the headers that net/http removes or joins.
func describe(r *http.Request) string {
	header := maps.Clone(r.Header)
	for _, name := range []string{"Host", "Expect", "Trailer", "Cookie"} {
		delete(header, name)
	}
	return fmt.Sprintf("%q %q %q %q", r.Method, r.Host, r.RequestURI, header)
}

func (w *witness) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	if body, err := io.ReadAll(r.Body); err == nil {
		w.seen.Store(fmt.Sprintf("%s %q", describe(r), body), true)
	}
}

type receiverFunc func(string, error)

func (f receiverFunc) Body(body string, err error) { f(body, err) }

func (w *witness) Open(s *Stream, r *http.Request) {
	memory, head := &siteMemory{site: &w.site}, describe(r)
	memory.Grow(1)
	if s.Charge(memory); r.Method != http.MethodPut || strings.Contains(r.RequestURI, "%") { // a callback decodes the path itself
		go s.Prepare(context.Background(), w)()
		return
	}
	s.Collect(bodyLimit, receiverFunc(func(body string, err error) {
		if err == nil {
			w.seen.Store(fmt.Sprintf("%s %q", head, body), true)
		}
		s.Answer(okHead, "")
	}))
}

// play gives the frames one by one to this package or to net/http, and returns the requests that arrived whole, and how
// many frames passed before the server ended the connection.
func play(t *testing.T, frames [][]byte, stock bool) (seen []string, heard int) {
	w := new(witness)
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := newClient(t, far)
		if stock {
			listener := make(oneConn, 1)
			listener <- near
			defer close(listener)
			server := &http.Server{Handler: w, Protocols: new(http.Protocols), ErrorLog: log.New(io.Discard, "", 0)}
			server.Protocols.SetUnencryptedHTTP2(true)
			go func() { _ = server.Serve(listener) }()
			c.unsent.WriteString(http2.ClientPreface)
		} else {
			serve(t.Context(), near, testConfig, w)
		}
		go c.listen()
		c.must(c.WriteSettings())
		for _, frame := range frames {
			c.unsent.Write(frame)
			if c.after(chatterGap); c.streams[0] == "" {
				heard++
			}
		}
		if c.hangUp(); w.used.Load() != 0 {
			t.Errorf("%d bytes are still reserved", w.used.Load())
		}
	})
	for request := range w.seen.Range {
		seen = append(seen, request.(string))
	}
	slices.Sort(seen)
	return seen, heard
}

// script turns any bytes into a conversation that is nearly valid. It keeps clear of two differences. net/http
// does not hold a request without data to its length, and it hangs up if any frame of a stream follows a bad header.
func script(t *testing.T, choices []byte) (frames [][]byte) {
	pick := func(n int) int {
		if len(choices) == 0 {
			return 0
		}
		choice := int(choices[0]) % n
		choices = choices[1:]
		return choice
	}
	oneOf := func(options ...string) string { return options[pick(len(options))] }
	c := &client{t: t}
	c.Framer, c.encoder = http2.NewFramer(&c.unsent, nil), hpack.NewEncoder(&c.block)
	c.AllowIllegalWrites = true
	var plain []uint32 // the streams with no odd header
	for next := uint32(1); len(choices) > 0 && len(frames) < 200; {
		id, end := next-2, pick(2) == 1
		if back := pick(4); back < len(plain) {
			id = plain[len(plain)-1-back]
		}
		switch kind := pick(10); {
		case kind < 3 || !slices.Contains(plain, id):
			fields := request(oneOf("PUT", "POST", "GET"), fmt.Sprint(oneOf("/", "/a b", "//a/../", "/%2F", "/%", "/?q=", "", "/\t"), next))
			if length := oneOf("", "", "0", "3", "6"); length != "" && !end {
				fields = append(fields, "content-length", length)
			}
			odd := pick(2) * pick(4)
			for range odd {
				fields = append(fields, oneOf("key", "key", "other-key", "Key", "te", "connection", ":path", "expect", ""), oneOf("", "v", " v ", "trailers", "a\nb", "\xff", "100-continue"))
			}
			block := c.encode(fields...)
			n := len(block)
			if odd == 0 {
				n, plain = n-pick(n), append(plain, next)
			}
			c.must(c.WriteHeaders(http2.HeadersFrameParam{StreamID: next, BlockFragment: block[:n], EndStream: end, EndHeaders: n == len(block), PadLength: uint8(pick(3))}))
			if n < len(block) {
				c.must(c.WriteContinuation(next, true, block[n:]))
			}
			next += 2
		case kind < 7:
			c.must(c.WriteDataPadded(id, end, []byte(oneOf("abc", "", "d", "efghij")), make([]byte, pick(3))))
		case kind == 7:
			c.must(c.WriteRSTStream(id, http2.ErrCode(pick(9))))
		case kind == 8:
			c.must(c.WriteWindowUpdate(id, uint32(pick(2))))
		default:
			c.must(c.WritePing(end, [8]byte{}))
		}
		frames = append(frames, slices.Clone(c.unsent.Bytes()))
		c.unsent.Reset()
	}
	return frames
}

func addSeeds(add func(choices []byte)) {
	random := rand.NewChaCha8([32]byte{})
	for range 100 {
		choices := make([]byte, 300)
		_, _ = random.Read(choices)
		for i := range choices { // the first option of each choice is a valid one
			if choices[i] > 170 {
				choices[i] = 0
			}
		}
		add(choices)
	}
}

func FuzzTheSameRequestsArriveAsInNetHTTP(f *testing.F) {
	addSeeds(func(choices []byte) { f.Add(choices) })
	f.Fuzz(func(t *testing.T, choices []byte) {
		frames := script(t, choices)
		stock, heard := play(t, frames, true)
		if ours, _ := play(t, frames[:heard], false); !slices.Equal(ours, stock) {
			t.Errorf("here these arrive:\n%s\nand in net/http:\n%s", strings.Join(ours, "\n"), strings.Join(stock, "\n"))
		}
	})
}

// Any bytes at all must leave no memory behind. A request that they complete must be one that net/http completes too, if
// that is still listening: it hangs up in some cases where this package resets one stream.
func FuzzNoBytesMakeARequestThatNetHTTPWouldNot(f *testing.F) {
	addSeeds(func(choices []byte) { f.Add(slices.Concat(script(new(testing.T), choices)...)) })
	f.Fuzz(func(t *testing.T, input []byte) {
		var frames [][]byte
		for len(input) >= 3 && len(frames) < 200 {
			n := min(len(input), 9+int(input[0])<<16+int(input[1])<<8+int(input[2]))
			frames, input = append(frames, input[:n]), input[n:]
		}
		_, _ = play(t, frames, false)
		stock, heard := play(t, frames, true)
		ours, _ := play(t, frames[:heard], false)
		for _, request := range ours {
			if !slices.Contains(stock, request) {
				t.Errorf("here this arrives:\n%s\nand in net/http only:\n%s", request, strings.Join(stock, "\n"))
			}
		}
	})
}
