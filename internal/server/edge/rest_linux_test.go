package edge

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/server/h2"
)

func TestQuietConnectionsHaveNoGoroutinesAndStillAnswerAndEnd(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := NewPort(listener, Config{
		MaxConns: 1000, Log: slog.New(slog.DiscardHandler), BatchGap: func() time.Duration { return 0 }, Busy: func() bool { return true },
		HTTP2: func(c *Conn) h2.Handler { return ordinary{c, func(*Conn, http.ResponseWriter, *http.Request) {}} },
	})
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go port.Serve(ctx)

	// ask sends "GET /" over http by the static table, and returns the first byte of the answer's headers.
	ask := func(client *http2.Framer, id uint32) byte {
		_ = client.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte{0x82, 0x84, 0x86}, EndStream: true, EndHeaders: true})
		for {
			frame, err := client.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			if answer, ok := frame.(*http2.HeadersFrame); ok && answer.StreamID == id {
				return answer.HeaderBlockFragment()[0]
			}
		}
	}
	clients := make([]*http2.Framer, 50)
	for i := range clients {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(2 * time.Minute))
		io.WriteString(conn, http2.ClientPreface)
		clients[i] = http2.NewFramer(conn, conn)
		_ = clients[i].WriteSettings()
		ask(clients[i], 1)
	}

	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		var stacks bytes.Buffer
		_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1)
		if !bytes.Contains(stacks.Bytes(), []byte("h2.(*Conn)")) {
			break
		} else if time.Now().After(end) {
			t.Fatal(&stacks)
		}
	}
	for _, client := range clients {
		_ = client.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize})
		if first := ask(client, 3); first != 0x20 {
			t.Fatalf("the answer begins with %#x, and not with the table's new size", first)
		}
	}

	stop()
	port.clients.serving.Wait() // although no client has closed its end
	if open := port.Conns(); open > 0 {
		t.Errorf("%d connections are left", open)
	}
}

// stalling answers at once, except that it keeps the reader of a POST waiting until the test ends.
type stalling struct {
	ordinary
	until context.Context
}

func (h stalling) Open(s *h2.Stream, r *http.Request) {
	if r.Method == http.MethodPost {
		h.conn.BeforeWaiting()
		<-h.until.Done()
	}
	s.Answer(h2.NewHead(http.StatusOK, nil), strings.Repeat("x", 1000))
}

func TestNoConnectionThatStallsInALoopHoldsUpAnother(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go NewPort(listener, Config{
		MaxConns: 1000, Log: slog.New(slog.DiscardHandler), BatchGap: func() time.Duration { return 0 }, Busy: func() bool { return true },
		HTTP2: func(c *Conn) h2.Handler { return stalling{ordinary{conn: c}, t.Context()} },
	}).Serve(t.Context())
	request := func(client *http2.Framer, id uint32, method byte) {
		_ = client.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte{method, 0x84, 0x86}, EndStream: true, EndHeaders: true})
	}
	get := func(client *http2.Framer, id uint32) {
		for request(client, id, 0x82); ; {
			if frame, err := client.ReadFrame(); err != nil {
				t.Fatal(err)
			} else if frame.Header().StreamID == id {
				return
			}
		}
	}
	dial := func() (net.Conn, *http2.Framer) {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(WriteTimeout - time.Second)) // before any timeout could free a loop
		io.WriteString(conn, http2.ClientPreface)
		client := http2.NewFramer(conn, conn)
		_ = client.WriteSettings()
		get(client, 1)
		return conn, client
	}
	_, modest := dial()
	id := uint32(1)
	for _, stall := range []func(net.Conn, *http2.Framer){
		func(conn net.Conn, _ *http2.Framer) { io.WriteString(conn, "\x00\x00") },
		func(_ net.Conn, client *http2.Framer) { request(client, 3, 0x83) },
		func(_ net.Conn, client *http2.Framer) { // asks for more than the sockets hold, and reads none of it
			_ = client.WriteWindowUpdate(0, 1<<30)
			for i := range uint32(2000) {
				request(client, 2*i+3, 0x82)
			}
		},
	} {
		for range (process.Cores + 1) / 2 { // one for each loop
			stall(dial())
		}
		id += 2
		get(modest, id)
	}
}
