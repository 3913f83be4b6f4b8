package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/sim/overlay"
)

// Tally sums up the runs of a search.
type Tally struct {
	Seeds    int
	Failed   []*Run
	Seconds  float64 // simulated
	Requests int64
	CPU      time.Duration
	faults   map[string]int
	reached  map[string][]int // by how many seeds each branch of each package was
}

// Add counts a run.
func (t *Tally) Add(r *Run) {
	if t.Seeds == 0 {
		t.faults, t.reached = map[string]int{}, map[string][]int{}
	}
	t.Seeds, t.Seconds, t.Requests, t.CPU = t.Seeds+1, t.Seconds+r.Seconds, t.Requests+r.Requests, t.CPU+r.CPU
	if len(r.Broken) > 0 {
		t.Failed = append(t.Failed, r)
	}
	for kind, count := range r.Faults {
		t.faults[kind] += count
	}
	for folder, branches := range r.Reached {
		if t.reached[folder] == nil {
			t.reached[folder] = make([]int, len(branches))
		}
		for i, reached := range branches {
			t.reached[folder][i] += int(reached)
		}
	}
}

func (t *Tally) String() string {
	var faults int
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(t.faults)) {
		faults, kinds = faults+t.faults[kind], append(kinds, fmt.Sprint(kind, " ", t.faults[kind]))
	}
	return fmt.Sprintf("%d seeds, %.1f simulated hours, %d requests, %.2f core-seconds a seed\n%d faults and commands: %s\n",
		t.Seeds, t.Seconds/3600, t.Requests, t.CPU.Seconds()/float64(max(t.Seeds, 1)), faults, strings.Join(kinds, ", "))
}

// Coverage returns a table of how many branches each package has and how many were reached, and a list of those that never were.
func (t *Tally) Coverage(branches map[string][]overlay.Branch) (table, unreached string) {
	table = fmt.Sprintf("%9s %14s\n", "branches", "never reached")
	for _, folder := range slices.Sorted(maps.Keys(t.reached)) {
		never := 0
		for i, b := range branches[folder] {
			if t.reached[folder][i] == 0 {
				never, unreached = never+1, unreached+fmt.Sprintf("%s:%d: %s\n", b.File, b.Line, b.Text)
			}
		}
		table += fmt.Sprintf("%9d %14d  %s\n", len(branches[folder]), never, folder)
	}
	return table, unreached
}
