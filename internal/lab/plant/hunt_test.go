package plant_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/lab/known"
	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/model"
	"github.com/verdict-project/verdict/internal/model/ladder"
)

func TestTheCheckerCatchesAVoteThatOutrunsItsFlush(t *testing.T) {
	heavy.Skip(t)
	if testing.Short() {
		t.Skip("builds a program")
	}
	bug, err := plant.Find("vote-before-flush")
	if err != nil {
		t.Fatal(err)
	}
	if caught := hunt(t, bug, ""); !strings.Contains(caught.Trace.String(), "crash and restart") {
		t.Errorf("the bug needs a crash, and its trace has none:\n%v", caught.Trace)
	}
}

func TestEveryRecordedRungIsOnTheLadder(t *testing.T) {
	heavy.Skip(t)
	table, err := plant.ReadTable(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for name, row := range table.Rows {
		if _, err := plant.Find(name); err != nil || !ladder.OnLadder(row.Rung) {
			t.Errorf("the bug %s or its rung %q is gone; run: go run ./cmd/plant record", name, row.Rung)
		}
	}
	if len(table.Rows) == 0 || ladder.OnLadder("replicas=5 proposers=5") {
		t.Error("the table is empty, or any scenario passes for a rung")
	}
}

// hunt requires the checker to find the bug in a rung. A change to the protocol draws other samples, and
// can so move a bug to another rung. The whole ladder must then find it, as it must if rung is empty.
func hunt(t *testing.T, bug plant.Bug, rung string) plant.Catch {
	t.Helper()
	caught, err := bug.HuntIn(t.Context(), t.TempDir(), rung)
	if rung != "" && (errors.Is(err, plant.ErrMissed) || err == nil && !caught.BreaksPromise()) {
		known.Note(t, "MOVED", "its rung missed it; save the climb with: go run ./cmd/plant record "+bug.Name)
		return hunt(t, bug, "")
	} else if err != nil {
		t.Fatal(err)
	}
	judge(t, caught)
	return caught
}

// judge requires a broken promise, and the same steps to be harmless on the real code, which this test is built from.
func judge(t *testing.T, caught plant.Catch) {
	t.Helper()
	if !caught.BreaksPromise() {
		t.Errorf("only %s was broken, and no promise", caught.Trace.Property)
	}
	scenario, err := model.Parse(caught.Trace.System)
	if err != nil {
		t.Fatal(err)
	}
	result, err := caught.Trace.Replay(scenario.System())
	if err != nil || result.Violation != nil || result.Diverged == 0 {
		t.Fatalf("on the real code, want the trace to diverge and break nothing: %v\n%v\n%v", err, result, caught.Trace)
	}
	t.Logf("%s in %d steps, %.1f s, %s", caught.Trace.Property, len(caught.Trace.Steps), caught.Elapsed.Seconds(), caught.Trace.System)
}
