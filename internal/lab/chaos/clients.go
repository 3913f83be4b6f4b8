package chaos

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/proxy"
	"github.com/verdict-project/verdict/internal/transport/socket"
)

const (
	// httpPatience is the timeout of an HTTP request. It is longer than any deadline that Verdict promises
	// one.
	httpPatience = history.Patience + time.Second
	// clientPatience is the timeout of a call of the Go client. It lets the call stay pending through the
	// longest outage, and until its answer is due.
	clientPatience = 90 * time.Second
	// loadPatience is the timeout of the workload's calls. It is shorter, so that they do not all pile up in
	// an outage.
	loadPatience = 10 * time.Second
)

// The kinds of client.
const (
	HTTP1    = "http1"
	HTTP2    = "http2"
	GRPC     = "grpc"
	Batch    = "batch"
	GoClient = "go"
	Proxy    = history.Proxy
)

// Kinds lists the kinds of client. AllClients is a mix of them, in which each entry sends a twentieth of the
// load.
var (
	Kinds      = []string{HTTP1, HTTP2, GRPC, Batch, GoClient, Proxy}
	AllClients = slices.Concat(slices.Repeat([]string{HTTP1}, 7), slices.Repeat([]string{HTTP2, GRPC}, 3), slices.Repeat([]string{GoClient}, 4), []string{Batch, Proxy, Proxy})
)

// clients are the ways of asking the cluster, and the record of what it said.
type clients struct {
	history  *history.History // nil in a sender
	file     *recordFile      // nil unless the record is to be judged elsewhere
	requests atomic.Int64
	unsent   atomic.Int64

	nodes    []*load.HTTP
	http2    []*load.Stock // the same nodes, for HTTP/2 and gRPC
	goClient *client.Client
	proxy    *load.HTTP    // nil unless the mix has one
	patience time.Duration // for one node
	inUse    atomic.Pointer[[]int]
	// spareFiles is how many more files the probes and the calls to the proxy may take, beside the load's connections.
	spareFiles atomic.Int64
	loadFiles  int

	mu      sync.Mutex
	winners []winner // of the load's slots, in the order in which they were told
}

// winner is a proposal that was told that it won.
type winner struct{ slot, key, value string }

func (w winner) request() workload.Request {
	return workload.Request{Kind: workload.First, Slot: w.slot, Key: w.key, Value: []byte(w.value)}
}

// setNodes says which nodes to ask from now on, and asked returns them.
func (c *clients) setNodes(nodes []int) { c.inUse.Store(&nodes) }
func (c *clients) asked() []int         { return *c.inUse.Load() }

func newClients(endpoints []string, as access.Client, origin time.Time) (c *clients, err error) {
	c = &clients{history: history.New(origin), patience: httpPatience}
	for _, addr := range endpoints {
		node, http2 := load.NewHTTP(addr), load.NewStock(addr, as, true)
		node.Client, node.Strict, http2.Strict = as, true, true
		c.nodes, c.http2 = append(c.nodes, node), append(c.http2, http2)
	}
	c.goClient, err = newGoClient(endpoints, as)
	return c, err
}

func newGoClient(endpoints []string, as access.Client) (*client.Client, error) {
	return client.New(endpoints, client.WithCluster(as.Cluster), client.WithTLS(as.TLS), client.WithToken(as.Token))
}

// startProxy runs the code of "verdict proxy" in this process, until ctx ends.
func (c *clients) startProxy(ctx context.Context, endpoints []string, as access.Client) error {
	listener, err := proxy.Listen("127.0.0.1:0")
	if err != nil {
		return err
	}
	backend, err := newGoClient(endpoints, as)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	go func() {
		defer backend.Close()
		proxy.Serve(ctx, listener, backend)
	}()
	c.proxy = load.NewHTTP(listener.Addr().String())
	c.proxy.Strict = true
	return nil
}

// checkRights fails if the cluster denies the credential a proposal. Every answer
// of the run would be such a denial, and the report would blame the cluster.
func checkRights(ctx context.Context, endpoints []string, as access.Client) error {
	c, err := newGoClient(endpoints, as)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, history.Patience)
	defer cancel()
	if _, err := c.Propose(ctx, rand.Text(), nil); errors.Is(err, client.ErrDenied) {
		return fmt.Errorf("%w; a run needs a credential from: verdict certs --client NAME --propose ''", err)
	}
	return nil // any other failure is for the run to record
}

// idleInterval is how often dropIdle is due.
const idleInterval = 20 * time.Second

