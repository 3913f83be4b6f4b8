package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/transport/socket"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// crowd is clients that send their hellos to a node of one core, on which a handshake takes a millisecond.
type crowd struct {
	sync.WaitGroup
	served atomic.Int64
	took   atomic.Int64 // until the last had its turn
}

func sendHellos(t *testing.T, limit *handshakeLimit, count int, offer ...string) *crowd {
	c, set, began := new(crowd), newConnSet(slog.New(slog.DiscardHandler)), time.Now()
	for range count {
		c.Go(func() {
			conn := openConn(t, set)
			defer conn.yieldHandshake()
			if _, err := limit.admit(&tls.ClientHelloInfo{Conn: conn, SupportedProtos: offer}); err == nil {
				c.served.Add(1)
				time.Sleep(time.Millisecond)
			}
			c.took.Store(int64(time.Since(began)))
		})
	}
	return c
}

func TestHandshakesAreHeldBackOnlyInAStormOnASaturatedProcessor(t *testing.T) {
	for _, c := range []struct {
		name             string
		hellos           int
		cpuShare         float64
		least, most, end int64 // served in the first second; milliseconds until the last is served or closed
	}{
		{"a hiccup", 280, 1, 280, 280, 280},
		{"a crowd at a node with time to spare", 2500, 0.8, 999, 1001, 2500},
		{"a crowd too large to serve", 9000, 0.8, 999, 1001, 3001},
		{"a storm", 3500, 1, 349, 351, 3011},
	} {
		synctest.Test(t, func(t *testing.T) {
			crowd := sendHellos(t, newHandshakeLimit(1, func() float64 { return c.cpuShare }), c.hellos, "http/1.1")
			time.Sleep(time.Second)
			served := crowd.served.Load()
			crowd.Wait()
			if end := crowd.took.Load() / 1e6; served < c.least || served > c.most || end < c.end-11 || end > c.end+11 {
				t.Errorf("%s: %d were served in a second, and it was over after %d ms", c.name, served, end)
			}
			time.Sleep(stormGap)
		})
	}
}

func TestAPoolsStormKeepsNoOtherClientOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newHandshakeLimit(1, func() float64 { return 1 })
		pool := sendHellos(t, limit, 3500)
		time.Sleep(time.Second)
		for _, offer := range [][]string{{"h2", "http/1.1"}, {"http/1.1", stream.ALPN}} {
			one := sendHellos(t, limit, 1, offer...)
			if one.Wait(); one.served.Load() != 1 || one.took.Load() != int64(time.Millisecond) {
				t.Errorf("a client that offers %v waited %v", offer, time.Duration(one.took.Load()))
			}
		}
		pool.Wait()
		time.Sleep(stormGap)
	})
}

func TestASilentClientHoldsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, set := newHandshakeLimit(1, func() float64 { return 0 }), newConnSet(slog.New(slog.DiscardHandler))
		began := time.Now()
		for range 2 {
			c := openConn(t, set)
			if _, err := limit.admit(&tls.ClientHelloInfo{Conn: c}); err != nil || time.Since(began) > 0 {
				t.Fatalf("behind a client that says no more, the next got %v after %v", err, time.Since(began))
			}
			go c.Read(make([]byte, 1))
		}
		synctest.Wait()
	})
}

func TestNoHandshakeIsComputedForAClientThatHasGone(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells that the other end has closed")
	}
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	limit, set := newHandshakeLimit(1, func() float64 { return 0 }), newConnSet(slog.New(slog.DiscardHandler))
	for _, want := range []error{errClientLeft, nil} { // the second needs the token of the first
		client, err := net.Dial("tcp", listener.Addr().String())
		check(err)
		defer client.Close()
		accepted, err := listener.Accept()
		check(err)
		defer accepted.Close()
		if want != nil {
			client.Close()
			io.Copy(io.Discard, accepted) // until its end has arrived
		}
		c := set.add(socket.Wrap(accepted))
		if _, err := limit.admit(&tls.ClientHelloInfo{Conn: c}); err != want {
			t.Errorf("got %v, want %v", err, want)
		}
		c.yieldHandshake() // as every handshake does at its end
	}
}

