package plant_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/lab/plant"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	bugs, err := plant.Bugs()
	if err != nil {
		t.Fatal(err)
	}
	others, _ := filepath.Glob("testdata/*.diff") // the pattern is well formed
	for _, path := range others {
		bug, err := plant.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		bugs = append(bugs, bug)
	}
	for _, bug := range bugs {
		if err := bug.Apply("../../..", map[string]string{}); err != nil {
			t.Errorf("make %s.diff match the source: %v", bug.Name, err)
		}
	}
}

func TestTheCompilerSeesThePlantedLine(t *testing.T) {
	bug, err := plant.Parse("typo", `A typo.
--- internal/core/paxos/ballot.go
-const   MaxSeats = 5
+const MaxSeats = plantedTypo
`)
	if err != nil {
		t.Fatal(err)
	}
	overlay, err := bug.Overlay(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	output, _ := exec.Command("go", "build", "-overlay", overlay, "../../core/paxos").CombinedOutput()
	if !strings.Contains(string(output), "undefined: plantedTypo") {
		t.Errorf("the build did not trip over the planted line: %s", output)
	}
}

func TestABugThatDoesNotFitFailsLoudly(t *testing.T) {
	for _, c := range []struct{ name, text, want string }{
		{"line gone", "x\n--- internal/core/paxos/ballot.go\n-no such line\n", "has 0 places like this"},
		{"line ambiguous", "x\n--- internal/core/paxos/ballot.go\n-}\n", "places like this, not one"},
		{"file gone", "x\n--- internal/core/paxos/gone.go\n-}\n", "the source has moved"},
		{"no change", "x\n--- internal/core/paxos/ballot.go\n type Seat uint8\n", "change some"},
		{"from git", "diff --git a/x b/x\n--- a/x\n+++ b/x\n@@ -1 +1 @@\n-a\n+b\n", "git's form of diff"},
		{"no diff", "only words\n", "want a description"},
	} {
		bug, err := plant.Parse("bug", c.text)
		if err == nil {
			_, err = bug.Overlay(t.Context(), t.TempDir())
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want an error with %q", c.name, err, c.want)
		}
	}
}
