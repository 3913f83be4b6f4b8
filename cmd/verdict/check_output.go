package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/trace"
	"github.com/verdict-project/verdict/internal/model"
)

// checkOutput tells how a ladder of searches goes, and chooses the exit code.
type checkOutput struct {
	stdout, stderr io.Writer
	json, terminal bool
	// brief leaves out the searches that end well. The standard ladder has some hundreds.
	brief bool
	done  int // searches
}

func newCheckOutput(cmd *cobra.Command, json, brief bool) *checkOutput {
	return &checkOutput{stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr(), json: json, brief: brief, terminal: isTerminal(cmd.ErrOrStderr())}
}

// progress keeps one line up to date on a terminal, and otherwise logs now and then.
func (o *checkOutput) progress(r check.Report) {
	if o.brief {
		return
	}
	if o.terminal {
		r.HandlerCalls = 0 // to fit the line
		fmt.Fprintf(o.stderr, "\r\x1b[K%s", r.Figures())
	} else if r.Elapsed.Round(time.Second)%(10*time.Second) == 0 {
		fmt.Fprintf(o.stderr, "%s: so far %s\n", r.System, r.Figures())
	}
}

func (o *checkOutput) searched(r check.Report, left int) {
	o.done++
	if o.terminal {
		fmt.Fprint(o.stderr, "\r\x1b[K")
	}
	if !o.json && (!o.brief || r.Outcome == check.Violated || r.Outcome == check.Doubtful || r.Outcome == check.Vacuous) {
		unit := "states"
		if r.Runs > 0 {
			unit = "runs"
		}
		fmt.Fprintf(o.stdout, "%-11s%s (%d %s, %v)\n", r.Outcome, r.System, max(r.States, r.Runs), unit, r.Elapsed.Round(time.Millisecond))
	}
	switch count := fmt.Sprintf("searched %d of %d scenarios", o.done, o.done+left); {
	case !o.brief || left == 0 || r.Outcome == check.Violated:
	case o.terminal:
		fmt.Fprint(o.stderr, count)
	case o.done%50 == 0:
		fmt.Fprintln(o.stderr, count)
	}
}

func (o *checkOutput) violation(r model.Result, shrunk *trace.Trace, path string) error {
	text := fmt.Sprintf("%v\nThe trace is in %s, and drawn in %s.html. To run it again: verdict replay %s\n", shrunk, path, path, path)
	if r.Outcome == check.Doubtful {
		text += "No run was found that breaks a promise. This one breaks a step of the argument for them, so either the code or that argument is wrong.\n"
	}
	return errors.Join(o.print(r, nil, path, text), exit(exitNo, nil))
}

// conclude reports a check that found no violation.
func (o *checkOutput) conclude(r model.Result, summary model.Summary) error {
	status := exit(exitUnknown, nil)
	switch r.Outcome {
	case check.Safe:
		status = nil
	case check.Vacuous:
		status = errors.New("nothing broke, but only because too little happened: look at the goals NOT reached")
	}
	text := r.String() + "\n"
	if o.brief && r.Outcome == check.Safe {
		text = "No promise was broken, however messages were lost, repeated or reordered. --verbose lists each search.\n\n"
	}
	return errors.Join(o.print(r, &summary, "", text+summary.String()), status)
}

func (o *checkOutput) print(r model.Result, summary *model.Summary, tracePath, text string) error {
	report := struct {
		model.Result
		Summary *model.Summary `json:"summary,omitempty"`
		Trace   string         `json:"trace,omitempty"`
	}{r, summary, tracePath}
	return printReport(o.stdout, o.json, report, "\n"+text)
}
