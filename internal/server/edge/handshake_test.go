package edge

import (
	"crypto/tls"
	"io"
	"log/slog"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/socket"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// crowd is clients that dial a node of one core, on which a handshake takes a millisecond.
type crowd struct {
	dials    int
	accepted bool // all at once, as they are if none has sent its hello yet
	offer    []string
	requests int64         // in each millisecond, on the connections that there are already
	atWork   int64         // of those requests, at any time
	queues   time.Duration // what a handshake loses in run queues between the node's reply and the client's
	network  time.Duration // and on the way

	from string  // an address
	idle float64 // the share of its core that the node does not use

	limit        *handshakes
	set          *connSet
	served       atomic.Int64
	took         atomic.Int64 // until the last had its turn
	shortBacklog atomic.Bool
	gone         chan struct{} // closed once all are served or closed
}

// oneCore has a set do its handshakes as a node of one core does, of which a share is idle.
func oneCore(set *connSet, idle float64) *connSet {
	set.handshakes = newHandshakes(1, set.pooled)
	began := time.Now()
	set.handshakes.storm.used = func() time.Duration { return time.Duration((1 - idle) * float64(time.Since(began))) }
	return set
}

// dialledFrom is a connection that has nothing but its client's address.
type dialledFrom struct {
	net.Conn
	address string
}

func (c dialledFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.address)} }

func (c *crowd) arrive() *crowd {
	if c.set == nil {
		c.set = oneCore(newConnSet(slog.New(slog.DiscardHandler)), c.idle)
		c.set.handshakes.storm.setBacklog = func(dials int) { c.shortBacklog.Store(dials < math.MaxInt32) }
		c.set.handshakes.storm.begun.Store(c.atWork)
	}
	c.limit, c.gone = c.set.handshakes, make(chan struct{})
	storm, began := &c.limit.storm, time.Now()
	shakeHands := func() {
		conn := c.set.add(dialledFrom{address: c.from})
		if _, err := c.limit.admit(&tls.ClientHelloInfo{Conn: conn, SupportedProtos: c.offer}); err != nil {
			c.took.Store(int64(time.Since(began)))
			return
		}
		c.served.Add(1)
		time.Sleep(time.Millisecond)
		c.took.Store(int64(time.Since(began)))
		conn.yieldHandshake()
		time.Sleep(c.queues + c.network)
		storm.observe(storm.measure(conn.admitted, c.network))
	}
	go func() {
		var clients sync.WaitGroup
		for range c.dials {
			if !c.accepted {
				time.Sleep(time.Microsecond)
				c.limit.awaitRoom()
			}
			clients.Go(shakeHands)
		}
		clients.Wait()
		close(c.gone)
	}()
	go func() {
		for c.requests > 0 {
			select {
			case <-c.gone:
				return
			case <-time.After(time.Millisecond):
				storm.begun.Add(c.requests)
				storm.ended.Add(c.requests)
			}
		}
	}()
	return c
}

