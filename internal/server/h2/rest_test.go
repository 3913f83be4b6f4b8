package h2

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

// dripping sends a few bytes at a time.
type dripping struct{ net.Conn }

func (d dripping) Write(b []byte) (sent int, err error) {
	for n := 0; sent < len(b) && err == nil; sent += n {
		n, err = d.Conn.Write(b[sent:min(sent+3, len(b))])
	}
	return sent, err
}

func TestARestInTheMiddleOfATLSRecordLosesNothing(t *testing.T) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	near, far := net.Pipe()
	defer far.Close()
	input := NewInput(near.Read)
	secure := tls.Server(throughInput{near, input}, &tls.Config{Certificates: lender.TLS.Certificates, SessionTicketsDisabled: true})
	var rests atomic.Int64
	go func() {
		_, _ = io.ReadFull(secure, make([]byte, len(http2.ClientPreface))) // a failure shows at the client
		c := NewConn(socket.Sender{To: secure}, input, Config{
			Streams: 10, HeaderBytes: 1000, RequestTimeout: time.Minute, WriteTimeout: time.Minute, IdleTimeout: time.Minute,
			Gap: func() time.Duration { return 0 },
		}, new(site))
		defer c.Close()
		for c.Start(t.Context()); c.Read(); {
			rests.Add(1)
		}
	}()

	client := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
		return struct{ net.Conn }{tls.Client(dripping{far}, &tls.Config{InsecureSkipVerify: true})}, nil
	}}
	client.Protocols.SetUnencryptedHTTP2(true)
	const requests = 10
	for i := range requests {
		value := strings.Repeat(fmt.Sprint(i), 100*i)
		request, _ := http.NewRequest(http.MethodPut, "http://verdict/echo", strings.NewReader(value))
		answer, err := client.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(answer.Body); string(got) != value || err != nil {
			t.Fatalf("answer %d is %q, with error %v", i, got, err)
		}
	}
	if rests.Load() < 20*requests {
		t.Errorf("it rested only %d times", rests.Load())
	}
}

// countsCloses is like a TCP connection in that a write of nothing succeeds even after Close.
type countsCloses struct {
	net.Conn
	closes atomic.Int64
}

func (c *countsCloses) Write(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	return c.Conn.Write(b)
}

func (c *countsCloses) Close() error {
	c.closes.Add(1)
	return c.Conn.Close()
}

// A node that is short of memory closes some connections, and closes more unless their memory is free a moment later.
func TestNoTimerKeepsAConnectionThatHasBeenClosed(t *testing.T) {
	for _, lingering := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, far) }()
			socket := &countsCloses{Conn: near}
			stopping, stop := context.WithCancel(t.Context())
			defer stop()
			serve(stopping, socket, testConfig, new(site))
			if lingering {
				stop()
			}
			synctest.Wait()
			near.Close()
			synctest.Wait()
			closes := socket.closes.Load()
			time.Sleep(time.Minute)
			if later := socket.closes.Load() - closes; closes == 0 || later > 0 {
				t.Errorf("lingering %t: it was closed %d times at once, and %d times later", lingering, closes, later)
			}
		})
	}
}

func TestOnlyABusyConnectionIsOfferedATableForItsHeaders(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	serve(t.Context(), near, testConfig, new(site))
	frames := http2.NewFramer(far, far)
	go func() { // a failure to write shows as one to read
		_ = frames.WriteSettings()
		for i := range uint32(quietStreams * 4) {
			_ = frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: []byte{0x82, 0x84, 0x86}, EndStream: true, EndHeaders: true})
			_ = frames.WriteRSTStream(2*i+1, http2.ErrCodeCancel)
		}
	}()
	far.SetDeadline(time.Now().Add(time.Minute))
	for _, want := range []uint32{0, headerTableBytes} {
		for stated := false; !stated; {
			frame, err := frames.ReadFrame()
			if err != nil {
				t.Fatalf("before a table of %d bytes: %v", want, err)
			}
			if settings, ok := frame.(*http2.SettingsFrame); ok {
				var size uint32
				if size, stated = settings.Value(http2.SettingHeaderTableSize); stated && size != want {
					t.Fatalf("the table has %d bytes, want %d", size, want)
				}
			}
		}
	}
}
