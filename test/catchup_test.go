package test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/node/diagnosis"
)

var stored = flag.Int("stored", 5_000_000, "how many slots BenchmarkCatchUp begins with")

// BenchmarkCatchUp times a node's return to a full cluster under load, and counts
// the records that all nodes copy because of it. An outage at the peak lasts ten
// seconds, so it misses 30,000 decisions. A flood is as much as the cluster can take.
//
//	go test ./test -run - -bench CatchUp -timeout 30m
func BenchmarkCatchUp(b *testing.B) {
	c := &benchCluster{Cluster: localtest.Start(b, local.Config{})}
	caller, err := client.New(c.Endpoints(), client.WithCluster(c.ID()))
	if err != nil {
		b.Fatal(err)
	}
	defer caller.Close()
	c.targets = []load.Target{load.Client(caller)}
	victim := c.Nodes[0]
	forgetMark := func() error { return os.RemoveAll(victim.CounterDir) }
	nothing := func() error { return nil }

	c.flood(b, *stored)
	b.Run("restart-after-flood", func(b *testing.B) { c.outage(b, 20*time.Second, nothing, nothing) })
	b.Run("restart", func(b *testing.B) { c.outage(b, 20*time.Second, nothing, nothing) })
	b.Run("reboot", func(b *testing.B) { c.outage(b, 20*time.Second, forgetMark, nothing) })
	b.Run("wipe", func(b *testing.B) { c.outage(b, 72*time.Second, victim.Wipe, nothing) })
	b.Run("blackout-after-wipe", func(b *testing.B) {
		c.outage(b, 72*time.Second, victim.Wipe, func() error { return c.blackout(b) })
	})
	b.Run("pause-in-flood", func(b *testing.B) {
		before := c.copied(b)
		c.flood(b, *stored/2, fault(3, "pause"), fault(5, "resume"))
		start := time.Now()
		for !c.level(b) {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(time.Since(start).Seconds(), "s-to-five-copies")
		reportCopied(b, c.copied(b)-before)
	})
	b.Run("restart-after-pause-in-flood", func(b *testing.B) {
		c.flood(b, *stored/2, fault(3, "pause"), fault(5, "resume"))
		c.outage(b, 40*time.Second, nothing, nothing)
	})
}

type benchCluster struct {
	*local.Cluster
	targets    []load.Target
	blackedOut bool // in this outage
}

// fault is something done to the first node.
func fault(second float64, do string) workload.Fault {
	return workload.Fault{AtSeconds: second, Do: do, Nodes: workload.Nodes{Numbers: []int{0}}}
}

func (c *benchCluster) flood(b *testing.B, slots int, faults ...workload.Fault) {
	w := builtIn(b, "flat-out", time.Hour)
	w.Slots, w.Faults = slots, faults
	checked(b, load.Config{
		Workload: w, Targets: c.targets, Inject: func(f workload.Fault) error { return c.Apply(f.Do, 0) },
	})
}

// outage takes the first node down for ten seconds of a load that must outlast its return.
func (c *benchCluster) outage(b *testing.B, lasts time.Duration, whileDown, onReturn func() error) {
	victim, peak := c.Nodes[0], builtIn(b, "peak", lasts)
	peak.Faults = []workload.Fault{fault(1, "kill"), fault(11, "start")}
	starts := c.copied(b) - c.status(b, 0).Copied // a node counts from its start
	c.blackedOut = false
	report := checked(b, load.Config{Workload: peak, Targets: c.targets, Inject: func(f workload.Fault) error {
		if f.Do == "kill" {
			return errors.Join(victim.Kill(), whileDown())
		}
		start := time.Now()
		err := errors.Join(victim.Start(), victim.WaitReady(b.Context()))
		b.ReportMetric(time.Since(start).Seconds(), "s-to-vote")
		return errors.Join(err, onReturn())
	}})
	if c.blackedOut {
		starts = 0
	}
	reportCopied(b, c.copied(b)-starts)
	b.ReportMetric(float64(report.Proposals.P99), "p99-ms")
	b.ReportMetric(float64(max(report.Proposals.Max, report.Reads.Max)), "longest-ms")
}

// blackout reboots all nodes. What it reports replaces what came before.
func (c *benchCluster) blackout(b *testing.B) error {
	err := c.Apply("kill", 0, 1, 2, 3, 4)
	for _, n := range c.Nodes {
		err = errors.Join(err, os.RemoveAll(n.CounterDir))
	}
	start := time.Now()
	err = errors.Join(err, c.Start(b.Context()))
	b.ReportMetric(time.Since(start).Seconds(), "s-to-vote")
	c.blackedOut = true
	return err
}

func reportCopied(b *testing.B, records int64) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(records), "records-copied")
}

func (c *benchCluster) copied(b *testing.B) (records int64) {
	for i := range c.Nodes {
		records += c.status(b, i).Copied
	}
	return records
}

// level reports whether all the replicas of each group hold as many records.
func (c *benchCluster) level(b *testing.B) bool {
	first := c.status(b, 0).Replicas
	for i := range c.Nodes {
		if !slices.EqualFunc(first, c.status(b, i).Replicas, func(a, b diagnosis.ReplicaStatus) bool { return a.Records == b.Records }) {
			return false
		}
	}
	return true
}

func builtIn(b *testing.B, name string, lasts time.Duration) *workload.Workload {
	w, err := workload.Open(name)
	if err != nil {
		b.Fatal(err)
	}
	w.Stretch(lasts)
	return w
}

func checked(b *testing.B, cfg load.Config) *load.Report {
	report, err := load.Run(b.Context(), cfg)
	if err != nil {
		b.Fatal(err)
	}
	if report.Wrong.Count+report.Missed.Count > 0 {
		b.Fatalf("answers were wrong or missing:\n%v", report)
	}
	return report
}

func (c *benchCluster) status(b *testing.B, i int) diagnosis.Status {
	response, err := http.Get(fmt.Sprintf("http://%s/v1/status", c.Endpoints()[i]))
	if err != nil {
		b.Fatal(err)
	}
	defer response.Body.Close()
	var status diagnosis.Status
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		b.Fatal(err)
	}
	return status
}
