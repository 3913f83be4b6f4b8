package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func bench(t *testing.T, args ...string) (report load.Report) {
	t.Helper()
	var stderr strings.Builder
	cmd := exec.Command(localtest.Binary(t), append([]string{"bench", "--json", "--timeout", "30s"}, args...)...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(out, &report)
	}
	if err != nil {
		t.Fatalf("%v\n%s%s", err, &stderr, out)
	}
	return report
}

func TestBenchStartsAClusterAppliesFaultsAndLeavesNothing(t *testing.T) {
	heavy.Skip(t)
	dir := t.TempDir()
	r := bench(t, "peak-kill", "--duration", "1500ms", "--rate", "100", "--groups", "20", "--data", dir)
	if len(r.Faults) != 2 || r.Retries == 0 || r.Decisions == 0 {
		t.Errorf("no node seems to have died:\n%v", &r)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%s was left behind", left[0].Name())
	}
}

func TestBenchDrivesARunningClusterThroughTheGoClient(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t)
	r := bench(t, "flat-out", "--clients", "8", "--slots", "200", "--go-client", "--read-back", "--endpoints", c.Nodes[2].Addr)
	if r.ReadBack.Unchanged != 200 || r.BallotsPerSlot == 0 {
		t.Errorf("%v", &r)
	}
}

func TestARevisitThatEndsEarlyIsNoPass(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t)
	fill := []string{"fill", "--clients", "8", "--prefix", "old/", "--slots", "200", "--endpoints", c.Nodes[2].Addr, "--callers", "persistent"}
	bench(t, fill...)
	if r := bench(t, append(fill, "--revisit")...); r.Reads.Count != 200 {
		t.Errorf("%v", &r)
	}
	cmd := exec.Command(localtest.Binary(t), append([]string{"bench", "--revisit", "--duration", "1us"}, fill...)...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 4 || !strings.Contains(string(out), "could not be revisited") {
		t.Errorf("%v\n%s", cmd.ProcessState, out)
	}
}

func TestBenchDrivesACrowdOfGoClients(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t)
	r := bench(t, "flat-mixed", "--clients", "8", "--slots", "200", "--go-client", "--connections", "10", "--read-back", "--endpoints", c.Nodes[2].Addr)
	if r.ReadBack.Unchanged != 200 {
		t.Errorf("%v", &r)
	}
}

func TestBenchCutsANodeOffThroughTLS(t *testing.T) {
	heavy.Skip(t)
	r := bench(t, "peak-cut-off", "--tls", "--duration", "1500ms", "--rate", "100", "--groups", "20", "--read-back", "--data", t.TempDir())
	if len(r.Faults) == 0 || r.Decisions == 0 || r.ReadBack.Unchanged != r.ReadBack.Slots {
		t.Errorf("%v", &r)
	}
}

func TestTheCheapClientsOfBenchGetEveryAnswer(t *testing.T) {
	heavy.Skip(t)
	c := startCluster(t)
	for _, kind := range []string{"frames", "batch"} {
		r := bench(t, "flat-mixed", "--clients", "64", "--slots", "500", "--http", kind, "--callers", "persistent", "--read-back", "--endpoints", c.Nodes[2].Addr)
		if r.ReadBack.Unchanged != 500 || r.Missed.Count > 0 {
			t.Errorf("%s: %v", kind, &r)
		}
	}
}
