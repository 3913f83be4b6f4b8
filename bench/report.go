package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/bench/results"
)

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
	set, err := results.Load(dir)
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
