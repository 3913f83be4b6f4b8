// Command bench compares Verdict with PostgreSQL and Valkey, and with itself at other sizes. README.md says how.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{
		Use:               "bench",
		Short:             "Compare Verdict with PostgreSQL and Valkey, and with itself at other sizes",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(newCompareCommand(), newReportCommand(), newFootprintCommand(), newChartCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func untilInterrupted(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
}

// buildVerdict builds this tree as a release is built, and in Verdict's own module.
func buildVerdict(ctx context.Context, dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "verdict"))
	if err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "go", "build", "-C", "..", "-trimpath", "-pgo", "deploy/release/verdict.pgo", "-o", binary, "./cmd/verdict")
	build.Env = append(build.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build Verdict: %w\n%sRun this in bench/", err, output)
	}
	return binary, nil
}
