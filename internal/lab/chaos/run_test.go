package chaos_test

import (
	"encoding/xml"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func builtIn(t *testing.T, name string) *workload.Workload {
	w, err := workload.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func run(t *testing.T, cfg chaos.Config) *chaos.Report {
	t.Helper()
	cfg.Dir = t.TempDir()
	report, err := chaos.Run(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// expectAPass fails the test if a promise was broken, and skips it if the machine stalled. So call it last.
func expectAPass(t *testing.T, report *chaos.Report) {
	t.Helper()
	if report.Broke() || report.CutShort != "" || report.OwedAndUnsent() > 0 {
		t.Error(report)
	} else if !report.Kept() {
		known.Inconclusive(t, report.Doubts())
	}
}

func TestNoConfirmedDecisionIsLostInABlackout(t *testing.T) {
	heavy.Skip(t)
	if testing.Short() {
		t.Skip("the nodes are processes of their own, which the race detector does not see")
	}
	t.Parallel()
	report := run(t, chaos.Config{Workload: builtIn(t, "blackout"), Binary: localtest.Binary(t)})
	if report.Decisions == 0 || report.Findings[history.Durable].Tested != 5*report.Decisions {
		t.Error(report)
	}
	picture, err := os.ReadFile(report.Timeline)
	if err != nil || xml.Unmarshal(picture, new(any)) != nil || !strings.Contains(string(picture), "power-loss") {
		t.Errorf("the timeline is no picture of the run: %v\n%.500s", err, picture)
	}
	expectAPass(t, report)
}

func TestARunningClusterThatLosesItsDisksIsFoundOut(t *testing.T) {
	if testing.Short() {
		t.Skip("the nodes are processes of their own, which the race detector does not see")
	}
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	layout, err := topology.Load(cluster.File)
	if err != nil {
		t.Fatal(err)
	}
	// The run's first words come when the load has ended, before it reads back.
	forgetAll := sync.OnceFunc(func() {
		localtest.Apply(t, cluster, "kill", 0, 1, 2)
		localtest.Apply(t, cluster, "wipe", 0, 1, 2)
		for _, n := range cluster.Nodes {
			os.RemoveAll(n.CounterDir)
		}
		// Only a bootstrap that lacks its record and its mark makes a cluster answer after that.
		localtest.Apply(t, cluster, "start", 0, 1, 2)
		elsewhere := filepath.Join(t.TempDir(), "cluster.yaml")
		if err := errors.Join(os.WriteFile(elsewhere, layout.Marshal(), 0o600), exec.Command(localtest.Binary(t), "bootstrap", "--cluster", elsewhere).Run()); err != nil {
			t.Error(err)
		}
		localtest.StartAll(t, cluster)
	})
	traffic := &workload.Workload{Phases: []workload.Phase{{Seconds: 2, Rate: 50}}}
	report := run(t, chaos.Config{Workload: traffic, Endpoints: cluster.Endpoints(), Log: listener(forgetAll)})
	if lost := report.Findings[history.Durable].Broken; lost == 0 || lost != 3*report.Decisions {
		t.Error(report)
	}
}

// listener is a log that does something whenever it is written to.
type listener func()

func (l listener) Write(p []byte) (int, error) {
	l()
	return len(p), nil
}

// plantedBugs lists, for each bug, a workload that exposes it and a promise that
// it must be found to break. Those that the checker is not given are in testdata.
var plantedBugs = []struct {
	name, workload string
	breaks         history.Promise
}{
	{"never-redial", "long-cut", history.Progress},
	{"trust-any-disk", "old-disk", history.OneDecision},
	{"bare-majority-of-unknown-disks", "rolled-back-machine", history.OneDecision},
	{"log-not-synced", "blackout", history.Durable},
	{"undecided-alone", "split", history.Linearizable},
	{"equal-value-wins", "split", history.OneWinner},
	{"slow-refusal", "split", history.Prompt},
}

func plantedBug(t *testing.T, name string) plant.Bug {
	bug, err := plant.Find(name)
	if text, missing := os.ReadFile("testdata/" + name + ".diff"); missing == nil {
		bug, err = plant.Parse(name, string(text))
	}
	if err != nil {
		t.Fatal(err)
	}
	return bug
}

func TestEveryPlantedBugStillFitsTheSource(t *testing.T) {
	for _, planted := range plantedBugs {
		if _, err := plantedBug(t, planted.name).Overlay(t.Context(), t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}
