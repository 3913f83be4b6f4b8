package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/service/access"
)

const (
	// httpPatience outlasts every deadline that is promised to a plain request.
	httpPatience = history.Patience + time.Second
	// clientPatience lets a call of the Go client stay pending through the longest
	// outage, and until its answer is due.
	clientPatience = 90 * time.Second
	// loadPatience is less, so that an outage does not pile up all of the load.
	loadPatience = 10 * time.Second
)

// clients are the ways of asking the cluster, and the record of what it said.
type clients struct {
	history  *history.History
	requests atomic.Int64
	unsent   atomic.Int64
	nodes    []*load.HTTP
	http2    []*load.Stock // the same nodes, for a load in HTTP/2
	goClient *client.Client
	inUse    atomic.Pointer[[]int]
}

// turnTo says which nodes to ask from now on, and asked returns them.
func (c *clients) turnTo(nodes []int) { c.inUse.Store(&nodes) }
func (c *clients) asked() []int       { return *c.inUse.Load() }

func newClients(endpoints []string, as access.Client, origin time.Time) (c *clients, err error) {
	c = &clients{history: history.New(origin)}
	for _, addr := range endpoints {
		node := load.NewHTTP(addr)
		node.Client = as
		c.nodes, c.http2 = append(c.nodes, node), append(c.http2, load.NewStock(addr, as, true))
	}
	c.goClient, err = client.New(endpoints, client.WithTLS(as.TLS), client.WithToken(as.Token))
	return c, err
}

// checkRights fails if the cluster denies the credential a proposal. Every answer
// of the run would be such a denial, and the report would blame the cluster.
func checkRights(ctx context.Context, endpoints []string, as access.Client) error {
	c, err := client.New(endpoints, client.WithTLS(as.TLS), client.WithToken(as.Token))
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

// dropIdle closes unused connections before a node does, which a request that
// then picked one would take for silence.
func (c *clients) dropIdle() {
	for _, node := range c.nodes {
		node.Close()
	}
}

func (c *clients) close() {
	c.dropIdle()
	for _, node := range c.http2 {
		node.Close()
	}
	_ = c.goClient.Close()
}

// drive sends a workload's traffic, whose last phase goes on until ctx ends.
func (c *clients) drive(ctx context.Context, w workload.Workload, prefix string, throughGoClient, inHTTP2 bool) error {
	last := w.Phases[len(w.Phases)-1]
	last.Seconds = (24 * time.Hour).Seconds()
	w.Phases, w.Faults = append(w.Phases[:len(w.Phases)-1:len(w.Phases)-1], last), nil
	cfg := load.Config{Workload: &w, Prefix: prefix, Policy: load.Policy{Patience: httpPatience, Timeout: loadPatience, Attempts: 2}}
	budget := &connections{nodes: c.nodes, most: loadConnections}
	for line := range c.asked() {
		if inHTTP2 {
			cfg.Targets = append(cfg.Targets, http2Line{c, line})
		} else {
			cfg.Targets = append(cfg.Targets, httpLine{c, line, budget})
		}
	}
	if throughGoClient {
		cfg.Targets, cfg.Policy.Attempts = []load.Target{goLine{c}}, 1
	}
	_, err := load.Run(ctx, cfg)
	return err
}

// httpLine takes a share of the load to one of the nodes that are being asked.
type httpLine struct {
	*clients
	number int
	budget *connections
}

func (l httpLine) Ask(ctx context.Context, r *workload.Request) load.Answer {
	node := l.nodeOf(l.number)
	if !l.budget.take(node) {
		now := time.Now()
		l.unsent.Add(1)
		l.history.Add(history.Request{Node: node, Slot: r.Slot, Start: now, End: now, Outcome: history.Unsent})
		return load.Answer{Outcome: load.Silent, Err: errors.New("not sent: too many requests are in flight")}
	}
	defer l.budget.release()
	return l.ask(ctx, node, *r)
}

func (c *clients) nodeOf(line int) int {
	nodes := c.asked()
	return nodes[len(nodes)-1-line%len(nodes)]
}

// http2Line is like httpLine, but its requests share a connection.
type http2Line struct {
	*clients
	number int
}

func (l http2Line) Ask(ctx context.Context, r *workload.Request) load.Answer {
	node := l.nodeOf(l.number)
	a := attemptAt(ctx, l.http2[node], httpPatience+r.Wait, *r)
	l.record(node, a)
	return a.Answer
}

// goLine takes all of the load to the Go client.
type goLine struct{ *clients }

func (l goLine) Ask(ctx context.Context, r *workload.Request) load.Answer {
	return l.ask(ctx, history.AnyNode, *r)
}

// ask makes one request, and records it.
func (c *clients) ask(ctx context.Context, node int, r workload.Request) load.Answer {
	a := c.attempt(ctx, node, r)
	c.record(node, a)
	return a.Answer
}

func (c *clients) attempt(ctx context.Context, node int, r workload.Request) load.Attempt {
	if node == history.AnyNode {
		return attemptAt(ctx, load.Client(c.goClient), clientPatience, r)
	}
	return attemptAt(ctx, c.nodes[node], httpPatience+r.Wait, r)
}

func attemptAt(ctx context.Context, target load.Target, patience time.Duration, r workload.Request) load.Attempt {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	a := load.Attempt{Request: &r, Sent: time.Now()}
	a.Answer = target.Ask(ctx, &r)
	a.Ended = time.Now()
	return a
}

func (c *clients) record(node int, a load.Attempt) {
	c.requests.Add(1)
	r := a.Request
	c.history.Add(history.Request{
		Node: node, Slot: r.Slot, Propose: r.Kind != workload.Read, Key: r.Key, Value: r.Value, Wait: r.Wait,
		Start: a.Sent, End: a.Ended, Outcome: outcome(a.Answer), Answer: a.Answer.Value,
	})
}

func outcome(a load.Answer) history.Outcome {
	switch a.Outcome {
	case load.Won:
		return history.Won
	case load.Decided:
		return history.Decided
	case load.Undecided:
		return history.Undecided
	case load.Silent:
		return history.NoAnswer
	}
	switch a.Status {
	case http.StatusServiceUnavailable, 0: // the Go client gives no status
		return history.Refused
	case http.StatusTooManyRequests:
		return history.Shed
	}
	return history.Garbled
}
