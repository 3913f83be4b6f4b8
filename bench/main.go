// Command bench compares Verdict with etcd, and with itself at other sizes. README.md says how.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{
		Use:               "bench",
		Short:             "Compare Verdict with etcd, and with itself at other sizes",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(newCompareCommand(), newReportCommand(), newServeEtcdCommand(), newDriveEtcdCommand(), newFootprintCommand(), newChartCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// untilInterrupted is not for serve-etcd, which handles signals itself.
func untilInterrupted(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
}
