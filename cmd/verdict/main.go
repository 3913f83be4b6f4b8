// Command verdict runs, uses and checks a Verdict cluster. Each subcommand has
// a file of its own, which registers it. Results go to standard output, and
// everything else to standard error.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/service/peer"
	"github.com/verdict-project/verdict/internal/service/release"
	"github.com/verdict-project/verdict/internal/service/store"
)

// The headings under which "verdict help" lists the subcommands.
const (
	groupUse     = "use"
	groupOperate = "operate"
	groupTest    = "test"
)

var root = newRootCommand()

// register adds a subcommand under a heading. Its RunE should stop when its
// context ends, and choose its exit code as exit.go describes.
func register(group string, cmd *cobra.Command) {
	cmd.GroupID = group
	root.AddCommand(cmd)
}

func newRootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verdict",
		Short: "Named write-once slots: one durable decision, the same for everyone",
		Long: `Verdict is a replicated service of named write-once slots. Propose a value for
a slot and be told its one decision, which never changes.`,
		Example: `  verdict dev                              # a cluster on this machine, until Ctrl-C
  verdict propose batch/42/owner worker-a  # in another terminal
  verdict read batch/42/owner`,
		Version:       fmt.Sprintf("%s (disk format %d, peer protocol %d)", release.Version(), store.FormatVersion, peer.Protocol),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	cmd.AddGroup(
		&cobra.Group{ID: groupUse, Title: "Use a cluster:"},
		&cobra.Group{ID: groupOperate, Title: "Run a cluster:"},
		&cobra.Group{ID: groupTest, Title: "Put it to the test:"},
	)
	return cmd
}

func main() {
	// The first signal asks the command to stop; a second one kills it.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	root.InitDefaultCompletionCmd()
	assignExitCodes(root)
	cmd, err := root.ExecuteContextC(ctx)
	code, message := explain(cmd, err)
	fmt.Fprint(os.Stderr, message)
	os.Exit(code)
}
