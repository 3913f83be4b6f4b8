//go:build known

package sim_test

import (
	"errors"
	"fmt"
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

func TestKnownIssueAJumpOfAClockProlongsAnOverload(t *testing.T) {
	prolongsOverloads(t, "wrong-clocks-in-an-overload", 16, 4)
}

func TestKnownIssueACrowdOfOnceIsSlowToRecoverFromALongFreeze(t *testing.T) {
	prolongsOverloads(t, "crowd-of-once", 8, 4)
}

func TestKnownIssueCampaignsWithLongTimeoutsProlongAFreeze(t *testing.T) {
	_, broken := playOverloads(t, "patient-campaigns", 2)
	known.Issue(t, broken)
}

func prolongsOverloads(t *testing.T, faults string, seeds, most int) {
	prolonged, broken := playOverloads(t, faults, seeds)
	known.Race(t, broken, known.AtMost("overloads that outlasted their cause", prolonged, most))
}

// playOverloads returns how many overloads outlasted their cause, and the report of one.
func playOverloads(t *testing.T, faults string, seeds int) (prolonged int, broken error) {
	err := sim.Simulator{Program: buildWith(t, faults), OverloadEvery: 1}.Search(t.Context(), 1, seeds, func(run *sim.Run) bool {
		if slices.ContainsFunc(run.Broken, func(p string) bool { return p != string(history.Subsides) && p != string(history.Progress) }) {
			t.Error(run.Report)
		} else if len(run.Broken) > 0 {
			broken, prolonged = errors.New(run.Report), prolonged+1
		}
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	return prolonged, broken
}

// buildWith leaves the product as shipped, and bends only the draw of faults. Any change to the code changes which seeds fail.
func buildWith(t *testing.T, faults string) *overlay.Program {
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
	return program
}

func missesPromiseFour(t *testing.T, faults string) {
	var broken error
	var seeds, missed int
	err := sim.Simulator{Program: buildWith(t, faults)}.Search(t.Context(), 1, 400, func(run *sim.Run) bool {
		if seeds++; slices.Equal(run.Broken, []string{string(history.Progress)}) {
			broken, missed = errors.New(run.Report), missed+1
		} else if len(run.Broken) > 0 {
			t.Error(run.Report)
		}
		return !t.Failed() && (broken == nil || seeds < 100)
	})
	if err != nil {
		t.Fatal(err)
	}
	known.Race(t, broken, known.AtMost(fmt.Sprintf("of %d seeds, those that missed an answer", seeds), missed, seeds/10))
}
