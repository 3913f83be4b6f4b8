package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
)

const clearScreen = "\x1b[H\x1b[2J"

type statusOptions struct {
	endpoints
	json, watch bool
	canStop     string
}

func newStatusCommand() *cobra.Command {
	var o statusOptions
	cmd := &cobra.Command{
		Use:   "status [--watch] [--can-stop NODE]",
		Short: "Show how the nodes and groups stand, and which node can be stopped",
		Long: `Show how the nodes and groups stand, as one node finds them by asking all the
others. Every node shows the same in a browser, at /status.

Exit codes:
  0  all is well; with --can-stop, each of that node's groups has a majority without it
  3  not so
  4  no node answers`,
		Example: `  verdict status --watch
  verdict status --can-stop c && ssh c reboot
  until verdict status >/dev/null; do sleep 1; done`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	cmd.Flags().BoolVar(&o.json, "json", false, "print every node and group, as one line of JSON")
	cmd.Flags().BoolVar(&o.watch, "watch", false, "keep it up to date, until Ctrl-C")
	cmd.Flags().StringVar(&o.canStop, "can-stop", "", "say only whether this `NODE` can be stopped safely now")
	o.timeout = 15 * time.Second // enough for a thousand nodes, of which a whole zone does not answer
	o.addFlags(cmd)
	return cmd
}

func (o *statusOptions) run(cmd *cobra.Command) error {
	ctx := cmd.Context()
	cluster, err := o.admin()
	if err != nil {
		return err
	}
	for {
		cluster.ChooseAgain()
		view, err := cluster.Overview(ctx)
		if err == nil {
			err = o.print(cmd.OutOrStdout(), view)
		}
		code, message := explain(cmd, withExitCode(err))
		if !o.watch || code != exitOK && code != exitNo && code != exitUnknown {
			return err
		}
		if ctx.Err() == nil {
			cmd.PrintErr(message)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Duration(max(1, view.Refresh)) * time.Second):
		}
	}
}

// print returns the exit that goes with what it has printed.
func (o *statusOptions) print(out io.Writer, view admin.Overview) error {
	var subject any = view
	text, good := view.String(), view.Well()
	if o.canStop != "" {
		n, ok := view.Node(o.canStop)
		if !ok {
			return usagef("the cluster has no node named %q; 'verdict status' lists them", o.canStop)
		}
		subject, text, good = n, n.Advice()+"\n", n.CanStop
	}
	if o.watch && isTerminal(out) {
		text = clearScreen + text
	}
	if err := printAs(out, o.json, subject, text); err != nil || good {
		return err
	}
	return exit(exitNo, nil)
}
