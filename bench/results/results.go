// Package results keeps the reports of a comparison in a directory, and turns
// them into a table and plots.
package results

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/lab/load"
)

// A contender is called Etcd, or by a binary's name and the way it is reached.
const (
	Etcd     = "etcd"
	Verdict  = "verdict"
	OverHTTP = "-http"
	OverGo   = "-go"
)

// Set is the runs of a comparison.
type Set struct {
	contenders, workloads []string
	runs                  map[pairing][]*load.Report
}

type pairing struct{ contender, workload string }

// Save adds a run's JSON report to dir.
func Save(dir, contender string, text []byte) (*load.Report, error) {
	var r load.Report
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%s.%s.%d.json", contender, r.Workload, r.Started.UnixMilli())
	return &r, os.WriteFile(filepath.Join(dir, name), text, 0o644)
}

// Load reads every run in dir.
func Load(dir string) (*Set, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.json"))
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no file CONTENDER.ANYTHING.json", dir)
	}
	s := &Set{runs: map[pairing][]*load.Report{}}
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
	s.contenders = inOrder(s.contenders, Etcd, Verdict+OverHTTP, Verdict+OverGo)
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
func (s *Set) sample(workload string) *load.Report {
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

func (s *Set) spread(contender, workload string, f figure) (spread, bool) {
	runs := slices.Clone(s.runs[pairing{contender, workload}])
	if len(runs) == 0 {
		return spread{}, false
	}
	slices.SortFunc(runs, func(a, b *load.Report) int { return cmp.Compare(f.of(a), f.of(b)) })
	low, high := runs[(len(runs)-1)/2], runs[len(runs)/2]
	return spread{f.of(runs[0]), (f.of(low) + f.of(high)) / 2, f.of(runs[len(runs)-1]), high}, true
}
