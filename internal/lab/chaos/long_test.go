//go:build long

package chaos_test

import (
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func TestNoPromiseIsBrokenByANodesOwnDisk(t *testing.T) {
	for _, name := range []string{"hung-at-start", "hung-reads", "slow-reads", "bad-blocks"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectAPass(t, run(t, chaos.Config{Workload: builtIn(t, name), Binary: localtest.Binary(t)}))
		})
	}
}

func TestADeadNodeThatWasReplacedIsNotStartedAgain(t *testing.T) {
	t.Parallel()
	dead := workload.Nodes{Numbers: []int{0}}
	w := &workload.Workload{
		Nodes: 5, Phases: []workload.Phase{{Seconds: 1, Rate: 20}},
		Faults: []workload.Fault{{AtSeconds: 0.5, Do: "kill", Nodes: dead}, {AtSeconds: 0.5, Do: "replace", Nodes: dead, To: []int{5}}},
	}
	var log strings.Builder
	var logging sync.Mutex
	report := run(t, chaos.Config{Workload: w, Binary: localtest.Binary(t), Log: lockedWriter{&logging, &log}})
	if !strings.Contains(log.String(), "start [1 2 3 4 5]") {
		t.Errorf("the run did not end by starting just the nodes that stay:\n%s", &log)
	}
	expectAPass(t, report)
}

type lockedWriter struct {
	*sync.Mutex
	to io.Writer
}

func (w lockedWriter) Write(p []byte) (int, error) {
	w.Lock()
	defer w.Unlock()
	return w.to.Write(p)
}

// The nodes are frozen, so that each request holds a connection. Only the recorder is short of files.
func TestARecorderWithFewFilesReportsThatItsRunIsInconclusive(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4})
	dir := t.TempDir()
	recorder := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 400 && exec "$@"`, "sh", localtest.Binary(t), "chaos",
		"--endpoints", strings.Join(cluster.Endpoints(), ","), "--clients=all", "--duration=15s", "--rate=300", "--record", dir+"/record", "--out", dir)
	var said strings.Builder
	recorder.Stdout, recorder.Stderr = &said, &said
	if err := recorder.Start(); err != nil {
		t.Fatal(err)
	}
	loading := func() bool { info, err := os.Stat(dir + "/record"); return err == nil && info.Size() > 0 }
	for deadline := time.Now().Add(time.Minute); !loading() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	localtest.Apply(t, cluster, "pause", 0, 1, 2)
	time.Sleep(3 * time.Second)
	localtest.Apply(t, cluster, "resume", 0, 1, 2)
	if err := recorder.Wait(); recorder.ProcessState.ExitCode() != 4 || !strings.Contains(said.String(), "requests were not sent") {
		t.Errorf("%v\n%s", err, &said)
	}
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	for _, planted := range plantedBugs {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			binary, err := plantedBug(t, planted.name).Build(t.Context(), t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			report := run(t, chaos.Config{Workload: builtIn(t, planted.workload), Binary: binary})
			if !slices.Contains(report.Findings.Broken(), planted.breaks) {
				t.Errorf("not found broken: %s\n%s", planted.breaks, report)
			}
			for _, p := range report.Findings.Broken() {
				t.Logf("broken %d times: %s", report.Findings[p].Broken, p)
			}
		})
	}
}
