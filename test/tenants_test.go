package test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestTheAuditLogCanHaveAFileOfItsOwn(t *testing.T) {
	c, file := localtest.New(t, local.Config{Nodes: 3, Groups: 4}), filepath.Join(t.TempDir(), "audit")
	n := c.Nodes[0]
	n.Command = append(n.Command, "--audit-log", file, "--log-level", "error")
	for range 2 { // a restart must not empty it
		localtest.StartAll(t, c)
		response, err := c.Client.Do(t.Context(), "POST", n.Addr, "/v1/import", strings.NewReader(`[{"slot": "a", "value": "v", "key": "k"}]`))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		localtest.Apply(t, c, "stop", 0)
	}
	got, err := os.ReadFile(file)
	if want := `"msg":"audit","node":"n0","event":"imported","identity":"","action":"POST /v1/import","slots":["a"]}`; strings.Count(string(got), want) != 2 {
		t.Errorf("%v\n%s", err, got)
	}
}

func TestANodeStartsOnAnEmptyDiskWithItsAuditLogInItsDataDirectory(t *testing.T) {
	c := localtest.New(t, local.Config{Nodes: 3, Groups: 4})
	n := c.Nodes[0]
	file := filepath.Join(n.Command[slices.Index(n.Command, "--data")+1], "audit.json")
	n.Command = append(n.Command, "--audit-log", file)
	localtest.StartAll(t, c)
	if _, err := os.Stat(file); err != nil {
		t.Error(err)
	}
}

// startTenants starts five nodes with three identities, and returns what runs a workload as one of them.
func startTenants(b testing.TB, cores []int) func(b testing.TB, identity, workload string) load.Report {
	c := localtest.New(b, local.Config{TLS: true, Mutual: true, Cores: cores})
	certs := filepath.Join(filepath.Dir(c.File), "certs")
	for name, rate := range map[string]string{"modest": "0", "limited": "100", "unlimited": "0"} {
		issue := exec.Command(localtest.Binary(b), "certs", "--cluster", c.File, "--dir", certs, "--client", name, "--propose", "", "--rate", rate)
		if out, err := issue.CombinedOutput(); err != nil {
			b.Fatalf("%v\n%s", err, out)
		}
	}
	localtest.StartAll(b, c)
	return func(b testing.TB, identity, workload string) (report load.Report) {
		cmd := exec.Command(localtest.Binary(b), slices.Concat([]string{"bench", "--json", "--duration", "5s", "--callers", "persistent", "--timeout", "2s",
			"--endpoints", strings.Join(c.Endpoints(), ","), "--ca", filepath.Join(certs, "ca.pem"),
			"--credential", filepath.Join(certs, "client-"+identity+".pem")}, strings.Fields(workload))...)
		cmd.Env = append(cmd.Environ(), "GOMAXPROCS=3") // so that the two do not compete for a core
		out, err := cmd.Output()                        // a wrong answer is an error
		if err := cmp.Or(err, json.Unmarshal(out, &report)); err != nil {
			b.Errorf("%v\n%.2000s", err, out)
		}
		return report
	}
}

// BenchmarkFloodingTenant is behind "Rate limits" in docs/security.md, for -benchtime 1x on 12 cores. Five nodes have a core
// each and mutual TLS. One tenant runs the peak's mix at 1,000 decisions a second, first alone and then beside each flood,
// from that flood's first second. The flooder is limited to 100 calls a second at each node, except in the last case.
func BenchmarkFloodingTenant(b *testing.B) {
	cores, err := local.SetAsideCores(5)
	if err != nil {
		b.Skip(err)
	}
	run := startTenants(b, cores)
	for _, flood := range []struct{ name, identity, workload string }{
		{name: "alone"},
		{"within-its-limit", "limited", "no-racers --http 2 --rate 400"},
		{"1000-callers", "limited", "flat-out --http 2 --clients 1000"},
		{"8000-callers", "limited", "flat-out --http 2 --clients 8000"},
		{"30000-a-second", "limited", "no-racers --http 2 --rate 30000"},
		{"1000-connections", "limited", "flat-out --http 1.1 --clients 1000"},
		{"go-client", "limited", "flat-out --go-client --clients 8000"},
		{"no-limit", "unlimited", "flat-out --http 2 --clients 1000"},
	} {
		b.Run(flood.name, func(b *testing.B) {
			start, flooded := fmt.Sprint(" --start-at ", time.Now().Unix()+2), make(chan load.Report, 1)
			if flood.identity == "" {
				flooded <- load.Report{}
			} else {
				go func() { flooded <- run(b, flood.identity, flood.workload+start) }()
			}
			modest := run(b, "modest", "peak --http 2 --rate 1000"+start)
			later := slices.MaxFunc(modest.Timeline[1:], func(x, y load.Second) int { return cmp.Compare(x.Proposals.P99, y.Proposals.P99) })
			b.ReportMetric(float64(modest.Proposals.P99), "p99-ms")
			b.ReportMetric(float64(modest.Timeline[0].Proposals.P99), "first-second-p99-ms")
			b.ReportMetric(float64(later.Proposals.P99), "worst-later-p99-ms")
			b.ReportMetric(float64(modest.Missed.Count), "missed")
			b.ReportMetric((<-flooded).DecisionsPerSecond, "flood-decided/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