// dropIdle closes idle connections before the node does. A request on one that the node had just closed would
// fail, and the node would be blamed.
func (c *clients) dropIdle() {
	for _, node := range c.nodes {
		node.Close()
	}
	if c.proxy != nil {
		c.proxy.Close()
	}
}

func (c *clients) close() {
	c.dropIdle()
	for _, node := range c.http2 {
		node.Close()
	}
	_ = c.goClient.Close()
}

// drive sends a workload's traffic through a mix of clients. Its last phase goes on until ctx ends.
func (c *clients) drive(ctx context.Context, cfg load.Config, mix []string) error {
	w := *cfg.Workload
	last := w.Phases[len(w.Phases)-1]
	last.Seconds = (24 * time.Hour).Seconds()
	w.Phases, w.Faults = append(w.Phases[:len(w.Phases)-1:len(w.Phases)-1], last), nil
	cfg.Workload, cfg.Policy = &w, load.Policy{Patience: c.patience, Timeout: max(loadPatience, c.patience), Attempts: 2}
	budget := &connections{nodes: c.nodes, most: c.loadFiles}
	for line := range c.asked() {
		cfg.Targets = append(cfg.Targets, loadTarget{c, line, mix, budget})
	}
	switch {
	case len(mix) > 1: // these callers go on asking a failing node, and retry a refusal
		cfg.Policy = load.Policy{Patience: c.patience, Timeout: 3 * c.patience, Attempts: 3, Persistent: true}
	case mix[0] == GoClient || mix[0] == Proxy:
		cfg.Targets, cfg.Policy.Attempts = cfg.Targets[:1], 1
	}
	report, err := load.Run(ctx, cfg)
	if err == nil {
		c.unsent.Store(max(c.unsent.Load(), int64(report.Generator.Errors))) // it also counts those that never reached a Target
	}
	return err
}

// loadTarget takes a share of the load to one of the nodes that are being asked.
type loadTarget struct {
	*clients
	number int
	mix    []string
	budget *connections
}

func (l loadTarget) Ask(ctx context.Context, r *workload.Request) load.Answer {
	nodes := l.asked()
	node, kind := nodes[len(nodes)-1-l.number%len(nodes)], l.mix[int(r.Pick>>16)%len(l.mix)]
	if kind == HTTP1 || kind == Batch {
		if !l.budget.take(node) {
			return l.notSent(kind, node, r.Slot)
		}
		defer l.budget.release()
	}
	ask := l.askBy
	if kind == Proxy {
		ask = l.askWithSpareFiles
	}
	a := ask(ctx, kind, node, *r)
	if a.Outcome == load.Won {
		l.addWinner(r.Slot, r.Key, r.Value)
	}
	return a
}

// addWinner keeps a proposal that has won, if it has a key to ask again with.
func (c *clients) addWinner(slot, key string, value []byte) {
	if key != "" {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.winners = append(c.winners, winner{slot, key, string(value)})
	}
}

// notSent records a request for which there is no connection.
func (c *clients) notSent(kind string, node int, slot string) load.Answer {
	now := time.Now()
	c.unsent.Add(1)
	c.add(history.Request{Node: node, Client: kind, Slot: slot, Start: now, End: now, Outcome: history.Unsent})
	return load.Answer{Outcome: load.Silent, Err: errors.New("not sent: too many requests are in flight")}
}

// ask makes one request, of a node over HTTP/1.1 or of the Go client, and records it.
func (c *clients) ask(ctx context.Context, node int, r workload.Request) load.Answer {
	if node == history.AnyNode {
		return c.askBy(ctx, GoClient, node, r)
	}
	return c.askBy(ctx, HTTP1, node, r)
}

// askWithSpareFiles is askBy, unless that would leave the process short of files. It needs some to start nodes
// and to carry their links.
func (c *clients) askWithSpareFiles(ctx context.Context, kind string, node int, r workload.Request) load.Answer {
	need := map[string]int64{HTTP1: 1, Batch: 1, Proxy: 2}[kind] // both ends of a connection to the proxy are here
	defer c.spareFiles.Add(need)
	if c.spareFiles.Add(-need) >= 0 || need == 0 {
		return c.askBy(ctx, kind, node, r)
	}
	if kind == Proxy {
		node = history.AnyNode
	}
	return c.notSent(kind, node, r.Slot)
}

// askBy makes one request with a kind of client, and records it.
func (c *clients) askBy(ctx context.Context, kind string, node int, r workload.Request) load.Answer {
	a := c.attempt(ctx, kind, node, r)
	c.record(kind, a)
	return a.Answer
}

