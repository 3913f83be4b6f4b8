package conformance

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// cluster is five nodes with TLS, and a direct client that checks what the drivers did.
type cluster struct {
	*local.Cluster
	certs     string // the folder
	authority *access.Authority
	direct    *client.Client
}

// The credentials in cluster.certs.
const (
	certificate = "client-app.pem"
	token       = "client-app.token" // of the same identity
	confined    = "client-confined.pem"
)

// startCluster lets each of prepare change the files before the nodes start.
func startCluster(t testing.TB, cfg local.Config, prepare ...func(*cluster)) *cluster {
	installed(t)
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
		cfg.Groups = 10
	}
	cfg.TLS = true
	c := &cluster{Cluster: localtest.New(t, cfg)}
	c.certs = filepath.Join(filepath.Dir(c.File), "certs")
	m, err := topology.Load(c.File)
	must(t, err)
	authority, err := access.OpenAuthority(c.certs, m.Cluster)
	must(t, err)
	everything, expiry := access.Rights{Propose: []string{""}}, time.Now().Add(24*time.Hour)
	_, err1 := authority.IssueClient("app", everything, expiry)
	_, err2 := authority.IssueToken("app", everything, expiry)
	_, err3 := authority.IssueClient("confined", access.Rights{Propose: []string{"allowed/"}}, expiry)
	must(t, errors.Join(err1, err2, err3))
	for _, node := range c.Nodes {
		_, err := authority.IssueNode(node.Name, []string{"127.0.0.1", "verdict.example.com"}, expiry) // the name in deploy/
		must(t, err)
	}
	c.authority = authority
	for _, change := range prepare {
		change(c)
	}
	localtest.StartAll(t, c.Cluster)
	c.direct, err = client.New(c.Endpoints(), client.WithTLS(c.Client.TLS), client.WithToken(c.Client.Token), client.WithCluster(c.ID()))
	must(t, err)
	t.Cleanup(func() { c.direct.Close() })
	return c
}

func (c *cluster) file(name string) string { return filepath.Join(c.certs, name) }

// driver starts a client with a certificate. More variables override those that it is given here.
func (c *cluster) driver(t testing.TB, name string, more ...string) *driver {
	if name == "proxy" {
		return startDriver(t, "node", endpoints(startSidecar(t, c.settings(more...))), c.pin())
	}
	return startDriver(t, name, c.settings(more...)...)
}

func (c *cluster) settings(more ...string) []string {
	return append([]string{endpoints(c.Endpoints()...), "VERDICT_CA=" + c.file("ca.pem"), c.credential(certificate)}, more...)
}

// pin is the setting that a client needs without TLS.
func (c *cluster) pin() string { return "VERDICT_CLUSTER=" + c.ID() }

func endpoints(addresses ...string) string {
	return "VERDICT_ENDPOINTS=" + strings.Join(addresses, ",")
}

func (c *cluster) credential(name string) string { return "VERDICT_CREDENTIAL=" + c.file(name) }

// holds returns what a slot really holds, in the form of a driver's answer.
func (c *cluster) holds(slot string) result {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	value, err := c.direct.Read(ctx, slot)
	return describe(err, "value", string(value))[0]
}

func (c *cluster) awaitDecision(t testing.TB, slot string) {
	eventually(t, slot+" is decided", func() bool { return c.holds(slot).kind() == "value" })
}

// relays are a bad network between one driver and the nodes.
type relays struct {
	environment []string
	dropping    [2]atomic.Pointer[func() bool] // by direction: whether to lose what has just been sent
	dropped     atomic.Int64
	accepted    []atomic.Int64 // by node

	mu    sync.Mutex
	conns []net.Conn
}

const requests, replies = 0, 1

// startRelays makes node i seem farther away by roundTrips[i], if there is one.
func (c *cluster) startRelays(t testing.TB, roundTrips ...time.Duration) *relays {
	r := &relays{accepted: make([]atomic.Int64, len(c.Nodes))}
	roundTrips = slices.Concat(roundTrips, make([]time.Duration, len(c.Nodes)))
	var addresses []string
	for i, node := range c.Endpoints() {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		addresses = append(addresses, listener.Addr().String())
		r.environment = append(r.environment, relayVariable+portOf(node)+"="+listener.Addr().String())
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				far, err := net.Dial("tcp", node)
				if err != nil {
					near.Close()
					continue
				}
				r.accepted[i].Add(1)
				r.mu.Lock()
				r.conns = append(r.conns, near, far)
				r.mu.Unlock()
				go r.carry(near, far, requests, roundTrips[i]/2)
				go r.carry(far, near, replies, roundTrips[i]/2)
			}
		}()
	}
	r.environment = append(r.environment, endpoints(addresses...))
	return r
}

func (r *relays) carry(from, to net.Conn, direction int, delay time.Duration) {
	type packet struct {
		bytes []byte
		due   time.Time
	}
	wire := make(chan packet, 1024)
	defer close(wire)
	go func() {
		defer to.Close()
		for p := range wire {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.bytes) // the other direction notices a failure
		}
	}()
	for buffer, broken := make([]byte, 32<<10), false; ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		drop := r.dropping[direction].Load()
		if broken = broken || drop != nil && (*drop)(); broken {
			r.dropped.Add(1)
		} else {
			wire <- packet{slices.Clone(buffer[:n]), time.Now().Add(delay)}
		}
	}
}

// dropRequests loses all that the client sends. A connection that has lost something stays silent for good.
func (r *relays) dropRequests() { r.dropping[requests].Store(new(func() bool { return true })) }

// dropRepliesOnceDecided loses all that the nodes send once a slot is decided, and so every reply that says so.
// Until then replies pass, or a client that had to connect first could never send its proposal.
func (r *relays) dropRepliesOnceDecided(c *cluster, slot string) {
	r.dropping[replies].Store(new(func() bool { return c.holds(slot).kind() != "Undecided" }))
}

// heal lets new connections work, and tells the client nothing about the old ones.
func (r *relays) heal() {
	r.dropping[requests].Store(nil)
	r.dropping[replies].Store(nil)
}

// reset breaks every connection, and then heals.
func (r *relays) reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.conns = nil
	r.heal()
}

// alone keeps startCluster from running a test beside the others, whose clients' starts can take every core for seconds.
type alone struct{ *testing.T }
