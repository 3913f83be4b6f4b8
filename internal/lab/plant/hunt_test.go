package plant_test

import (
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/plant"
	"github.com/verdict-project/verdict/internal/model"
)

// unhurried makes up for a shared machine. A search gets a quarter of the budget by the clock,
// and one that is cut short misses its bug.
const unhurried = "--budget=1h"

func TestTheCheckerCatchesAVoteThatOutrunsItsFlush(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the whole program")
	}
	bug, err := plant.Find("vote-before-flush")
	if err != nil {
		t.Fatal(err)
	}
	if caught := hunt(t, bug); !strings.Contains(caught.Trace.String(), "crash and restart") {
		t.Errorf("the bug needs a crash, and its trace has none:\n%v", caught.Trace)
	}
}

// hunt requires a plain "verdict check" to make the bug break a promise, and the same steps to
// be harmless on the real code, which this test is built from.
func hunt(t *testing.T, bug plant.Bug) plant.Catch {
	t.Helper()
	caught, err := bug.Hunt(t.Context(), t.TempDir(), unhurried)
	if err != nil {
		t.Fatal(err)
	}
	if strings.HasPrefix(caught.Trace.Property, "the lemma") {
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
	return caught
}
