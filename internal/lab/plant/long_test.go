//go:build long

package plant_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/plant"
)

// unhurried makes up for a shared machine. A search gets a quarter of the budget by the clock,
// and one that is cut short misses its bug.
const unhurried = "--budget=1h"

func TestEveryBugIsFoundInItsRung(t *testing.T) {
	table, err := plant.ReadTable(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	forEveryBug(t, func(t *testing.T, bug plant.Bug) { hunt(t, bug, table.Rows[bug.Name].Rung) })
}

// This adds that no bug makes an earlier rung endless, or uses up the pursuits of lemmas. Only ".ci/run all" runs it.
func TestAPlainCheckFindsEveryBug(t *testing.T) {
	forEveryBug(t, func(t *testing.T, bug plant.Bug) { hunt(t, bug, "") })
}

// turns limits the searches at one time. Each uses a few gigabytes, and small ones leave most cores idle.
var turns = make(chan struct{}, min(1+runtime.NumCPU(), 12))

func forEveryBug(t *testing.T, test func(*testing.T, plant.Bug)) {
	t.Parallel()
	bugs, err := plant.Bugs()
	if err != nil {
		t.Fatal(err)
	}
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			turns <- struct{}{}
			defer func() { <-turns }()
			test(t, bug)
		})
	}
}

func TestTheWholeProgramFindsAndReplaysABug(t *testing.T) {
	t.Parallel()
	bug, err := plant.Find("vote-before-flush")
	if err != nil {
		t.Fatal(err)
	}
	caught, err := bug.Hunt(t.Context(), t.TempDir(), unhurried)
	if err != nil {
		t.Fatal(err)
	}
	judge(t, caught)
}

// These need five replicas, where only the proof by cases is complete.
func TestTheProofOfALostDiskFailsOnAWeakFence(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{
		"fenced-reply-counted":                        "--crashes 0",
		"fenced-reply-kept":                           "--crashes 0",
		"testdata/restart-outranks-untied-fence.diff": "--crashes 1 --renewal --prompt --wipes",
	} {
		t.Run(name, func(t *testing.T) {
			bug, err := plant.Load(name)
			if err != nil {
				t.Fatal(err)
			}
			caught, err := bug.Hunt(t.Context(), t.TempDir(), strings.Fields(unhurried+" --replicas 5 --proposers 2 --disk-losses 1 "+flags)...)
			if err != nil || caught.Trace.Property != "agreement" {
				t.Fatal(caught.Trace, err)
			}
		})
	}
}
