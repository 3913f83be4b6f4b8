package edge

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/h2"
)

// A reader that does not come back stands for a parse that has been preempted.
func TestOnlyAFewLargeHandshakesAreParsedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := newConnSet(slog.New(slog.DiscardHandler))
		set.memoryIsShort = func() bool { return false }
		defer set.closeAll()
		var parsing atomic.Int64
		parsed := make(chan *Conn, 200)
		arrive := func(bytes int) {
			near, far := net.Pipe()
			c := set.add(near)
			c.handshaking = true
			go far.Write(make([]byte, bytes))
			go func() {
				if _, err := c.Read(make([]byte, 2*bytes)); err == nil {
					parsing.Add(1)
					parsed <- c
				}
			}()
		}
		expect := func(want int64, when string) {
			if synctest.Wait(); parsing.Load() != want {
				t.Fatalf("%s, %d handshakes have been given their bytes, want %d", when, parsing.Load(), want)
			}
		}
		for range 100 {
			arrive(largeHandshake + 1)
		}
		expect(maxParsing, "of a hundred large ones")
		(<-parsed).yieldHandshake()
		expect(maxParsing+1, "once one has ended")
		arrive(largeHandshake)
		expect(maxParsing+2, "with one of the usual size")
	})
}

func TestAClientThatDoesNotReadHoldsNoPlaceForParsing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := newConnSet(slog.New(slog.DiscardHandler))
		set.memoryIsShort = func() bool { return false }
		defer set.closeAll()
		var parsed atomic.Int64
		for range 100 {
			near, far := net.Pipe()
			c := set.add(near)
			c.handshaking = true
			go func() { far.Write(make([]byte, largeHandshake+1)) }()
			go func() {
				if _, err := c.Read(make([]byte, 2*largeHandshake)); err == nil {
					parsed.Add(1)
					c.Write([]byte("an alert, which is never taken"))
				}
			}()
		}
		if synctest.Wait(); parsed.Load() != 100 {
			t.Errorf("only %d of 100 handshakes have been parsed", parsed.Load())
		}
	})
}

// Here a reader that does not come back stands for one that the collector has parked before it could allocate.
func TestHeadersThatAreCompletedAtOnceCountBeforeTheyAreParsed(t *testing.T) {
	const conns, takes = 4000, 400 << 10 // what each of these requests holds once it is parsed, at the least
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(process.MemoryLimit))
	trailer := "Transfer-Encoding: chunked\r\nTrailer: " + strings.Repeat("abc,", 4000) + "\r\n\r"
	for name, input := range map[string]string{
		"HTTP/1": "POST / HTTP/1.1\r\n" + trailer + "\n",
	} {
		set := newConnSet(slog.New(slog.DiscardHandler))
		watch := set.memoryIsShort
		set.memoryIsShort = func() bool { return false }
		var all []*servedConn
		for range conns {
			c := openConn(t, set).served
			c.Conn = replayed{input: strings.NewReader(input)}
			if _, err := io.CopyN(io.Discard, c, int64(len(input)-1)); err != nil {
				t.Fatal(err)
			}
			_, _ = c.Read(nil) // the read that waits for the last byte has begun
			all = append(all, c)
		}
		set.memoryIsShort = watch
		for _, c := range all {
			_, _ = c.Read(make([]byte, 1))
		}
		if parsing := set.count(); parsing*takes > process.MemoryLimit {
			t.Errorf("%s: %d connections are about to take %d MiB", name, parsing, parsing*takes>>20)
		}
		if set.closeAll(); set.expected.Load() != 0 {
			t.Errorf("%s: %d bytes are still expected of closed connections", name, set.expected.Load())
		}
	}
}

type replayed struct {
	net.Conn
	input io.Reader
}

func (r replayed) Read(b []byte) (int, error) { return r.input.Read(b) }

// Otherwise a crowd of reads that wait would be taken for a shortage of memory.
func TestNothingIsExpectedOfAConnectionWhoseRequestsHaveBeenParsed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	log := slog.New(slog.DiscardHandler)
	var clients *acceptor
	settles := func(when string) {
		for end := time.Now().Add(RequestTimeout / 2); clients.conns.expected.Load() != 0; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Errorf("%s, %d bytes are expected", when, clients.conns.expected.Load())
				return
			}
		}
	}
	handler := func(_ *Conn, _ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		settles("in a handler of " + r.Proto)
	}
	port := NewPort(listener, Config{
		MaxConns: 10, Log: log, BatchGap: func() time.Duration { return 0 }, Busy: func() bool { return true },
		HTTP1: handler, HTTP2: func(c *Conn) h2.Handler { return ordinary{c, handler} },
	})
	clients = port.clients
	go port.Serve(t.Context())
	for _, http2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		defer transport.CloseIdleConnections()
		transport.Protocols.SetUnencryptedHTTP2(http2)
		for _, body := range []io.Reader{nil, strings.NewReader("of a known length"), io.MultiReader(strings.NewReader("in chunks"))} {
			answer, err := (&http.Client{Transport: transport}).Post("http://"+listener.Addr().String(), "text/plain", body)
			if err != nil {
				t.Fatal(err)
			}
			answer.Body.Close()
			settles("after an answer in " + answer.Proto)
		}
	}
}

// ordinary gives every request in HTTP/2 a goroutine.
type ordinary struct {
	conn  *Conn
	serve func(*Conn, http.ResponseWriter, *http.Request)
}

func (o ordinary) Open(s *h2.Stream, _ *http.Request) {
	s.Charge(o.conn.reserveFor(nil))
	go s.Prepare(context.Background(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { o.serve(o.conn, w, r) }))()
}

func (ordinary) Oversized(s *h2.Stream, _ *http.Request) {
	s.Answer(h2.NewHead(http.StatusBadRequest, nil), "")
}
func (ordinary) Pause() {}
