package edge

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// dials is a listener whose backlog never drops one, which is kinder than the kernel in a storm.
type dials struct {
	net.Listener
	waiting chan net.Conn
}

func (l dials) Accept() (net.Conn, error) {
	if c, open := <-l.waiting; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l dials) Close() error { return nil }

// waitBesideATenant returns how long another client needs to connect to a node of one core, of which a share is idle.
// Meanwhile a tenant makes 1,000 requests a second and 200 handshakes, and draws each of those out.
func waitBesideATenant(t *testing.T, hold time.Duration, idle float64) (waited time.Duration) {
	guard, certificate, tomorrow := issue(t)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(tomorrow) - time.Hour)
		listener := dials{waiting: make(chan net.Conn, 1<<12)}
		a := newAcceptor(listener, guard, 1<<12, slog.New(slog.DiscardHandler))
		a.tls.GetConfigForClient = oneCore(a.conns, idle).handshakes.admit
		var running sync.WaitGroup
		running.Go(a.run)
		dial := func(hold time.Duration) {
			near, far := net.Pipe()
			listener.waiting <- near
			client := tls.Client(far, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate},
				CurvePreferences: []tls.CurveID{tls.X25519}, VerifyConnection: func(tls.ConnectionState) error { time.Sleep(hold); return nil }})
			_ = client.Handshake()
			running.Go(func() { io.Copy(io.Discard, far) })
		}
		for step := range 1000 {
			if step == 600 {
				running.Go(func() {
					began := time.Now()
					dial(0)
					waited = time.Since(began)
				})
			}
			a.conns.handshakes.storm.begun.Add(5)
			a.conns.handshakes.storm.ended.Add(5)
			running.Go(func() { dial(hold) })
			time.Sleep(5 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		close(listener.waiting)
		_ = a.Close()
		running.Wait()
	})
	return waited
}

func TestATenantsStormKeepsNoOtherClientOutOfANodeWithTimeToSpare(t *testing.T) {
	heavy.Skip(t)
	for _, hold := range []time.Duration{0, 500 * time.Millisecond} {
		if waited := waitBesideATenant(t, hold, 0.2); waited > 0 {
			t.Errorf("beside handshakes that are held for %v, another client waited for %v", hold, waited)
		}
	}
}

// shakeHands returns how long one more client waits for its turn, or the error that it gets.
func (c *crowd) shakeHands(from string, offer ...string) (time.Duration, error) {
	conn, began := c.set.add(dialledFrom{address: from}), time.Now()
	defer conn.yieldHandshake()
	_, err := c.limit.admit(&tls.ClientHelloInfo{Conn: conn, SupportedProtos: offer})
	return time.Since(began), err
}

var offers = [][]string{{"http/1.1"}, {"h2", "http/1.1"}, {"http/1.1", stream.ALPN}}

func TestAPoolsStormKeepsNoOtherAcceptedClientWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := (&crowd{dials: 1000, accepted: true, requests: 8, atWork: 450, queues: 20 * time.Millisecond}).arrive()
		if time.Sleep(time.Second); !pool.limit.storm.raging() {
			t.Fatal("there is no storm")
		}
		for _, offer := range offers {
			if waited, err := pool.shakeHands("10.0.0.2", offer...); err != nil || waited > 2*time.Second/stormRate {
				t.Errorf("a client that offers %v got %v after %v", offer, err, waited)
			}
		}
		<-pool.gone
	})
}

// flood sends three times as many hellos as the node can answer, for five seconds.
func flood(offer []string, meanwhile func(*crowd)) {
	first := (&crowd{dials: 30, accepted: true, offer: offer}).arrive()
	var all sync.WaitGroup
	all.Go(func() {
		time.Sleep(3*time.Second + time.Millisecond)
		meanwhile(first)
	})
	for range 500 {
		time.Sleep(10 * time.Millisecond)
		all.Go(func() { <-(&crowd{dials: 30, accepted: true, offer: offer, set: first.set}).arrive().gone })
	}
	all.Wait()
}

func TestAFloodOfHellosKeepsOnlyItsOwnAddressWaiting(t *testing.T) {
	for _, offer := range offers[:2] {
		synctest.Test(t, func(t *testing.T) {
			flood(offer, func(c *crowd) {
				began := time.Now()
				c.limit.awaitRoom()
				if _, err := c.shakeHands("10.0.0.2", offer...); err != nil || time.Since(began) > 2*time.Millisecond {
					t.Errorf("a client that offers %v got %v after %v", offer, err, time.Since(began))
				}
			})
		})
	}
}

