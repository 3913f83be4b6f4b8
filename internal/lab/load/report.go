package load

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Report is what a run showed. Its JSON form is that of `verdict bench --json`.
type Report struct {
	Workload           string    `json:"workload"`
	Prefix             string    `json:"prefix"`
	Started            time.Time `json:"started"`
	Clients            int       `json:"clients,omitempty"` // of a closed loop
	Seconds            float64   `json:"seconds"`
	DecisionsPerSecond float64   `json:"decisions_per_second"`
	Figures

	Wrong   Problems `json:"wrong"`
	Missed  Problems `json:"missed"`
	Retries int      `json:"retries"` // attempts after a request's first
	// Late counts the proposals that broke promise 4, as their callers saw it.
	// Those that were given up are Proposals.Missed.
	Late int `json:"late"`
	// Failed counts those of them that were refused or given up, with no outage to account for that.
	Failed int `json:"failed,omitempty"`
	// Backlog is how long after an outage proposals still ended that had taken over 2 s. Promise 4 allows 7 s.
	Backlog float64 `json:"backlog_s,omitempty"`

	// These are for whoever can read the cluster's metrics to fill in.
	CPUPerThousand float64 `json:"cpu_s_per_1000,omitempty"` // the nodes' processor seconds for 1,000 decisions
	BallotsPerSlot float64 `json:"ballots_per_slot,omitempty"`

	Phases  []PhaseReport  `json:"phases,omitempty"` // if there are several
	Regions []RegionReport `json:"regions,omitempty"`
	Faults  []FaultReport  `json:"faults,omitempty"`
	// Spared covers the groups that have no node which a fault names, if there are such.
	Spared    *RegionReport `json:"spared,omitempty"`
	ReadBack  *ReadBack     `json:"read_back,omitempty"`
	Generator Generator     `json:"generator"`
	Timeline  []Second      `json:"timeline"`
	// Nodes has what all the nodes did in each second, if BenchConfig.BySecond was set.
	Nodes []NodesSecond `json:"nodes_by_second,omitempty"`
}

// Figures sums up some of a run's requests.
type Figures struct {
	Decisions    int    `json:"decisions"`
	Proposals    Waits  `json:"proposals"`
	Reads        Waits  `json:"reads"`
	WorstSecond  Second `json:"worst_second"` // that of the highest p99
	LongestStall Millis `json:"longest_stall_ms"`
}

// Waits is how long some requests took from their planned starts. A miss counts
// as the whole timeout.
type Waits struct {
	Count  int    `json:"count"`
	Missed int    `json:"missed"`
	P50    Millis `json:"p50_ms"`
	P90    Millis `json:"p90_ms"`
	P99    Millis `json:"p99_ms"`
	P999   Millis `json:"p99_9_ms"`
	Max    Millis `json:"max_ms"`
}

// Second holds the proposals that were planned for one second of a run.
type Second struct {
	AtSeconds float64 `json:"at_s"`
	Proposals Waits   `json:"proposals"`
}

// PhaseReport covers one phase of the traffic.
type PhaseReport struct {
	AtSeconds float64 `json:"at_s"`
	Offered   float64 `json:"offered_per_second"`
	Decided   float64 `json:"decided_per_second"`
	Proposals Waits   `json:"proposals"`
	// NormalAfter is how far into the phase proposals were last slow or missed.
	NormalAfter float64 `json:"normal_after_s"`
}

// RegionReport covers some of the requests, such as those of the callers in one region.
type RegionReport struct {
	Name string `json:"name"`
	Figures
	Timeline []Second `json:"timeline"`
}

// FaultReport covers the requests that were in flight at any time in a fault's
// Aftermath, on the groups of the nodes that it struck.
type FaultReport struct {
	Fault workload.Fault `json:"fault"`
	Figures
}

// ReadBack says how many of the decided slots still had their value at the end.
type ReadBack struct {
	Slots     int `json:"slots"`
	Unchanged int `json:"unchanged"`
}

// Generator says how much of the figures may be the load generator's own doing.
type Generator struct {
	Lateness Waits   `json:"lateness"` // from planned start to real start; part of every wait
	Cores    float64 `json:"cores"`    // how many its process kept busy
	Errors   int     `json:"errors"`   // attempts that failed for want of its own files, ports or memory
}

// Problems counts wrong answers or misses, and keeps the first few.
type Problems struct {
	Count int      `json:"count"`
	First []string `json:"first,omitempty"`
}

func (p *Problems) add(err error) {
	if p.Count++; len(p.First) < 3 {
		p.First = append(p.First, err.Error())
	}
}

// Millis is a time in milliseconds.
type Millis float64

