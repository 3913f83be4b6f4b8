package main

import (
	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/bench/results"
)

func newChartCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "chart FILE.csv",
		Short: "Draw a table of figures as FILE.svg",
		Long: `Draw each column of a table against the first, in a panel of its own. Columns
that are headed "TITLE: LINE" with the same title share a panel.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return results.Chart(args[0]) },
	}
}