func TestAClientIsInTimeBehindABurstOfHellosFromItsOwnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		burst := (&crowd{dials: 9000, accepted: true, offer: offers[1]}).arrive()
		synctest.Wait()
		if waited, err := burst.shakeHands("", offers[1]...); err != nil || waited > 2*time.Second {
			t.Errorf("another client's handshake waited for %v, and got %v", waited, err)
		}
		<-burst.gone
	})
}

func TestAFullQueueDisplacesTheHellosOfItsLongestLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		few := (&crowd{dials: 100, accepted: true, from: "10.0.0.2"}).arrive()
		synctest.Wait()
		many := (&crowd{dials: maxWaiting + 1000, accepted: true, set: few.set}).arrive()
		<-few.gone
		<-many.gone
		if few.served.Load() != 100 || many.served.Load() > maxWaiting {
			t.Errorf("%d of the few were served, and %d of the many", few.served.Load(), many.served.Load())
		}
		if q := few.limit.pools; len(q.lines)+q.turns.Len()+q.waiting > 0 {
			t.Error("the queue has kept something")
		}
	})
}

func TestCallsMakeWayOnlyForACrowdOfTheirOwnAddressAndOnlyWhileNothingIsOwed(t *testing.T) {
	for name, c := range map[string]struct {
		dials             int
		from              string
		since             time.Duration
		newMajority, want bool
	}{
		"a new majority":       {1000, "", 0, true, true},
		"an old majority":      {1000, "", 0, false, false},
		"another host's crowd": {1000, "10.0.0.2", 0, true, false},
		"no crowd":             {crowdSize / 2, "", 0, true, false},
		"a crowd that is late": {3000, "", 2 * time.Second, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := (&crowd{dials: c.dials, accepted: true}).arrive()
			time.Sleep(c.since)
			synctest.Wait()
			if got := pool.set.add(dialledFrom{address: c.from}).MustMakeWay(func() bool { return c.newMajority }); got != c.want {
				t.Errorf("%s: a call makes way: %v", name, got)
			}
			<-pool.gone
		})
	}
}

// pausesAccepting plays a crowd to its end, and returns how long a dial that comes just after it waits to be accepted.
func (c *crowd) pausesAccepting() time.Duration {
	c.arrive()
	time.Sleep(200 * time.Millisecond)
	began := time.Now()
	c.limit.awaitRoom()
	paused := time.Since(began)
	<-c.gone
	return paused
}

func TestOnlyABusyNodeLeavesACrowdOfDialsInTheKernel(t *testing.T) {
	for name, c := range map[string]struct {
		*crowd
		pauses bool
	}{
		"a crowd at a busy node":      {&crowd{dials: 3000, accepted: true, atWork: shortQueue}, true},
		"a crowd at another":          {&crowd{dials: 3000, accepted: true, atWork: shortQueue - 1}, false},
		"fewer hellos at a busy node": {&crowd{dials: 400, accepted: true, atWork: shortQueue}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			if paused := c.pausesAccepting(); paused > 0 != c.pauses || paused > 3*time.Second {
				t.Errorf("%s: accepting paused for %v", name, paused)
			}
		})
	}
}

func TestNoHelloWaitsLongerThanARequestMayTakeToArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &crowd{dials: 1500, accepted: true, requests: 8, atWork: 450, queues: 20 * time.Millisecond}
		paused := pool.pausesAccepting()
		if last := time.Duration(pool.took.Load()); paused > RequestTimeout || last > RequestTimeout+time.Millisecond {
			t.Errorf("accepting paused for %v, and the last hello waited for %v", paused, last)
		}
		if q := pool.limit.pools; len(q.lines)+q.turns.Len()+q.waiting > 0 {
			t.Error("the queue has kept something")
		}
	})
}

func TestACrowdThatIsAlreadyAcceptedShutsThePortForThreeSecondsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := &crowd{dials: 3500, accepted: true, requests: 8, atWork: 450, idle: 0.2, queues: 20 * time.Millisecond}
		if paused := pool.pausesAccepting(); paused > 3*time.Second {
			t.Errorf("a node with a fifth of its core idle accepted nobody for %v", paused)
		}
	})
}
