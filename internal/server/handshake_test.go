package server

import (
	"bytes"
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
	hellos   int
	offer    []string
	requests int           // in each millisecond, on the connections that they have already
	queues   time.Duration // what a handshake loses in run queues between the node's reply and the client's
	network  time.Duration // and on the way

	served atomic.Int64
	took   atomic.Int64  // until the last had its turn
	gone   chan struct{} // closed once all are served or closed
}

// storm is a pool whose node is saturated by the requests of its other connections.
func storm(offer ...string) *crowd {
	return &crowd{hellos: 3500, offer: offer, requests: 8, queues: 20 * time.Millisecond}
}

func (c *crowd) arrive(t *testing.T, limit *handshakeLimit) *crowd {
	set, began := newConnSet(slog.New(slog.DiscardHandler)), time.Now()
	c.gone = make(chan struct{})
	var clients sync.WaitGroup
	var traffic sync.Once
	for range c.hellos {
		clients.Go(func() {
			conn := openConn(t, set)
			_, err := limit.admit(&tls.ClientHelloInfo{Conn: conn, SupportedProtos: c.offer})
			if err != nil {
				c.took.Store(int64(time.Since(began)))
				return
			}
			traffic.Do(func() { go c.sendRequests(&conn.turn) })
			c.served.Add(1)
			time.Sleep(time.Millisecond)
			c.took.Store(int64(time.Since(began)))
			conn.turn.yield()
			time.Sleep(c.queues + c.network)
			conn.turn.roundTrip = c.network
			conn.turn.complete()
		})
	}
	go func() {
		clients.Wait()
		close(c.gone)
	}()
	return c
}

func (c *crowd) sendRequests(on *handshakeTurn) {
	for {
		select {
		case <-c.gone:
			return
		case <-time.After(time.Millisecond):
		}
		for range c.requests {
			on.countRequest()
		}
	}
}

func TestHandshakesAreHeldBackOnlyWhileRequestsQueueForAProcessor(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		*crowd
		least, most, end int64 // served in the first second; milliseconds until the last is served or closed
	}{
		"a hiccup at the peak":                 {&crowd{hellos: 280, requests: 2, queues: 5 * ms}, 280, 280, 280},
		"slow disks at the peak":               {&crowd{hellos: 2500, requests: 2, queues: 5 * ms}, 999, 1001, 2500},
		"a saturated node that has just begun": {&crowd{hellos: 2500, queues: 200 * ms}, 999, 1001, 2500},
		"distant clients":                      {&crowd{hellos: 2500, requests: 2, queues: 5 * ms, network: 150 * ms}, 999, 1001, 2500},
		"a crowd too large to serve":           {&crowd{hellos: 9000, requests: 2, queues: 5 * ms}, 999, 1001, 3001},
		"a storm":                              {storm(), 50, 110, 3011},
		"a client stalled by its own dials":    {&crowd{hellos: 3500, requests: 1, queues: 150 * ms}, 50, 230, 3011},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.arrive(t, newHandshakeLimit(1))
			time.Sleep(time.Second)
			served := c.served.Load()
			<-c.gone
			if end := c.took.Load() / 1e6; served < c.least || served > c.most || end < c.end-11 || end > c.end+11 {
				t.Errorf("%s: %d were served in a second, and it was over after %d ms", name, served, end)
			}
		})
	}
}

func TestAPoolsStormKeepsNoOtherClientOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newHandshakeLimit(1)
		pool := storm().arrive(t, limit)
		time.Sleep(time.Second)
		for _, offer := range [][]string{{"h2", "http/1.1"}, {"http/1.1", stream.ALPN}} {
			one := (&crowd{hellos: 1, offer: offer}).arrive(t, limit)
			if <-one.gone; one.served.Load() != 1 || one.took.Load() != int64(time.Millisecond) {
				t.Errorf("a client that offers %v waited %v", offer, time.Duration(one.took.Load()))
			}
		}
		<-pool.gone
	})
}

func TestTheKernelKeepsOnlyASecondsWorthOfDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newHandshakeLimit(1)
		<-storm().arrive(t, limit).gone
		if backlog := limit.awaitRoom(); backlog != int(time.Second/maxGap) {
			t.Errorf("in a storm the backlog is %d", backlog)
		}
		time.Sleep(2 * time.Second)
		if backlog := limit.awaitRoom(); backlog < 1<<16 {
			t.Errorf("after a storm the backlog is still %d", backlog)
		}
	})
}

func TestASilentClientHoldsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit, set := newHandshakeLimit(1), newConnSet(slog.New(slog.DiscardHandler))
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
	limit, set := newHandshakeLimit(1), newConnSet(slog.New(slog.DiscardHandler))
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
		c.turn.yield() // as every handshake does at its end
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

func TestOnlyABusyNodeTakesTheEndOfInputForAClientThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for busy, want := range map[bool]time.Duration{true: 0, false: requestTimeout} {
			near, far := net.Pipe()
			c := &http1Conn{Conn: near, base: &conn{set: &connSet{busy: func() bool { return busy }}}}
			withConn(t.Context(), c)
			c.SetReadDeadline(time.Now()) // as net/http does after each request
			c.Read(make([]byte, 1))
			c.SetReadDeadline(time.Time{})
			time.Sleep(time.Minute)
			began := time.Now()
			far.Close()
			c.Read(make([]byte, 1))
			if <-c.requests.Done(); time.Since(began) != want {
				t.Errorf("busy is %v, and the request went on for %v", busy, time.Since(began))
			}
		}
	})
}

func TestNoMoreClientsAreAcceptedWhileACrowdWaitsForItsHandshakes(t *testing.T) {
	for hellos, pauses := range map[int]bool{maxWaiting / 2: false, 3500: true} {
		synctest.Test(t, func(t *testing.T) {
			limit := newHandshakeLimit(1)
			pool, began := storm(), time.Now()
			pool.hellos = hellos
			pool.arrive(t, limit)
			synctest.Wait()
			limit.awaitRoom()
			if paused := time.Since(began); paused > 0 != pauses || paused > maxHandshakeWait {
				t.Errorf("after %d hellos, accepting paused for %v", hellos, paused)
			}
			<-pool.gone
		})
	}
}

func TestTheSpareDialsOfAnHTTP2ClientKeepNobodyFromBeingAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newHandshakeLimit(1)
		spare, began := storm("h2", "http/1.1").arrive(t, limit), time.Now()
		synctest.Wait()
		if limit.awaitRoom(); time.Since(began) > 0 {
			t.Errorf("accepting paused for %v", time.Since(began))
		}
		<-spare.gone
	})
}
