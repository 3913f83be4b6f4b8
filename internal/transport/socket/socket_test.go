package socket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
)

func pair(t *testing.T) (a, b *socket.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return socket.Wrap(dialled).(*socket.Conn), socket.Wrap(accepted).(*socket.Conn)
}

func TestTryWriteStopsShortAndWriteFinishes(t *testing.T) {
	a, b := pair(t)
	sent := make([]byte, 64<<20)
	rand.Read(sent)
	n, err := a.TryWrite(sent)
	if err != nil || n == 0 || n == len(sent) {
		t.Fatalf("with nobody reading, wrote %d of %d bytes, error %v", n, len(sent), err)
	}
	go func() {
		_, _ = a.Write(sent[n:])
		_ = a.Close()
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d of %d bytes, error %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndCloseEndARead(t *testing.T) {
	a, _ := pair(t)
	_ = a.SetReadDeadline(time.Now().Add(time.Millisecond))
	var timeout net.Error
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !errors.As(err, &timeout) || !timeout.Timeout() {
		t.Errorf("past the deadline: %v", err)
	}
	_ = a.SetReadDeadline(time.Time{})
	time.AfterFunc(time.Millisecond, func() { _ = a.Close() })
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
