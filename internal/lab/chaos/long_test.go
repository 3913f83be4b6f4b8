//go:build long

package chaos_test

import (
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

func TestNoPromiseIsBrokenByANodesOwnDisk(t *testing.T) {
	for _, name := range []string{"hung-at-start", "hung-reads", "slow-reads", "bad-blocks"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if report := run(t, chaos.Config{Workload: builtIn(t, name), Binary: localtest.Binary(t)}); !report.Kept() {
				t.Error(report)
			}
		})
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
