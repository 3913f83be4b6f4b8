package results

import (
	"fmt"
	"strings"

	"github.com/verdict-project/verdict/internal/lab/load"
)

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
func (s *Set) Table() string {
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

func (s *Set) cell(contender, workload string, f figure) string {
	own, ran := s.spread(contender, workload, f)
	if !ran {
		return ""
	}
	cell := load.Millis(own.median).String() // for its three digits, whatever the unit
	if own.least != own.most {
		cell += fmt.Sprintf(" (%v-%v)", load.Millis(own.least), load.Millis(own.most))
	}
	if etcd, ran := s.spread(Etcd, workload, f); ran && contender != Etcd {
		ratio := own.median / etcd.median
		cell += fmt.Sprintf(", %.3gx%s", ratio, judge(contender, workload, f, ratio))
	}
	return cell
}

func judge(contender, workload string, f figure, ratio float64) string {
	t := targets[[2]string{workload, f.name}]
	goal := map[string]float64{Verdict + OverHTTP: t.overHTTP, Verdict + OverGo: t.overGo}[contender]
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

func (s *Set) totals(contender string) string {
	var runs, missed, wrong int
	for _, workload := range s.workloads {
		for _, r := range s.runs[pairing{contender, workload}] {
			runs, missed, wrong = runs+1, missed+r.Missed.Count, wrong+r.Wrong.Count
		}
	}
	return fmt.Sprintf("%d / %d / %d", runs, missed, wrong)
}
