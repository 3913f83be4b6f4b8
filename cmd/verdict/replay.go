package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/model"
)

func newReplayCommand() *cobra.Command {
	var page string
	cmd := &cobra.Command{
		Use:   "replay FILE",
		Short: "Run a trace from 'verdict check' again, on this binary's handlers",
		Long: `Replay runs the steps of a trace on the real handlers, with no reduction. If the
code has changed since the trace was written, it names the first step that differs.

It exits 3 if a promise is broken again, and 0 if not. That clears only this one
run: use 'verdict check' to learn whether a fix is complete.`,
		Example: `  verdict replay violation.trace
  verdict replay violation.trace --html violation.html`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			result, err := model.Replay(args[0])
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), result)
			if page != "" {
				if err := result.SavePage(page); err != nil {
					return err
				}
			}
			if result.Violation != nil {
				return exit(exitNo, nil)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&page, "html", "", "also draw the run, as a self-contained web page in this `file`")
	return cmd
}