// attempt ignores node for the kinds of client that choose their own.
func (c *clients) attempt(ctx context.Context, kind string, node int, r workload.Request) load.Attempt {
	var target load.Target
	patience := c.patience + r.Wait
	switch kind {
	case HTTP1:
		target = c.nodes[node]
	case HTTP2:
		target = c.http2[node]
	case GRPC:
		target = load.GRPC{Stock: c.http2[node]}
	case Batch:
		target, r.Wait = load.Batches{HTTP: c.nodes[node]}, 0
	case GoClient:
		target, node, patience = load.Client(c.goClient), history.AnyNode, clientPatience
	case Proxy:
		target, node, patience = c.proxy, history.AnyNode, loadPatience+r.Wait
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	a := load.Attempt{Request: &r, Target: node, Sent: time.Now()}
	a.Answer = target.Ask(ctx, &r)
	a.Ended = time.Now()
	return a
}

func (c *clients) record(kind string, a load.Attempt) {
	c.requests.Add(1)
	r := history.Request{
		Node: a.Target, Client: kind, Slot: a.Request.Slot, Propose: a.Request.Kind != workload.Read, Key: a.Request.Key, Value: a.Request.Value,
		Wait: a.Request.Wait, Start: a.Sent, End: a.Ended, Outcome: outcome(a.Answer), Answer: a.Answer.Value,
	}
	if err := errors.Join(a.Answer.Malformed, a.Answer.Err); err != nil && c.file != nil {
		r.Error = err.Error()
	}
	if r.Outcome == history.Unsent {
		c.unsent.Add(1)
	}
	c.add(r)
}

func (c *clients) add(r history.Request) {
	if c.history != nil {
		c.history.Add(r)
	}
	if c.file != nil {
		c.file.addRequest(r)
	}
}

func outcome(a load.Answer) history.Outcome {
	var network net.Error
	switch {
	case a.Malformed != nil:
		return history.Garbled
	case a.Outcome == load.Won:
		return history.Won
	case a.Outcome == load.Decided:
		return history.Decided
	case a.Outcome == load.Undecided:
		return history.Undecided
	case a.Outcome == load.Sealed:
		return history.Sealed
	case a.Outcome == load.Retired:
		return history.Retired
	case a.Status == http.StatusServiceUnavailable:
		return history.Refused
	case a.Status == http.StatusTooManyRequests:
		return history.Shed
	case a.Status != 0:
		return history.Garbled
	case outOfFiles(a.Err), errors.Is(a.Err, syscall.EADDRNOTAVAIL):
		return history.Unsent
	case errors.Is(a.Err, context.DeadlineExceeded), errors.Is(a.Err, context.Canceled), errors.As(a.Err, &network) && network.Timeout():
		return history.NoAnswer
	case a.Outcome == load.Refused: // the Go client gives no status
		return history.Refused
	}
	return history.Disconnected
}

// shareFiles divides the files that the process may open, and keeps a twentieth back.
// mix has the kinds of client whose load it sends itself.
func (c *clients) shareFiles(mix []string) {
	room := socket.MakeRoom()
	// HTTP/2 by itself does not share its connections.
	if slices.Contains(mix, HTTP1) || slices.Contains(mix, Batch) || len(mix) == 1 {
		c.loadFiles = min(loadConnections, room*3/4)
	}
	c.spareFiles.Store(int64(room - c.loadFiles - room/20))
}

// loadConnections is the most that the load keeps open. In an outage every request
// holds one until it is refused, and the process would run out of files.
const loadConnections = 15000

// connections limits the open connections to all nodes together. A limit for each node would be too low: when
// a frozen node dies, all of its callers turn to the next node in the same instant.
type connections struct {
	nodes []*load.HTTP
	most  int
	inUse atomic.Int64
}

// take reports whether a request to a node can have a connection, and if so must be followed by release. At
// the limit it closes an idle connection to make room, so it fails only if all are in use.
func (c *connections) take(node int) bool {
	inUse := int(c.inUse.Add(1))
	if inUse > c.most {
		c.release()
		return false
	}
	if c.nodes[node].Idle() == 0 && inUse+c.idle() > c.most {
		slices.MaxFunc(c.nodes, func(a, b *load.HTTP) int { return cmp.Compare(a.Idle(), b.Idle()) }).CloseOldest()
	}
	return true
}

func (c *connections) release() { c.inUse.Add(-1) }

func (c *connections) idle() (count int) {
	for _, node := range c.nodes {
		count += node.Idle()
	}
	return count
}
