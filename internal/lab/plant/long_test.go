//go:build long

package plant_test

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/check/trace"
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

func TestTheTraceOfABrokenLemmaIsWrittenWhileTheSearchGoesOn(t *testing.T) {
	t.Parallel()
	bug, err := plant.Find("vouch-at-once")
	if err != nil {
		t.Fatal(err)
	}
	binary, err := bug.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	// At three replicas this bug breaks no promise, so the samples go on until the budget is spent.
	path := filepath.Join(t.TempDir(), "lemma.trace")
	flags := "check --runs=false --proposers 1 --crashes 0 --reboots 1 --vouches --prompt --samples 1000000000000 --budget 5m --trace"
	search := exec.CommandContext(t.Context(), binary, append(strings.Fields(flags), path)...)
	notes, err := search.StderrPipe()
	if err != nil {
		t.Fatal(err)
	} else if err := search.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = search.Process.Kill(), search.Wait() }()
	for lines := bufio.NewScanner(notes); lines.Scan(); {
		if strings.Contains(lines.Text(), path) {
			if written, err := trace.Load(path); err != nil || !strings.HasPrefix(written.Property, "the lemma") {
				t.Fatal(written, err)
			}
			return
		}
	}
	t.Error("the search ended, and had not named a trace")
}

// Samples do not take this bug as far as a broken promise, so it is not in the table. A broken lemma fails a check too.
func TestAPlainCheckFindsAForgottenPromiseOfASeal(t *testing.T) {
	t.Parallel()
	bug, err := plant.Load("testdata/forgotten-promise-counts-for-a-seal.diff")
	if err != nil {
		t.Fatal(err)
	}
	caught, err := bug.HuntIn(t.Context(), t.TempDir(), "replicas=5 proposers=1 move seal prompt no-joins")
	if err != nil {
		t.Fatal(err)
	} else if want := "the lemma that a seal has the promises of a quorum"; caught.Trace.Property != want {
		t.Fatalf("the trace breaks %s, want %s", caught.Trace.Property, want)
	}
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
			caught, err := bug.Hunt(t.Context(), t.TempDir(), strings.Fields(unhurried+" --runs=false --replicas 5 --proposers 2 --disk-losses 1 "+flags)...)
			if err != nil || caught.Trace.Property != "agreement" {
				t.Fatal(caught.Trace, err)
			}
		})
	}
}