func millis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// String gives about three digits.
func (m Millis) String() string {
	switch {
	case m < 10:
		return fmt.Sprintf("%.2f", float64(m))
	case m < 100:
		return fmt.Sprintf("%.1f", float64(m))
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// String is the report as a person reads it.
func (r *Report) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%s: %d decisions in %.1f s, %.0f a second", r.Workload, r.Decisions, r.Seconds, r.DecisionsPerSecond)
	if r.Clients > 0 {
		fmt.Fprintf(&out, ", from %d clients", r.Clients)
	}
	if r.BallotsPerSlot > 0 {
		fmt.Fprintf(&out, ", %.2f ballots a slot", r.BallotsPerSlot)
	}
	if r.CPUPerThousand > 0 {
		fmt.Fprintf(&out, ", %.2f processor seconds for 1,000", r.CPUPerThousand)
	}
	out.WriteString("\n\n")
	r.writeSeconds(&out)
	r.writeTable(&out)
	if len(r.Faults) > 0 {
		fmt.Fprintf(&out, "A fault's rows cover the next %v, on the groups of its nodes.\n", Aftermath)
	}
	for _, p := range r.Phases {
		fmt.Fprintf(&out, "From %.0f s: %.0f offered and %.0f decided a second, p99 %v ms, %d missed, normal after %.1f s.\n",
			p.AtSeconds, p.Offered, p.Decided, p.Proposals.P99, p.Proposals.Missed, p.NormalAfter)
	}
	fmt.Fprintf(&out, "\nThe load generator used %.1f cores", r.Generator.Cores)
	if late := r.Generator.Lateness; r.Clients == 0 {
		fmt.Fprintf(&out, ", and was itself late by %v ms at p50 and %v ms at p99", late.P50, late.P99)
	}
	fmt.Fprintf(&out, ". It retried %d times.\n", r.Retries)
	if r.Generator.Errors > 0 {
		fmt.Fprintf(&out, "It failed %d attempts by itself, so the figures are not the cluster's alone.\n", r.Generator.Errors)
	}
	if r.Backlog > 0 {
		fmt.Fprintf(&out, "Proposals took over 2 s until %.1f s after an outage, of the 7 s allowed.\n", r.Backlog)
	}
	fmt.Fprintf(&out, "Proposals late for promise 4: %d\n", r.Late)
	if r.ReadBack != nil {
		fmt.Fprintf(&out, "Read back unchanged: %d of %d slots.\n", r.ReadBack.Unchanged, r.ReadBack.Slots)
	}
	r.Missed.write(&out, "Refused or timed out")
	r.Wrong.write(&out, "Wrong answers")
	return out.String()
}

// writeSeconds sets the callers' waits beside the nodes' work.
func (r *Report) writeSeconds(out io.Writer) {
	if len(r.Nodes) == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "second\tp50\tp99\tmissed\tcalls\twon\trefused\tballots\tretries\thedges\tmessages\tdropped\tcores\tcollections\tsyncs within\t")
	var spared []Second
	if r.Spared != nil {
		spared = r.Spared.Timeline
		fmt.Fprint(table, "p99 without a fault\t")
	}
	fmt.Fprintln(table)
	for i, n := range r.Nodes[:min(len(r.Nodes), len(r.Timeline))] {
		w := r.Timeline[i].Proposals
		fmt.Fprintf(table, "%d\t%v\t%v\t%d\t", i, w.P50, w.P99, w.Missed)
		for _, count := range []float64{n.Calls, n.Won, n.Refused, n.Ballots, n.Retries, n.Hedges, n.Messages, n.Dropped} {
			fmt.Fprintf(table, "%.0f\t", count)
		}
		if fmt.Fprintf(table, "%.1f\t%.0f\t%v\t", n.Processor, n.Collections, n.SlowestSync); i < len(spared) {
			fmt.Fprintf(table, "%v\t", spared[i].Proposals.P99)
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush()
	fmt.Fprintln(out)
}

func (r *Report) writeTable(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "waits in ms\t\tcount\tmissed\tp50\tp99\tp99.9\tmax\tworst second's p99\tlongest stall")
	r.Figures.writeRows(table, "whole run")
	for _, region := range r.Regions {
		region.writeRows(table, "callers in "+region.Name)
	}
	if r.Spared != nil {
		r.Spared.writeRows(table, r.Spared.Name)
	}
	for _, f := range r.Faults {
		title := fmt.Sprintf("%.1f s: %s", f.Fault.AtSeconds, f.Fault.Do)
		if nodes := f.Fault.Nodes.Numbers; len(nodes) > 0 {
			title += fmt.Sprint(" ", nodes)
		}
		f.writeRows(table, title)
	}
	_ = table.Flush()
}

func (f Figures) writeRows(table io.Writer, title string) {
	cells := func(w Waits) string {
		return fmt.Sprintf("%d\t%d\t%v\t%v\t%v\t%v", w.Count, w.Missed, w.P50, w.P99, w.P999, w.Max)
	}
	worst := f.WorstSecond
	fmt.Fprintf(table, "%s\tproposals\t%s\t%v at %.0f s\t%v\n", title, cells(f.Proposals), worst.Proposals.P99, worst.AtSeconds, f.LongestStall)
	if f.Reads.Count > 0 {
		fmt.Fprintf(table, "\treads\t%s\t\t\n", cells(f.Reads))
	}
}

func (p Problems) write(out io.Writer, title string) {
	fmt.Fprintf(out, "%s: %d\n", title, p.Count)
	for _, first := range p.First {
		fmt.Fprintf(out, "  %s\n", first)
	}
}
