package edge

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// oneConn is a listener with one connection.
type oneConn chan net.Conn

func (l oneConn) Accept() (net.Conn, error) {
	if c, open := <-l; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l oneConn) Close() error { return nil }
func (oneConn) Addr() net.Addr { return nil }

// The same on real nodes takes five minutes, and is in test/claims.
func TestAConnectionIsClosedAfterFiveIdleMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := slog.New(slog.DiscardHandler)
		set := newConnSet(log)
		set.memoryIsShort, set.busy = func() bool { return false }, func() bool { return true }
		near, far := net.Pipe()
		c, listener := set.add(near), make(oneConn, 1)
		c.served = &servedConn{Conn: c, base: c}
		listener <- c.served
		defer close(listener)
		server := newHTTP1Server(log, func(*Conn, http.ResponseWriter, *http.Request) {})
		go func() { _ = server.Serve(listener) }()

		began := time.Now()
		far.SetDeadline(began.Add(time.Hour))
		defer far.Close()
		io.WriteString(far, "GET / HTTP/1.1\r\nHost: verdict\r\n\r\n")
		if n, err := io.Copy(io.Discard, far); n == 0 || err != nil || time.Since(began) != 5*time.Minute {
			t.Errorf("after %d bytes and %v: %v", n, time.Since(began), err)
		}
	})
}