func TestHandshakesAreHeldBackOnlyWhileRequestsQueueForAProcessor(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		*crowd
		served, end int64 // in the first second; milliseconds until the last is served or closed
		storm       bool
	}{
		"a hiccup at the peak":                 {&crowd{dials: 280, requests: 2, queues: 5 * ms}, 280, 280, false},
		"a majority that is far away":          {&crowd{dials: 2500, requests: 6, atWork: 700, queues: 10 * ms}, 1000, 2500, false},
		"a saturated node that has just begun": {&crowd{dials: 1500, queues: 200 * ms}, 1000, 1500, false},
		"distant clients":                      {&crowd{dials: 1500, requests: 2, queues: 5 * ms, network: 150 * ms}, 1000, 1500, false},
		"a crowd too large to serve":           {&crowd{dials: 9000, accepted: true, requests: 2, queues: 5 * ms}, 1000, maxWaiting, false},
		"a hiccup on a saturated node":         {&crowd{dials: 210, requests: 8, atWork: 450, queues: 20 * ms}, 210, 210, true},
		"a storm":                              {&crowd{dials: 500, requests: 8, atWork: 450, queues: 20 * ms}, 272, 5540, true},
		"a client stalled by its own dials":    {&crowd{dials: 500, requests: 1, queues: 100 * ms}, 350, 4010, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.arrive()
			time.Sleep(time.Second)
			served := c.crowd.served.Load()
			<-c.gone
			// One more or less before the storm is noticed moves the end by 20 ms.
			if end := c.took.Load() / 1e6; served < c.served-2 || served > c.served+2 || end < c.end-45 || end > c.end+45 {
				t.Errorf("%s: %d were served in a second, and it was over after %d ms", name, served, end)
			}
			if c.shortBacklog.Load() != c.storm {
				t.Errorf("%s: the backlog is short: %v", name, !c.storm)
			}
			if time.Sleep(2 * time.Second); c.limit.storm.raging() || c.shortBacklog.Load() {
				t.Errorf("%s: the storm has outlasted its dials", name)
			}
		})
	}
}

func TestAStormTakesMoreThanOneSlowHandshakeAndOutlastsALull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(stormDetector)
		d.start(1, 1)
		d.begun.Store(800)
		for i, phase := range []struct {
			handshakes int
			overtaken  int64
			want       bool
		}{{128, 80, false}, {1, 20000, false}, {128, 200, true}, {128, 80, true}, {128, 10, false}} {
			for range phase.handshakes {
				admitted := d.mark()
				d.begun.Add(phase.overtaken)
				d.ended.Add(phase.overtaken)
				d.observe(d.measure(admitted, 0))
			}
			if d.raging() != phase.want {
				t.Errorf("after phase %d, a storm: %v", i, !phase.want)
			}
		}
	})
}

// issue returns a node's guard and a caller's certificate, which are valid from now until tomorrow.
func issue(t *testing.T) (guard *access.Guard, certificate tls.Certificate, tomorrow time.Time) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, cluster := t.TempDir(), topology.ClusterID{}
	authority, err := access.OpenAuthority(dir, cluster)
	check(err)
	tomorrow = time.Now().Add(24 * time.Hour)
	_, err = authority.IssueNode("a", []string{"localhost"}, tomorrow)
	check(err)
	issued, err := authority.IssueClient("caller", access.Rights{}, tomorrow)
	check(err)
	certificate, err = tls.LoadX509KeyPair(issued.Path, issued.Path)
	check(err)
	guard, err = access.NewGuard(dir, cluster, "a")
	check(err)
	return guard, certificate, tomorrow
}

func TestOnlyConnectionsThatHaveShownACredentialCanMakeAStorm(t *testing.T) {
	guard, certificate, tomorrow := issue(t)
	synctest.Test(t, func(t *testing.T) {
		a := newAcceptor(nil, guard, 0, slog.New(slog.DiscardHandler))
		storm := &a.conns.handshakes.storm
		// Each client holds its last message back while a great many requests are served.
		slow := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error {
			storm.begun.Add(1e6)
			storm.ended.Add(1e6)
			return nil
		}}
		dial := func(config *tls.Config) *Conn {
			near, far := net.Pipe()
			go func() { io.Copy(io.Discard, tls.Client(far, config)) }()
			c := a.conns.add(near)
			if _, err := a.handshake(c); err != nil {
				t.Error(err)
			}
			return c
		}
		makesStorm := func(config *tls.Config, token *access.Identity) bool {
			time.Sleep(2 * time.Second)
			storm.raging()
			for range stormMemory {
				c := dial(config)
				c.reserveFor(token)
				c.Close()
			}
			return storm.raging()
		}
		identity, certified := &access.Identity{Name: "caller"}, slow.Clone()
		certified.Certificates = []tls.Certificate{certificate}
		caller := dial(slow) // from the same address as all the others, as behind a load balancer
		defer caller.Close()
		if caller.reserveFor(identity); makesStorm(slow, nil) {
			t.Error("a stranger's slow handshakes keep everybody waiting")
		}
		if !makesStorm(slow, identity) {
			t.Error("the slow handshakes of a caller with a token are not noticed")
		}
		if makesStorm(certified, nil) {
			t.Error("a certificate that is not valid yet makes a storm")
		}
		if time.Sleep(time.Until(tomorrow) - time.Hour); !makesStorm(certified, nil) {
			t.Error("the slow handshakes of a caller with a certificate are not noticed")
		}
	})
}

