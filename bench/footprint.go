package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/bench/footprint"
)

func newFootprintCommand() *cobra.Command {
	var sizes []int
	var dir string
	cmd := &cobra.Command{
		Use:   "footprint",
		Short: "Measure what one node costs as the cluster grows",
		Long: `Run local clusters of several sizes, with one replica and the same load for each
node, check every answer, and print what the mean node costs as CSV, for 'chart'.
A size takes a minute and a half. 1,000 nodes want 32 cores, 48 GiB of memory and
20 GiB of disk.`,
		Example: `  go run . footprint --nodes 5,50,250 > footprint.csv`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := untilInterrupted(cmd)
			defer stop()
			binary, err := buildVerdict(ctx, dir)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), footprint.Header)
			for _, nodes := range sizes {
				if err := printFootprint(ctx, cmd, binary, nodes); err != nil {
					return fmt.Errorf("with %d nodes: %w", nodes, err)
				}
			}
			return nil
		},
	}
	cmd.Flags().IntSliceVar(&sizes, "nodes", []int{5, 50, 250, 1000}, "the sizes, each a multiple of five")
	cmd.Flags().StringVar(&dir, "dir", "out", "where the clusters' data goes meanwhile")
	return cmd
}

func printFootprint(ctx context.Context, cmd *cobra.Command, binary string, nodes int) error {
	data, err := os.MkdirTemp(filepath.Dir(binary), "footprint-")
	if err != nil {
		return err
	}
	cost, err := footprint.Measure(ctx, binary, data, nodes, cmd.ErrOrStderr())
	if err == nil {
		fmt.Fprintln(cmd.OutOrStdout(), cost)
	}
	return errors.Join(err, os.RemoveAll(data))
}
