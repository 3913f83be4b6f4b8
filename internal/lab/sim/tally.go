package sim

import (
	"cmp"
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
	waits    []wait
	faults   map[string]int
	reached  map[string][]int // by how many seeds each branch of each package was
}

// wait is a seed's longest for an answer that was owed.
type wait struct {
	took    time.Duration
	seed    uint64
	request string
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
	t.waits = append(t.waits, wait{r.Slowest, r.Seed, r.SlowestRequest})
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

// Margin says how near the seeds came to the deadline of promise 4. A rare breach shows here long before a seed fails.
func (t *Tally) Margin() string {
	const shown = 10
	waits := slices.SortedFunc(slices.Values(t.waits), func(a, b wait) int { return cmp.Or(cmp.Compare(b.took, a.took), cmp.Compare(a.seed, b.seed)) })
	if len(waits) == 0 {
		return ""
	}
	oneIn := func(n int) time.Duration { return waits[len(waits)/n].took.Round(time.Millisecond) }
	text := fmt.Sprintf("A seed's longest wait for an answer that was owed: median %v, p90 %v, p99 %v. The longest were:\n", oneIn(2), oneIn(10), oneIn(100))
	for _, w := range waits[:min(shown, len(waits))] {
		text += fmt.Sprintf("  seed %-6d %-7v %s\n", w.seed, w.took.Round(time.Millisecond), w.request)
	}
	return text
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