func TestAPoolsHandshakesKeepNoOtherClientsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := (&crowd{dials: 3500, accepted: true, requests: 8, queues: 20 * time.Millisecond}).arrive()
		time.Sleep(time.Second)
		for _, offer := range [][]string{{"h2", "http/1.1"}, {"http/1.1", stream.ALPN}} {
			c, began := pool.set.add(dialledFrom{}), time.Now()
			if _, err := pool.limit.admit(&tls.ClientHelloInfo{Conn: c, SupportedProtos: offer}); err != nil || time.Since(began) > 0 {
				t.Errorf("a client that offers %v got %v after %v", offer, err, time.Since(began))
			}
			c.yieldHandshake()
		}
		<-pool.gone
	})
}

func TestASilentClientHoldsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := oneCore(newConnSet(slog.New(slog.DiscardHandler)), 0)
		limit := set.handshakes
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
	set := oneCore(newConnSet(slog.New(slog.DiscardHandler)), 0)
	limit := set.handshakes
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

func TestOnlyABusyNodeTakesTheEndOfInputForAClientThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for busy, want := range map[bool]time.Duration{true: 0, false: RequestTimeout} {
			near, far := net.Pipe()
			c := &servedConn{Conn: near, base: &Conn{set: &connSet{busy: func() bool { return busy }}}}
			withConn(t.Context(), c)
			c.SetReadDeadline(time.Now()) // as net/http does after each request
			_, _ = c.Read(make([]byte, 1))
			c.SetReadDeadline(time.Time{})
			time.Sleep(time.Minute)
			began := time.Now()
			far.Close()
			_, _ = c.Read(make([]byte, 1))
			if <-c.requests.Done(); time.Since(began) != want {
				t.Errorf("busy is %v, and the request went on for %v", busy, time.Since(began))
			}
		}
	})
}

func TestOnlyInAStormAreNoMoreClientsAcceptedWhileACrowdWaits(t *testing.T) {
	for requests, pauses := range map[int64]bool{1: false, 8: true} {
		synctest.Test(t, func(t *testing.T) {
			pool := (&crowd{dials: 500, accepted: true, requests: requests, queues: 20 * time.Millisecond}).arrive()
			time.Sleep(200 * time.Millisecond)
			began := time.Now()
			if pool.limit.awaitRoom(); time.Since(began) > 0 != pauses || time.Since(began) > 3*time.Second {
				t.Errorf("with %d requests a millisecond, accepting paused for %v", requests, time.Since(began))
			}
			<-pool.gone
		})
	}
}

func TestTheSpareDialsOfAnHTTP2ClientKeepNobodyFromBeingAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spare, began := (&crowd{dials: 3500, accepted: true, offer: []string{"h2", "http/1.1"}}).arrive(), time.Now()
		synctest.Wait()
		if spare.limit.awaitRoom(); time.Since(began) > 0 {
			t.Errorf("accepting paused for %v", time.Since(began))
		}
		<-spare.gone
	})
}

func TestANodeThatCanCountOnFewOfItsHostsCoresShakesHandsAsASmallOneDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := NewPort(nil, Config{Cores: 2, Log: slog.New(slog.DiscardHandler)}).clients.conns
		pool := (&crowd{dials: 100, accepted: true, set: set}).arrive()
		if <-pool.gone; time.Duration(pool.took.Load()) != 100*time.Millisecond {
			t.Errorf("a hundred handshakes of a millisecond took %v", time.Duration(pool.took.Load()))
		}
	})
}
