//go:build baddisk

package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/vfs"
)

// The tag baddisk lets a fault run fail a node's disk without root; there is no gain to measure. It is off since a file
// could then make a released node lose writes. Turn it on only for "chaos" and "bench" (journal/fault-testing.md, "The bad
// disk leaves the binary").
func init() { labCommands = append(labCommands, newBadDiskServeCommand) }

// newBadDiskServeCommand is what "chaos" and "bench" run in place of "serve"
// when they need to fail a disk. It is the same node on another file system.
func newBadDiskServeCommand() *cobra.Command {
	disk := local.WrapDisk(vfs.Default)
	cmd := newServeCommand(disk)
	cmd.Use, cmd.Hidden = local.ServeCommand, true
	cmd.PreRun = func(*cobra.Command, []string) {
		// The disk outlives the command's context, as the node flushes while it stops.
		disk.Watch(context.Background(), os.Getenv(local.DiskVariable))
	}
	return cmd
}
