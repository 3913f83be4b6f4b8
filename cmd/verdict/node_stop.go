package main

import (
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/sleep"
)

func newWaitToStopCommand() *cobra.Command {
	var nodes endpoints
	cmd := &cobra.Command{
		Use:   "wait-to-stop [NAME]",
		Short: "Wait until stopping a node would cost no group its majority",
		Long: `Wait until each of the node's groups has a majority without it, or it says that it
has no vote to lose. NAME is $VERDICT_NODE by default, for hooks that have no shell.

It takes no lock: stop one node at a time.`,
		Example:           `  verdict node wait-to-stop c && ssh c reboot`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, name := cmd.Context(), append(args, os.Getenv("VERDICT_NODE"))[0]
			if name == "" {
				return usagef("name a node, or set VERDICT_NODE")
			}
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			// Errors do not end the wait, because Kubernetes stops the node anyway if this command fails as a
			// preStop hook.
			for said := ""; ; {
				cluster.ChooseAgain()
				view, err := cluster.Overview(ctx)
				n, member := view.Node(name)
				why := n.Advice()
				switch {
				case err != nil:
					why = err.Error()
				// A node that has not answered may be voting, out of the asked node's reach.
				case member && (n.CanStop || n.Voting == 0 && n.State != admin.NodeDown && !n.SeatsUnknown):
					return nil
				case !member:
					if layout, err := cluster.Map(ctx); err == nil && slices.Contains(layout.Removed, name) {
						return nil
					}
					return usagef("the cluster has no node named %q; 'verdict status' lists them", name)
				}
				if why != said {
					cmd.PrintErrln("Waiting:", why)
					said = why
				}
				if !sleep.For(ctx, time.Second) {
					return ctx.Err()
				}
			}
		},
	}
	nodes.addFlags(cmd)
	return cmd
}
