package port

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// relay has a gRPC client of p say nothing for a while, and then send so many bytes. It returns how many reach gRPC.
func relay(t *testing.T, p *Port, quiet time.Duration, size int) int64 {
	client, server := net.Pipe()
	go func() {
		defer client.Close()
		client.Write([]byte(http2Preface))
		time.Sleep(quiet)
		client.Write(make([]byte, size))
	}()
	p.takeToken()
	go p.sort(server, func() bool { return true })
	conn, err := p.HTTP2().Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	got, _ := io.Copy(io.Discard, conn)
	return got - int64(len(http2Preface))
}

// unwatchedPort does not look at the clock, so to it every silence is a pause of the process.
func unwatchedPort() *Port { return New(Config{Listener: newInbox(nil), MaxConns: 1}) }

const heap = 64 * maxStale

func TestCallsThatPiledUpInALongPauseAreDroppedUnread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unwatchedPort()
		if got := relay(t, p, longPause, heap); got > maxStale {
			t.Errorf("%d bytes were passed on", got)
		}
		if got := relay(t, p, aftermath, heap); got != heap {
			t.Errorf("of a client that came back, only %d bytes were passed on", got)
		}
	})
}

func TestAShortPauseOrAFewCallsEndNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unwatchedPort()
		if got := relay(t, p, longPause-time.Second, heap); got != heap {
			t.Errorf("after a short pause, only %d bytes of many were passed on", got)
		}
		if got := relay(t, p, time.Hour, maxStale); got != maxStale {
			t.Errorf("after a long one, only %d bytes of a few were passed on", got)
		}
	})
}

func TestAnIdleNodeDoesNotTakeItselfForPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := unwatchedPort()
		go p.Accept(t.Context())
		defer p.cfg.Listener.Close()
		if got := relay(t, p, 2*longPause, heap); got != heap {
			t.Errorf("only %d bytes were passed on", got)
		}
	})
}
