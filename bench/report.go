package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/lab/load"
)

// A comparison keeps the report of each run in a directory. This file turns them into a table.

func newReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report DIR",
		Short: "Print the table and draw the plots for the runs in a directory",
		Long: `Print the table and draw the plots for the runs in a directory. Each run is the
output of --json, in a file CONTENDER.ANYTHING.json. The contenders etcd,
verdict-http and verdict-go are compared with the targets.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return report(cmd, args[0]) },
	}
}

func report(cmd *cobra.Command, dir string) error {
	set, err := loadResults(dir)
	if err != nil {
		return err
	}
	table := set.Table()
	fmt.Fprint(cmd.OutOrStdout(), table)
	if err := os.WriteFile(filepath.Join(dir, "table.md"), []byte(table), 0o644); err != nil {
		return err
	}
	return set.Plot(dir)
}

// A contender is called etcd, or by a binary's name and the way it is reached.
const (
	etcdName    = "etcd"
	verdictName = "verdict"
	overHTTP    = "-http"
	overGo      = "-go"
)

// results is the runs of a comparison.
type results struct {
	contenders, workloads []string
	runs                  map[pairing][]*load.Report
}

type pairing struct{ contender, workload string }

// saveRun adds a run's JSON report to dir.
func saveRun(dir, contender string, text []byte) (*load.Report, error) {
	var r load.Report
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s.%s.%d.json", contender, r.Workload, r.Started.UnixMilli())
	return &r, os.WriteFile(filepath.Join(dir, name), text, 0o644)
}

// loadResults reads every run in dir.
func loadResults(dir string) (*results, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.json"))
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no file CONTENDER.ANYTHING.json", dir)
	}
	s := &results{runs: map[pairing][]*load.Report{}}
	for _, path := range paths {
		var r load.Report
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &r)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		contender, _, _ := strings.Cut(filepath.Base(path), ".")
		p := pairing{contender, r.Workload}
		s.runs[p] = append(s.runs[p], &r)
		s.contenders, s.workloads = append(s.contenders, contender), append(s.workloads, r.Workload)
	}
	s.contenders = inOrder(s.contenders, etcdName, verdictName+overHTTP, verdictName+overGo)
	s.workloads = inOrder(s.workloads, "peak", "peak-kill", "peak-pause")
	return s, nil
}

// inOrder returns the distinct names: the leading ones, then the rest sorted.
func inOrder(names []string, leading ...string) []string {
	rank := func(name string) uint { return uint(slices.Index(leading, name)) } // -1 comes last
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a, b)) })
	return slices.Compact(names)
}

// sample returns one of a workload's runs, to show what kind of workload it is.
func (s *results) sample(workload string) *load.Report {
	for _, contender := range s.contenders {
		if runs := s.runs[pairing{contender, workload}]; len(runs) > 0 {
			return runs[0]
		}
	}
	return nil
}

// figure is one number of a report.
type figure struct {
	name string
	of   func(*load.Report) float64
}

var (
	proposalP50 = figure{"proposal p50, ms", func(r *load.Report) float64 { return float64(r.Proposals.P50) }}
	proposalP99 = figure{"proposal p99, ms", func(r *load.Report) float64 { return float64(r.Proposals.P99) }}
	readP99     = figure{"read p99, ms", func(r *load.Report) float64 { return float64(r.Reads.P99) }}
	stall       = figure{"longest stall, ms", func(r *load.Report) float64 { return float64(r.LongestStall) }}
	throughput  = figure{"decisions a second", func(r *load.Report) float64 { return r.DecisionsPerSecond }}
)

// spread is a figure over several runs.
type spread struct {
	least, median, most float64
	typical             *load.Report // the run nearest to the median
}

func (s *results) spread(contender, workload string, f figure) (spread, bool) {
	runs := slices.Clone(s.runs[pairing{contender, workload}])
	if len(runs) == 0 {
		return spread{}, false
	}
	slices.SortFunc(runs, func(a, b *load.Report) int { return cmp.Compare(f.of(a), f.of(b)) })
	low, high := runs[(len(runs)-1)/2], runs[len(runs)/2]
	return spread{f.of(runs[0]), (f.of(low) + f.of(high)) / 2, f.of(runs[len(runs)-1]), high}, true
}

// target is the ratio to etcd that Verdict means to reach, over plain HTTP and
// through the Go client: at least that for throughput, and else at most.
type target struct{ overHTTP, overGo float64 }

var targets = map[[2]string]target{
	{"peak", proposalP99.name}:       {0.4, 0.4},
	{"peak", readP99.name}:           {0.3, 0.3},
	{"peak-kill", proposalP99.name}:  {0.02, 0.02},
	{"peak-kill", stall.name}:        {0.1, 0.1},
	{"peak-pause", proposalP99.name}: {0.02, 0.02},
	{"peak-pause", stall.name}:       {0.1, 0.1},
	{"flat-out", throughput.name}:    {1.5, 4},
}

// Table returns the comparison as a Markdown table.
func (s *results) Table() string {
	var out strings.Builder
	row := func(cells ...string) { fmt.Fprintf(&out, "| %s |\n", strings.Join(cells, " | ")) }
	row(append([]string{"median (range), x etcd"}, s.contenders...)...)
	fmt.Fprintf(&out, "%s|\n", strings.Repeat("|---", 1+len(s.contenders)))
	for _, workload := range s.workloads {
		for _, f := range figuresFor(s.sample(workload)) {
			cells := []string{workload + ": " + f.name}
			for _, contender := range s.contenders {
				cells = append(cells, s.cell(contender, workload, f))
			}
			row(cells...)
		}
	}
	cells := []string{"runs / misses / wrong answers"}
	for _, contender := range s.contenders {
		cells = append(cells, s.totals(contender))
	}
	row(cells...)
	return out.String()
}

func figuresFor(r *load.Report) []figure {
	switch {
	case r.Clients > 0:
		return []figure{throughput, proposalP99}
	case len(r.Faults) > 0:
		return []figure{proposalP99, stall}
	case r.Reads.Count > 0:
		return []figure{proposalP50, proposalP99, readP99}
	}
	return []figure{proposalP50, proposalP99}
}

func (s *results) cell(contender, workload string, f figure) string {
	own, ran := s.spread(contender, workload, f)
	if !ran {
		return ""
	}
	cell := load.Millis(own.median).String() // for its three digits, whatever the unit
	if own.least != own.most {
		cell += fmt.Sprintf(" (%v-%v)", load.Millis(own.least), load.Millis(own.most))
	}
	if etcd, ran := s.spread(etcdName, workload, f); ran && contender != etcdName {
		ratio := own.median / etcd.median
		cell += fmt.Sprintf(", %.3gx%s", ratio, judge(contender, workload, f, ratio))
	}
	return cell
}

func judge(contender, workload string, f figure, ratio float64) string {
	t := targets[[2]string{workload, f.name}]
	goal := map[string]float64{verdictName + overHTTP: t.overHTTP, verdictName + overGo: t.overGo}[contender]
	met := ratio <= goal
	if f.name == throughput.name {
		met = ratio >= goal
	}
	switch {
	case goal == 0:
		return ""
	case met:
		return fmt.Sprintf(", meets %g", goal)
	}
	return fmt.Sprintf(", MISSES %g", goal)
}

func (s *results) totals(contender string) string {
	var runs, missed, wrong int
	for _, workload := range s.workloads {
		for _, r := range s.runs[pairing{contender, workload}] {
			runs, missed, wrong = runs+1, missed+r.Missed.Count, wrong+r.Wrong.Count
		}
	}
	return fmt.Sprintf("%d / %d / %d", runs, missed, wrong)
}
