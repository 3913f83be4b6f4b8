package server

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// A reader that does not come back stands for a parse that has been preempted.
func TestOnlyAFewLargeHandshakesAreParsedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := newConnSet(slog.New(slog.DiscardHandler))
		set.memoryIsShort = func() bool { return false }
		defer set.closeAll()
		var parsing atomic.Int64
		parsed := make(chan *conn, 200)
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
