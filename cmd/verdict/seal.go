package main

import (
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// orderOptions are those of seal and retire.
type orderOptions struct {
	endpoints
	retire               bool
	before               string
	fixedWidth           bool
	slot, all, yes, json bool
}

const orderExitCodes = `

It shows about how many slots there are, and asks. It needs an administrator, and
a majority of each group. Once begun it goes on, even if this command or any node
dies. It is safe to run again.

Exit codes:
  0  done
  4  not yet, for a group or the cluster is unavailable`

func newSealCommand() *cobra.Command {
	var o orderOptions
	return o.command(&cobra.Command{
		Use:   "seal [--yes] {PREFIX | --all}",
		Short: "Close a prefix for ever, so that nothing more is decided there",
		Long: `Close a prefix for ever, so that nothing more is decided there.

Every half-done vote is finished or voided. A decided slot answers as before, and
its winner's retry still wins. Any other gets 410, "sealed": it was never decided.
The command prints the final count and digest, which 'verdict list --digest PREFIX'
gives again at any later time.` + orderExitCodes,
		Example: `  verdict seal batch/2027-01-07/
  verdict seal --all    # before a move to another cluster`,
	})
}

func newRetireCommand() *cobra.Command {
	o := orderOptions{retire: true}
	cmd := o.command(&cobra.Command{
		Use:   "retire [--yes] {PREFIX | --before NAME PREFIX | --slot NAME | --all}",
		Short: "Delete slots for ever, so that none of them can be won again",
		Long: `Delete slots for ever, so that none of them can be won again.

The names are sealed first. Every one of them then gets 410, "retired": it is no
longer known whether it was decided, or who won. The space comes back within about
two minutes. To keep the decisions, run 'verdict seal' and 'verdict export' first.` + orderExitCodes,
		Example: `  verdict retire batch/2026-01-07/
  verdict retire --before invoice/000500 invoice/
  verdict retire --slot payment/42`,
	})
	cmd.Flags().StringVar(&o.before, "before", "", "only the names under PREFIX whose bytes sort before this whole `NAME`; a/10 sorts before a/9")
	// --fixed-width lets a bound such as invoice/500000 pass. It is off since invoice/1000000 would be retired too. Give it
	// only if the numbers never get more digits (journal/bugs/byte-order-retired-later-numbers.md).
	cmd.Flags().BoolVar(&o.fixedWidth, "fixed-width", false, "with --before, the numbers in the names never get more digits than in NAME, though it has no leading zero")
	cmd.Flags().BoolVar(&o.slot, "slot", false, "the argument is the name of one slot, and no prefix")
	cmd.MarkFlagsMutuallyExclusive("before", "slot", "all")
	return cmd
}

func (o *orderOptions) command(cmd *cobra.Command) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction, cmd.RunE = cobra.MaximumNArgs(1), cobra.NoFileCompletions, o.run
	// --all keeps a forgotten client from deciding anything here. It is off, and no empty prefix stands for it, since it closes
	// the cluster for ever. Give it before a move to another cluster (journal/closing-the-books.md).
	cmd.Flags().BoolVar(&o.all, "all", false, "every slot of the cluster")
	cmd.Flags().BoolVar(&o.yes, "yes", false, "do not ask for confirmation")
	cmd.Flags().BoolVar(&o.json, "json", false, "print the receipt as JSON")
	o.timeout = 30 * time.Second // to outlast a restart
	o.addFlags(cmd)
	return cmd
}

func (o *orderOptions) order(cmd *cobra.Command, args []string) (retention.Order, error) {
	query := url.Values{"prefix": args}
	switch {
	case o.fixedWidth && !cmd.Flags().Changed("before"):
		return retention.Order{}, usagef("--fixed-width goes with --before")
	case o.all && len(args) == 0:
		query = url.Values{"all": {"true"}}
	case o.slot && len(args) == 1:
		query = url.Values{"name": args}
	case o.all || len(args) == 0 || args[0] == "":
		return retention.Order{}, usagef("give either a PREFIX that is not empty, or --all for the whole cluster")
	case cmd.Flags().Changed("before"):
		if query.Set("before", o.before); o.fixedWidth {
			query.Set("fixed_width", "true")
		}
	}
	order, err := admin.ParseOrder(query, o.retire)
	if err != nil {
		return order, exit(exitUsage, err)
	}
	return order, nil
}

func (o *orderOptions) run(cmd *cobra.Command, args []string) error {
	order, err := o.order(cmd, args)
	if err != nil {
		return err
	}
	cluster, err := o.admin()
	if err != nil {
		return err
	}
	warning := "Once they are sealed, nothing more can ever be decided there."
	if o.retire {
		if err := cluster.CheckWhole(cmd.Context(), order.Span.Span); err != nil { // nodes refuse it too, but only after the question
			return err
		}
		warning = "To retire them deletes their decisions, and cannot be undone."
	}
	if err := showAndConfirm(cmd, cluster, order.Span, warning, o.yes); err != nil {
		return err
	}
	receipt, err := carry(cmd, cluster, order)
	if err != nil {
		return err
	}
	text := fmt.Sprintf("Retired %v.\n", order.Span)
	if !o.retire {
		text = fmt.Sprintln(receipt.Tally)
		cmd.PrintErrf("Sealed %v.\n", order.Span)
	}
	if receipt.PartlyRetired {
		cmd.PrintErrln("Some or all of them were retired already. The count and digest leave out whatever those had decided.")
	}
	return printAs(cmd.OutOrStdout(), o.json, receipt, text)
}

func carry(cmd *cobra.Command, cluster *admin.Client, order retention.Order) (retention.Receipt, error) {
	meter := newMeter(cmd)
	defer meter.clear()
	return cluster.Carry(cmd.Context(), order, func(p retention.Progress) {
		meter.set(int64(p.Done), int64(max(p.Groups, 1)), fmt.Sprintf("%s: %d of %d groups. %s", p.Step, p.Done, p.Groups, p.Trouble))
	})
}

// showAndConfirm says how many slots a command is about to close, and asks unless the user has confirmed already.
func showAndConfirm(cmd *cobra.Command, cluster *admin.Client, span stream.Span, warning string, confirmed bool) error {
	size, err := cluster.Estimate(cmd.Context(), span)
	if err != nil {
		return fmt.Errorf("nothing was done, for the slots cannot be counted: %w", err)
	}
	cmd.PrintErrf("Cluster %s holds about %d slots for %v.\n%s\n", cluster.Cluster, size.Records, span, warning)
	if confirmed {
		return nil
	}
	return confirm(cmd, `"yes"`, "yes")
}

func newBooksCommand() *cobra.Command {
	var nodes endpoints
	var asJSON bool
	cmd := &cobra.Command{
		Use:               "books",
		Short:             "List every seal with its count and digest, every retirement, and the retention rules",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			if err := cluster.Settle(cmd.Context()); err != nil {
				return err
			}
			all, err := cluster.Books(cmd.Context())
			if err != nil {
				return err
			}
			return printReport(cmd.OutOrStdout(), asJSON, all, all.String())
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print them as JSON")
	nodes.addFlags(cmd)
	return cmd
}
