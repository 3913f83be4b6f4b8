// Command verdict runs, uses and checks a Verdict cluster. Each subcommand has
// a file of its own, with its flags and its output. Results go to standard output, and
// everything else to standard error.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/process"
	"github.com/verdict-project/verdict/internal/process/job"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/transport/peer"
	"github.com/verdict-project/verdict/internal/vfs"
)

// labCommands are those that only a build tag adds. A release has none.
var labCommands []func() *cobra.Command

func newRootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verdict",
		Short: "Named write-once slots: one durable decision, the same for everyone",
		Long: `Verdict is a replicated service of named write-once slots. Propose a value for
a slot and be told its one decision, which never changes.`,
		Example: `  verdict dev                              # a cluster on this machine, until Ctrl-C
  verdict propose batch/42/owner worker-a  # in another terminal
  verdict read batch/42/owner`,
		Version:           fmt.Sprintf("%s (disk format %d, peer protocol %d)", process.Version(), store.FormatVersion, peer.Protocol),
		PersistentPreRunE: refuseNonPaths,
		SilenceErrors:     true,
		SilenceUsage:      true,
	}
	addGroup(cmd, "Use a cluster:", newProposeCommand(), newReadCommand(), newListCommand(), newWatchCommand(), newChainCommand(), newOnceCommand(), newLeaderCommand(), newClaimCommand(), newHolderCommand(), newProxyCommand())
	addGroup(cmd, "Run a cluster:", newDevCommand(), newInitCommand(), newCertsCommand(), newServeCommand(vfs.Default), newBootstrapCommand(),
		newStatusCommand(), newInspectCommand(), newNodeCommand(), newHomeCommand(), newExportCommand(), newImportCommand(),
		newConflictsCommand(), newRecoverCommand())
	addGroup(cmd, "Back up and restore:", newBackupCommand(), newRestoreCommand(), newOpenCommand())
	addGroup(cmd, "Close the books:", newSealCommand(), newRetireCommand(), newRetentionCommand(), newBooksCommand())
	addGroup(cmd, "Put it to the test:", newCheckCommand(), newReplayCommand(), newVerifyCommand(),
		newBenchCommand(), newChaosCommand())
	cmd.AddCommand(newKubernetesCommand())
	for _, newCommand := range labCommands {
		cmd.AddCommand(newCommand())
	}
	return cmd
}

func newNodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "node", Short: "Administer a cluster's nodes"}
	cmd.AddCommand(newMemberCommands()...)
	cmd.AddCommand(newDrainCommand(), newUndrainCommand(), newWaitToStopCommand(), newLostCommand(), newVouchCommand())
	return cmd
}

// addGroup adds subcommands, which "verdict help" lists under the heading. Each should
// stop when its context ends, and choose its exit code as exit.go describes.
func addGroup(root *cobra.Command, heading string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: heading, Title: heading})
	for _, cmd := range commands {
		cmd.GroupID = heading
		root.AddCommand(cmd)
	}
}

func main() {
	job.Keep()

	// The first signal asks the command to stop; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	root, messages := newRootCommand(), process.OpenMessages(os.Stderr)
	root.SetErr(messages)
	root.InitDefaultCompletionCmd()
	assignExitCodes(root)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		err = refuseHelpAsAnswer(cmd, os.Args[1:])
	}
	code, message := explain(cmd, err)
	fmt.Fprint(messages, message)
	messages.Close()
	os.Exit(code)
}
