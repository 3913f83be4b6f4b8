package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/trace"
	"github.com/verdict-project/verdict/internal/model/ladder"
)

// checkOutput tells how a ladder of searches goes, and chooses the exit code.
type checkOutput struct {
	stdout, stderr io.Writer
	json, terminal bool
}

func newCheckOutput(cmd *cobra.Command, json bool) *checkOutput {
	return &checkOutput{stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr(), json: json, terminal: isTerminal(cmd.ErrOrStderr())}
}

// progress keeps one line up to date on a terminal, and otherwise logs now and then.
func (o *checkOutput) progress(r check.Report) {
	if o.terminal {
		r.HandlerCalls = 0 // to fit the line
		fmt.Fprintf(o.stderr, "\r\x1b[K%s", r.Figures())
	} else if r.Elapsed.Round(time.Second)%(10*time.Second) == 0 {
		fmt.Fprintf(o.stderr, "%s: so far %s\n", r.System, r.Figures())
	}
}

func (o *checkOutput) searched(r check.Report) {
	if o.terminal {
		fmt.Fprint(o.stderr, "\r\x1b[K")
	}
	if !o.json {
		unit := "states"
		if r.Runs > 0 {
			unit = "runs"
		}
		fmt.Fprintf(o.stdout, "%-11s%s (%d %s, %v)\n", r.Outcome, r.System, max(r.States, r.Runs), unit, r.Elapsed.Round(time.Millisecond))
	}
}

func (o *checkOutput) violation(r ladder.Result, shrunk *trace.Trace, path string) error {
	text := fmt.Sprintf("%v\nThe trace is in %s, and drawn in %s.html. To run it again: verdict replay %s\n", shrunk, path, path, path)
	if r.Outcome == check.Doubtful {
		text += "No run was found that breaks a promise. This one breaks a step of the argument for them, so either the code or that argument is wrong.\n"
	}
	return errors.Join(o.print(r, path, text), exit(exitNo, nil))
}

// conclude reports a check that found no violation.
func (o *checkOutput) conclude(r ladder.Result) error {
	status := exit(exitUnknown, nil)
	switch r.Outcome {
	case check.Safe:
		status = nil
	case check.Vacuous:
		status = errors.New("nothing broke, but only because too little happened: look at the goals NOT reached")
	}
	return errors.Join(o.print(r, "", r.String()), status)
}

func (o *checkOutput) print(r ladder.Result, tracePath, text string) error {
	report := struct {
		ladder.Result
		Trace string `json:"trace,omitempty"`
	}{r, tracePath}
	return printReport(o.stdout, o.json, report, "\n"+text)
}
