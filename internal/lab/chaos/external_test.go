package chaos_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Two runs watch one cluster, whose majority is killed for a while. One is told
// so. The other is told of one node only, and so must blame the cluster.
func TestARunningClusterIsHeldToTheDeadlinesThatItsFaultLogLeaves(t *testing.T) {
	heavy.Skip(t)
	if testing.Short() {
		t.Skip("the nodes are processes of their own, which the race detector does not see")
	}
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 4, TLS: true})
	logs := []string{filepath.Join(t.TempDir(), "whole"), filepath.Join(t.TempDir(), "part")}
	reports := make([]*chaos.Report, len(logs))
	var runs sync.WaitGroup
	for i, log := range logs {
		traffic := &workload.Workload{Phases: []workload.Phase{{Seconds: 16, Rate: 20}}}
		cfg := chaos.Config{Workload: traffic, Endpoints: cluster.Endpoints(), Client: cluster.Client, FaultLog: log, Dir: t.TempDir()}
		runs.Go(func() {
			var err error
			if reports[i], err = chaos.Run(t.Context(), cfg); err != nil {
				t.Error(err)
			}
		})
	}

	var whole, part []byte
	unix := func() float64 { return float64(time.Now().UnixMilli()) / 1000 }
	do := func(after time.Duration, verb string) {
		time.Sleep(after)
		at := unix()
		localtest.Apply(t, cluster, verb, 1, 2)
		const line = `{"at_s": %f, "until_s": %f, "do": %q, "nodes": %s}`
		whole = fmt.Appendf(whole, line, at, unix(), verb, "[1, 2]")
		part = fmt.Appendf(part, line, at, unix(), verb, "[1]")
	}
	do(7*time.Second, "kill")
	do(4*time.Second, "start")
	for i, text := range [][]byte{whole, part} {
		if err := os.WriteFile(logs[i], text, 0o644); err != nil {
			t.Error(err)
		}
	}
	if runs.Wait(); t.Failed() {
		return
	}

	told, misled := reports[0], reports[1]
	if len(told.Effects) != 2 || told.Effects[0].HTTP.Unanswered == 0 || told.Effects[1].ReadyAfter == 0 {
		t.Error(told)
	}
	if misled.Findings[history.StaysUp].Broken != 1 || misled.Findings[history.Progress].Broken == 0 {
		t.Error(misled)
	}
	expectAPass(t, told)
}
