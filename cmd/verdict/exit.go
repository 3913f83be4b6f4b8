package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
)

// Exit codes mean the same in every subcommand. A RunE that returns a plain
// error exits with exitError; for another code it returns exit or usagef.
const (
	exitOK      = 0
	exitError   = 1
	exitUsage   = 2 // a wrong command line
	exitNo      = 3 // a definite no: lost, undecided, violated
	exitUnknown = 4 // no answer: unavailable, outcome unknown, budget spent
	exitGone    = 5 // the slot is sealed or retired, and to ask again is of no use
)

type exitStatus struct {
	code int
	err  error
}

func (e *exitStatus) Error() string { return fmt.Sprintf("exit %d: %v", e.code, e.err) }
func (e *exitStatus) Unwrap() error { return e.err }

// exit ends the process with the given code, after printing err if it is not nil.
func exit(code int, err error) error { return &exitStatus{code, err} }

// usagef reports a wrong command line.
func usagef(format string, args ...any) error {
	return exit(exitUsage, fmt.Errorf(format, args...))
}

// assignExitCodes makes every RunE at or below cmd name its exit code, so that
// an error without one can only be cobra rejecting the command line.
func assignExitCodes(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		assignExitCodes(sub)
	}
	if !cmd.Runnable() && cmd.HasParent() {
		// Cobra would answer a mistyped subcommand with help and exit 0.
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	run := cmd.RunE
	if run == nil {
		return
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return withExitCode(run(cmd, args)) }
}

// withExitCode gives a command's error the exit code that it has not named itself.
func withExitCode(err error) error {
	if _, named := errors.AsType[*exitStatus](err); err == nil || named {
		return err
	}
	if _, unavailable := errors.AsType[admin.UnavailableError](err); unavailable {
		return exit(exitUnknown, err)
	}
	return exit(exitError, err)
}

// zeroIsAnAnswer lists the commands whose exit code 0 says "won", "decided", "held", "complete" or "safe", even with one argument.
var zeroIsAnAnswer = []string{"propose", "append", "head", "trim", "run", "read", "list", "watch", "claim", "holder", "show", "check", "verify", "replay"}

// refuseHelpAsAnswer returns an error if a command has shown its help in place of running, as it does when a script passes it a
// value of -h. Only "verdict COMMAND --help", with nothing else, still exits 0, and so does a command that is not on that list, with -h alone or if it takes no arguments.
func refuseHelpAsAnswer(cmd *cobra.Command, args []string) error {
	helped, _ := cmd.Flags().GetBool("help") // false if there is no such flag
	isAlone := func(flag string) bool { return slices.Equal(args, append(strings.Fields(cmd.CommandPath())[1:], flag)) }
	takesNone := cmd.ValidateArgs(nil) == nil && cmd.ValidateArgs([]string{"one"}) != nil
	if !helped || cmd.Name() == "help" || isAlone("--help") || (isAlone("-h") || takesNone) && !slices.Contains(zeroIsAnAnswer, cmd.Name()) {
		return nil
	}
	return usagef("only the help was shown; put -- before arguments that may start with -")
}

// explain gives the exit code for how cmd ended, and what to print about it.
func explain(cmd *cobra.Command, err error) (code int, message string) {
	if err == nil {
		return exitOK, ""
	}
	code = exitUsage
	if status, named := errors.AsType[*exitStatus](err); named {
		code, err = status.code, status.err
	}
	if err != nil {
		message = fmt.Sprintf("%s: %v\n", cmd.CommandPath(), err)
	}
	if code == exitUsage {
		if cmd.HasParent() {
			message += fmt.Sprintf("Usage: %s\n", cmd.UseLine())
		}
		message += fmt.Sprintf("Run '%s --help' for more.\n", cmd.CommandPath())
	}
	return code, message
}