func TestACoalescerJoinsWritesHoldsFewAndReportsAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c, sent := newCoalescer(near, func() time.Duration { return 0 }), []byte{}
		var failure error
		go func() {
			for i := 0; failure == nil; i++ {
				frame := bytes.Repeat([]byte{byte(i)}, 100)
				sent = append(sent, frame...)
				_, failure = c.Write(frame)
			}
		}()
		if synctest.Wait(); len(sent) > 3*maxQueued {
			t.Errorf("%d bytes were taken for a client that reads none", len(sent))
		}
		got := make([]byte, 4*maxQueued)
		first, _ := far.Read(got)
		synctest.Wait()
		second, _ := far.Read(got[first:])
		io.ReadFull(far, got[first+second:])
		if synctest.Wait(); second < maxQueued || !bytes.HasPrefix(sent, got) {
			t.Errorf("the second write had %d bytes, or the bytes are out of order", second)
		}
		far.Close()
		if synctest.Wait(); failure == nil {
			t.Error("the writer was not told that the client has gone")
		}
	})
}

func TestACoalescerSpacesItsPacketsOnlyOnABusyConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		c, packets := newCoalescer(near, func() time.Duration { return 2 * time.Millisecond }), make(chan int, 1000)
		go func() {
			for n, err := 0, error(nil); err == nil; packets <- n {
				n, err = far.Read(make([]byte, maxQueued))
			}
		}()
		write := func(times int, apart time.Duration) {
			for range times {
				c.Write([]byte("frame"))
				time.Sleep(apart)
				synctest.Wait()
			}
		}
		if write(2, 0); len(packets) != 2 {
			t.Errorf("%d of the two frames of a lone answer left at once", len(packets))
		}
		write(200, 100*time.Microsecond)
		if time.Sleep(time.Second); len(packets) > 14 {
			t.Errorf("20 ms of answers took %d packets", len(packets))
		}
	})
}

type load bool

func (l load) Busy() bool { return bool(l) }

func TestOnlyABusyNodeTakesTheEndOfInputForAClientThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for busy, want := range map[load]time.Duration{true: 0, false: requestTimeout} {
			input, end := context.WithCancel(t.Context())
			request, stop := outlastHalfClose(input, busy)
			began := time.Now()
			end()
			if <-request.Done(); time.Since(began) != want {
				t.Errorf("busy is %v, and the request went on for %v", busy, time.Since(began))
			}
			stop()
		}
	})
}

func TestNoMoreClientsAreAcceptedWhileACrowdWaitsForItsHandshakes(t *testing.T) {
	for hellos, pauses := range map[int]bool{maxWaiting / 2: false, 3500: true} {
		synctest.Test(t, func(t *testing.T) {
			limit := newHandshakeLimit(1, func() float64 { return 1 })
			crowd, began := sendHellos(t, limit, hellos), time.Now()
			synctest.Wait()
			limit.awaitRoom()
			if paused := time.Since(began); paused > 0 != pauses || paused > maxHandshakeWait {
				t.Errorf("after %d hellos, accepting paused for %v", hellos, paused)
			}
			crowd.Wait()
		})
	}
}

func TestTheSpareDialsOfAnHTTP2ClientKeepNobodyFromBeingAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newHandshakeLimit(1, func() float64 { return 1 })
		crowd, began := sendHellos(t, limit, 3500, "h2", "http/1.1"), time.Now()
		synctest.Wait()
		if limit.awaitRoom(); time.Since(began) > 0 {
			t.Errorf("accepting paused for %v", time.Since(began))
		}
		crowd.Wait()
		time.Sleep(stormGap)
	})
}
