package test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/service/node/host"
)

var stored = flag.Int("stored", 5_000_000, "how many slots BenchmarkCatchUp begins with")

// BenchmarkCatchUp times a node's return to a full cluster under peak load, after
// an outage of ten seconds: with its disk, after a reboot, and with an empty disk.
//
//	go test ./test -run - -bench CatchUp -timeout 30m
func BenchmarkCatchUp(b *testing.B) {
	c := localtest.Start(b, local.Config{})
	caller, err := client.New(c.Endpoints())
	if err != nil {
		b.Fatal(err)
	}
	defer caller.Close()
	targets := []load.Target{load.Client(caller)}

	fill := builtIn(b, "flat-out", time.Hour)
	fill.Slots = *stored
	checked(b, load.Config{Workload: fill, Targets: targets})

	for _, outage := range []struct {
		name    string
		lasts   time.Duration // the load, which must outlast the catching up
		prepare func(*local.Node) error
	}{
		{"restart", 20 * time.Second, func(*local.Node) error { return nil }},
		{"reboot", 20 * time.Second, func(n *local.Node) error { return os.RemoveAll(n.MarkDir) }},
		{"wipe", 72 * time.Second, (*local.Node).Wipe},
	} {
		b.Run(outage.name, func(b *testing.B) {
			victim, peak := c.Nodes[0], builtIn(b, "peak", outage.lasts)
			peak.Faults = []workload.Fault{
				{AtSeconds: 1, Do: "kill", Nodes: workload.Nodes{Numbers: []int{0}}},
				{AtSeconds: 11, Do: "start", Nodes: workload.Nodes{Numbers: []int{0}}},
			}
			report := checked(b, load.Config{Workload: peak, Targets: targets, Inject: func(f workload.Fault) error {
				if f.Do == "kill" {
					return errors.Join(victim.Kill(), outage.prepare(victim))
				}
				start := time.Now()
				defer func() { b.ReportMetric(time.Since(start).Seconds(), "s-to-vote") }()
				return errors.Join(victim.Start(), victim.WaitReady(b.Context()))
			}})
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(copied(b, c.Endpoints()[0])), "records-copied")
			b.ReportMetric(float64(report.Proposals.P99), "p99-ms")
			b.ReportMetric(float64(max(report.Proposals.Max, report.Reads.Max)), "longest-ms")
		})
	}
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

func copied(b *testing.B, address string) int64 {
	response, err := http.Get(fmt.Sprintf("http://%s/v1/status", address))
	if err != nil {
		b.Fatal(err)
	}
	defer response.Body.Close()
	var status host.Status
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		b.Fatal(err)
	}
	return status.Copied
}
