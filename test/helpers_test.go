// Package test tells stories about a cluster of real processes, from outside.
package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// The times that Verdict promises.
const (
	answeredWithin = 5*time.Second + 2*time.Second // of a majority's being up and connected
	refusedWithin  = 2 * time.Second               // without one
)

// cluster is five nodes, and a client of each.
type cluster struct {
	*local.Cluster
	t       *testing.T
	targets []load.Target
}

func startCluster(t *testing.T) *cluster { return startClusterOf(t, local.Config{Groups: 20}) }

func startClusterOf(t *testing.T, shape local.Config) *cluster {
	return adopt(t, localtest.Start(t, shape))
}

func adopt(t *testing.T, nodes *local.Cluster) *cluster {
	c := &cluster{Cluster: nodes, t: t}
	for _, addr := range c.Endpoints() {
		target := load.NewHTTP(addr)
		t.Cleanup(target.Close)
		c.targets = append(c.targets, target)
	}
	return c
}

func (c *cluster) do(fault string, nodes ...int) {
	c.t.Helper()
	localtest.Apply(c.t, c.Cluster, fault, nodes...)
}

func (c *cluster) startAll() {
	c.t.Helper()
	localtest.StartAll(c.t, c.Cluster)
}

// verdict runs a command against the cluster, and returns its output.
func (c *cluster) verdict(args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(c.t.Context(), localtest.Binary(c.t), append(args, "--cluster-id", c.ID(), "--endpoints", strings.Join(c.Endpoints(), ","))...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("verdict %s: %w\n%.2000s%s", args[0], err, out, &complaints)
	}
	return out, err
}

func proposal(slot, value string) *workload.Request {
	return &workload.Request{Kind: workload.First, Slot: slot, Key: rand.Text(), Value: []byte(value)}
}

func read(slot string) *workload.Request { return &workload.Request{Kind: workload.Read, Slot: slot} }

// ask returns a node's first reply to a request, and how long that took. It
// waits for a node that has just been started to listen.
func (c *cluster) ask(node int, r *workload.Request) (load.Answer, time.Duration) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	for ; ; time.Sleep(10 * time.Millisecond) {
		sent := time.Now()
		a := c.targets[node].Ask(ctx, r)
		if a.Outcome != load.Silent {
			return a, time.Since(sent)
		}
		if ctx.Err() != nil {
			c.t.Fatalf("node %d does not reply: %v", node, a.Err)
		}
	}
}

// expect asks a node, again after each 503 for as long as Verdict may give one
// with a majority up, and checks its answer.
func (c *cluster) expect(node int, r *workload.Request, status int, value string) {
	c.t.Helper()
	a, took := c.ask(node, r)
	for since := time.Now().Add(-took); a.Status == http.StatusServiceUnavailable && time.Since(since) < answeredWithin; {
		time.Sleep(10 * time.Millisecond)
		a, _ = c.ask(node, r)
	}
	if a.Status != status || string(a.Value) != value {
		c.t.Fatalf("node %d on %s: %d %q (%v), want %d %q", node, r.Slot, a.Status, a.Value, a.Err, status, value)
	}
}

func (c *cluster) expectRefusal(node int, r *workload.Request) {
	c.t.Helper()
	if a, took := c.ask(node, r); a.Status != http.StatusServiceUnavailable || took > refusedWithin {
		c.t.Fatalf("node %d on %s: %d %q after %v, want 503 within %v", node, r.Slot, a.Status, a.Value, took, refusedWithin)
	}
}

// persistent asks again after a refusal, as the API tells its clients to.
type persistent struct{ load.Target }

func (p persistent) Ask(ctx context.Context, r *workload.Request) load.Answer {
	a := p.Target.Ask(ctx, r)
	if a.Outcome == load.Refused {
		a.Outcome = load.Silent
	}
	return a
}

// drive runs a workload, and then reads every decided slot back. It fails the
// test on a wrong answer or a lost slot.
func (c *cluster) drive(text string, cfg load.Config) *load.Report {
	c.t.Helper()
	var err error
	if cfg.Workload, err = workload.Parse([]byte(text)); err != nil {
		c.t.Fatal(err)
	}
	for _, target := range c.targets {
		cfg.Targets = append(cfg.Targets, persistent{target})
	}
	cfg.Policy, cfg.ReadBack = load.Policy{Patience: refusedWithin, Timeout: answeredWithin}, true
	report, err := load.Run(c.t.Context(), cfg)
	if err != nil {
		c.t.Fatal(err)
	}
	if report.Wrong.Count > 0 || report.ReadBack.Unchanged != report.Decisions {
		c.t.Fatalf("a promise was broken:\n%v", report)
	}
	return report
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
