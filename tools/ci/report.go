package main

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

type outcome string

const (
	passed outcome = "passed"
	reused outcome = "reused"
	// excused has judged every answer, but this machine stalled, so some of its deadlines say nothing.
	excused outcome = "excused"
	// skipped did not run, and fails the run as failed does.
	skipped outcome = "NOT RUN"
	failed  outcome = "FAILED"
)

type result struct {
	*job
	outcome         outcome
	why             string
	wall, processor time.Duration
	notes           []string
	log             string // of a failure
}

func (res result) String() string {
	return strings.TrimSpace(fmt.Sprintf("%-12s %-16s %5.0f s, %6.0f s of processor  %s", res.outcome, res.name, res.wall.Seconds(), res.processor.Seconds(), res.why))
}

func (r *run) judge(t *task) result {
	res := result{job: t.job, outcome: passed, wall: time.Since(t.began)}
	if t.cmd != nil && t.cmd.ProcessState != nil {
		res.processor = t.cmd.ProcessState.UserTime() + t.cmd.ProcessState.SystemTime()
	}
	notes, err := os.ReadFile(r.notesOf(t.job))
	res.notes = slices.Collect(strings.Lines(string(notes)))
	err = cmp.Or(t.err, err)
	noted := func(kind string) bool {
		return slices.ContainsFunc(res.notes, func(note string) bool { return strings.HasPrefix(note, kind) })
	}
	if noted("NOT RUN") {
		res.outcome, res.why = skipped, "some of its tests did not run: see the notes"
	} else if noted("INCONCLUSIVE") {
		res.outcome, res.why = excused, "this machine stalled, which excuses a deadline; every answer was judged"
	} else if err == nil && t.isProof() {
		err = r.record(t.job)
	}
	if err != nil {
		log, _ := os.ReadFile(r.logOf(t.job)) // a job that could not start has none
		res.outcome, res.why, res.log = failed, fmt.Sprintf("%v; see %s", err, r.logOf(t.job)), string(log)
	}
	return res
}

func (r *run) say(format string, args ...any) {
	seconds := int(time.Since(r.began).Seconds())
	fmt.Fprintf(r.out, "=== %2d:%02d %s\n", seconds/60, seconds%60, fmt.Sprintf(format, args...))
}

func (r *run) report(res result) {
	r.results = append(r.results, res)
	if os.Getenv("CI") != "" { // nobody may get to see this machine's files
		fmt.Fprint(r.out, res.log)
	}
	r.say("%v", res)
	fmt.Fprint(r.out, excerpt(res.log))
}

var failure = regexp.MustCompile(`(?m)^( *--- FAIL|panic:|WARNING: DATA RACE|BROKEN: |NOT FOUND).*\n(.*\n){0,2}`)

// excerpt returns the first lines of the failures in a log, which pages of detail follow, or else the log's end.
func excerpt(log string) (text string) {
	const most = 30
	lines := slices.Collect(strings.Lines(strings.Join(failure.FindAllString(log, most), "")))
	if len(lines) == 0 {
		lines = slices.Collect(strings.Lines(log))
		lines = lines[max(len(lines)-most, 0):]
	}
	for _, line := range lines[:min(len(lines), most)] {
		text += fmt.Sprintf("    %.300s\n", strings.TrimRight(line, "\n"))
	}
	return text
}

// summarize reports whether the run has passed.
func (r *run) summarize() bool {
	slices.SortFunc(r.results, func(a, b result) int { return cmp.Compare(a.path, b.path) })
	var notes, margins, failures, table string
	var processor time.Duration
	counts := map[outcome]int{}
	for _, res := range r.results {
		for _, note := range res.notes {
			if margin, ok := strings.CutPrefix(strings.TrimSpace(note), "MARGIN: "); ok {
				margins += fmt.Sprintf("%s: %.400s\n", res.name, margin)
			} else {
				notes += fmt.Sprintf("%s: %.300s\n", res.name, margin)
			}
		}
		if res.log != "" {
			failures += res.name + ":\n" + excerpt(res.log)
		}
		table += res.String() + "\n"
		processor += res.processor
		counts[res.outcome]++
	}
	for _, part := range [][2]string{{"Notes", notes}, {"Margins of the deadlines", margins}, {"Failures", failures}, {"Jobs", table}} {
		if part[1] != "" {
			fmt.Fprintf(r.out, "\n%s:\n%s", part[0], part[1])
		}
	}
	r.say("in all, and %.0f s of processor. The logs are in %s", processor.Seconds(), r.logs)
	if counts[excused] > 0 {
		fmt.Fprintf(r.out, "This machine stalled, so %d of the jobs that passed had a deadline excused.\n", counts[excused])
	}
	fmt.Fprintf(r.out, "jobs: %d passed, %d failed, %d skipped\n", counts[passed]+counts[reused]+counts[excused], counts[failed], counts[skipped])
	return len(r.results) > 0 && counts[failed]+counts[skipped] == 0
}
