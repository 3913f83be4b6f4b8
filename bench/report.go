package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// runsFile has a line of JSON for each run of a comparison.
const runsFile = "runs.jsonl"

// A run is the result of one trial on one contender.
type run struct {
	Contender string `json:"contender"`
	trial
	PerSecond float64 `json:"per_second"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	Longest   float64 `json:"max_ms"`
	Gap       float64 `json:"gap_ms"`
	Micros    float64 `json:"us_per_name"` // of all five nodes' cores; 0 in the test kill, as is the next
	LoadBusy  float64 `json:"load_busy_pct"`
	Wrong     int64   `json:"wrong"`
	Missed    int64   `json:"missed"`
}

type figure struct {
	name string
	of   func(run) float64
}

// figures are the rows that each test has in the table.
var figures = map[string][]figure{
	testPeak:    {{"thousands a second", func(r run) float64 { return r.PerSecond / 1000 }}, {"µs a name", func(r run) float64 { return r.Micros }}},
	testLatency: {{"p50, ms", func(r run) float64 { return r.P50 }}, {"p99, ms", func(r run) float64 { return r.P99 }}},
	testKill:    {{"longest wait, ms", func(r run) float64 { return r.Longest }}, {"longest time with no answer, ms", func(r run) float64 { return r.Gap }}},
}

func newReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report DIR",
		Short: "Print the table and draw waits.svg for the runs in a directory",
		Args:  cobra.ExactArgs(1),
		RunE:  func(cmd *cobra.Command, args []string) error { return report(cmd.OutOrStdout(), args[0]) },
	}
}

// report fails, after it has written everything, if any run had a wrong or a missed answer.
func report(out io.Writer, dir string) error {
	s, err := loadResults(dir)
	if err != nil {
		return err
	}
	fmt.Fprint(out, s.table())
	errs := []error{s.plotWaits(filepath.Join(dir, "waits.svg"))}
	for _, r := range s.runs {
		if r.Wrong+r.Missed > 0 {
			errs = append(errs, fmt.Errorf("%s on %s: %d answers were wrong, and %d missed", r.Test, r.Contender, r.Wrong, r.Missed))
		}
	}
	return errors.Join(errs...)
}

func saveRun(dir string, r run) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(dir, runsFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(r), file.Close())
}

// results is the runs of a comparison.
type results struct {
	contenders []string
	trials     []trial
	runs       []run
}

func loadResults(dir string) (*results, error) {
	text, err := os.ReadFile(filepath.Join(dir, runsFile))
	if err != nil {
		return nil, err
	}
	var s results
	for line := range strings.Lines(string(text)) {
		var r run
		if err := json.Unmarshal([]byte(line), &r); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", runsFile, len(s.runs)+1, err)
		}
		s.runs, s.trials = append(s.runs, r), append(s.trials, r.trial)
		if !slices.Contains(s.contenders, r.Contender) {
			s.contenders = append(s.contenders, r.Contender)
		}
	}
	slices.SortFunc(s.trials, func(a, b trial) int { return cmp.Or(cmp.Compare(b.Test, a.Test), a.Rate-b.Rate) }) // peak, latency, kill
	s.trials = slices.Compact(s.trials)
	return &s, nil
}

// values returns a figure of each run that a contender made of a trial, in rising order.
func (s *results) values(contender string, t trial, f figure) (values []float64) {
	for _, r := range s.runs {
		if r.Contender == contender && r.trial == t {
			values = append(values, f.of(r))
		}
	}
	slices.Sort(values)
	return values
}

func median(sorted []float64) float64 { return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2 }

// table gives each figure's median and range, in Markdown.
func (s *results) table() string {
	text := "| | " + strings.Join(s.contenders, " | ") + " |\n" + strings.Repeat("|---", len(s.contenders)+1) + "|\n"
	for _, t := range s.trials {
		title := t.Test
		if t.Rate > 0 {
			title += fmt.Sprint(" at ", t.Rate)
		}
		for _, f := range figures[t.Test] {
			text += "| " + title + ": " + f.name
			for _, name := range s.contenders {
				text += " | "
				if v := s.values(name, t, f); len(v) > 0 {
					text += fmt.Sprintf("%s (%s–%s)", short(median(v)), short(v[0]), short(v[len(v)-1]))
				}
			}
			text += " |\n"
		}
	}
	return text
}

func short(x float64) string {
	if x < 10 {
		return fmt.Sprintf("%.1f", x)
	}
	return fmt.Sprintf("%.0f", x)
}
