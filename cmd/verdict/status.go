package main

import (
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/sleep"
)

const clearScreen = "\x1b[H\x1b[2J"

type statusOptions struct {
	endpoints
	json, watch bool
	canStop     []string
}

func newStatusCommand() *cobra.Command {
	var o statusOptions
	cmd := &cobra.Command{
		Use:   "status [--watch] [--can-stop NODE|ZONE...]",
		Short: "Show how the nodes and groups stand, and which nodes can be stopped",
		Long: `Show how the nodes and groups stand, as one node finds them by asking all the
others. Every node shows the same in a browser, at /status.

Exit codes:
  0  all is well; with --can-stop, each group has a majority without those nodes
  3  not so
  4  no node answers`,
		Example: `  verdict status --watch
  verdict status --can-stop c && ssh c reboot
  verdict status --can-stop c,d     # both at once
  verdict status --can-stop east    # a zone; @east if a node has that name too
  until verdict status >/dev/null; do sleep 1; done`,
		Args: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("can-stop") {
				return cobra.NoArgs(cmd, args)
			}
			if o.canStop = append(o.canStop, args...); len(o.canStop) == 0 {
				return errors.New("--can-stop needs a node or a zone")
			}
			return nil
		},
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	cmd.Flags().BoolVar(&o.json, "json", false, "print every node and group, as one line of JSON")
	cmd.Flags().BoolVar(&o.watch, "watch", false, "keep it up to date, until Ctrl-C")
	cmd.Flags().StringSliceVar(&o.canStop, "can-stop", nil, "say only whether these `NODES`, or zones, can be stopped together now")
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
		if !sleep.For(ctx, time.Duration(max(1, view.Refresh))*time.Second) {
			return nil
		}
	}
}

// print returns the exit that goes with what it has printed.
func (o *statusOptions) print(out io.Writer, view admin.Overview) error {
	var subject any = view
	text, good := view.String(), view.Well()
	if len(o.canStop) > 0 {
		names, err := view.Resolve(o.canStop)
		if err != nil {
			return exit(exitUsage, err)
		}
		outage := view.Without(names)
		subject, text, good = outage, outage.Advice()+"\n", outage.CanStop
		if n, isNode := view.Node(o.canStop[0]); isNode && len(o.canStop) == 1 {
			subject = n
		}
	}
	if o.watch && isTerminal(out) {
		text = clearScreen + text
	}
	if err := printAs(out, o.json, subject, text); err != nil || good {
		return err
	}
	return exit(exitNo, nil)
}
