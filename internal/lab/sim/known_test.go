//go:build known

package sim_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/lab/sim"
	"github.com/verdict-project/verdict/internal/lab/sim/overlay"
)

func TestKnownIssueFailingLinksOnSlowDisksCostAnAnswer(t *testing.T) {
	missesPromiseFour(t, "failing-links-on-slow-disks")
}

func TestKnownIssueACutDuringAPartialPartitionCostsAnAnswer(t *testing.T) {
	missesPromiseFour(t, "one-way-cuts")
}

// The product is as shipped, and only the draw of faults is bent. Any change to the code changes which seeds fail.
func missesPromiseFour(t *testing.T, faults string) {
	draw, err := plant.Load("testdata/draws/" + faults + ".diff")
	if err != nil {
		t.Fatal(err)
	}
	program, err := overlay.Build(t.Context(), t.TempDir(), draw)
	if errors.Is(err, overlay.ErrUnfit) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	var broken error
	err = sim.Simulator{Program: program}.Search(t.Context(), 1, 400, func(run *sim.Run) bool {
		if slices.Equal(run.Broken, []string{string(history.Progress)}) {
			broken = errors.New(run.Report)
		} else if len(run.Broken) > 0 {
			t.Error(run.Report)
		}
		return len(run.Broken) == 0
	})
	if err != nil {
		t.Fatal(err)
	}
	known.Race(t, broken)
}
