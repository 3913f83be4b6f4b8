package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/retention"
)

func newRetentionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retention",
		Short: "Retire slots by rule, once the time in their names is old enough",
		Long: `Retire slots by rule, once the time in their names is old enough.

A rule goes by the time IN THE NAME, and not by when a slot was decided. It covers
the names in which PREFIX is directly followed by a date such as 2027-01-08 or
2027/01/08, which counts as the end of that day in UTC, by a UUIDv7, or by a ULID.
Any other name is kept for ever. Once a rule is set, no wrong clock makes it retire
a slot early.

With --yyyymmdd the rule goes by dates such as 20270108 instead. It then also takes
the serial number 20200101 for a date, so use it only where names hold no others.

'verdict status' shows the rules, and how far each has come.`,
		Example: `  verdict retention set batch/ 365d
  verdict retention unset batch/`,
	}
	cmd.AddCommand(newSetRetentionCommand(cmd.Long), newUnsetRetentionCommand())
	return cmd
}

func newSetRetentionCommand(long string) *cobra.Command {
	nodes := endpoints{timeout: 30 * time.Second}
	var yes, compact, bare bool
	cmd := &cobra.Command{
		Use:               "set [--yes] [--yyyymmdd] {PREFIX | --no-prefix} PERIOD",
		Short:             "Add, change or resume a rule; PERIOD is such as 365d, 12h or 90s",
		Long:              long,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			if bare {
				args = append([]string{""}, args...)
			}
			if len(args) != 2 || args[0] == "" && !bare { // more often a variable that was not set
				return usagef("give a PERIOD, after either a PREFIX that is not empty, or --no-prefix for names that begin with their time")
			}
			rule, err := parseRule(args[0], args[1])
			if err != nil {
				return exit(exitUsage, err)
			}
			rule.Compact = compact
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			warning := "The rule retires them at once, and then more as time passes. That deletes their decisions, and cannot be undone.\n" +
				"It goes by the date, UUIDv7 or ULID in each name, and not by when the slot was decided."
			confirm := func() error { return showAndConfirm(cmd, cluster, rule.Span(), warning, yes) }
			if rule, err = cluster.ConfirmRule(cmd.Context(), rule, confirm); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Slots under %q are kept for %s, by the time in their names.\n", rule.Prefix, admin.PeriodText(rule.Keep()))
			_, err = carry(cmd, cluster, retention.Order{Span: rule.Span(), Retire: true}) // the first step, which the rule would take by itself
			return err
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask for confirmation")
	cmd.Flags().BoolVar(&bare, "no-prefix", false, "in place of PREFIX: the rule is for names that begin with their time")
	// It lets a rule cover a common notation. It is off because an invoice numbered 20200101 would be deleted as old. Give it
	// where the eight digits after the prefix are always a date (journal/a-second-reading-of-sealing.md).
	cmd.Flags().BoolVar(&compact, "yyyymmdd", false, "go by dates such as 20270108, and by no other notation")
	nodes.addFlags(cmd)
	return cmd
}

// parseRule takes the first watermark from this machine's clock. The node lowers it to its own, or refuses it.
func parseRule(prefix, period string) (retention.Rule, error) {
	keep, err := time.ParseDuration(period)
	if digits, inDays := strings.CutSuffix(period, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16)
		keep = time.Duration(days) * 24 * time.Hour
	}
	if err != nil || keep%time.Second != 0 {
		return retention.Rule{}, fmt.Errorf("%q is no period of whole days, hours, minutes or seconds, such as 365d, 12h, 30m or 90s", period)
	}
	rule := retention.Rule{Prefix: prefix, KeepSeconds: int64(keep / time.Second), Watermark: time.Now().Add(-keep).Truncate(time.Millisecond)}
	return rule, rule.Check()
}

func newUnsetRetentionCommand() *cobra.Command {
	nodes := endpoints{timeout: 30 * time.Second}
	cmd := &cobra.Command{
		Use:               "unset PREFIX",
		Short:             "Remove a rule; what it has retired stays retired. Exits 3 if there is none",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := nodes.admin()
			if err != nil {
				return err
			}
			found, err := cluster.UnsetRule(cmd.Context(), args[0])
			if err == nil && !found { // after a slip in the prefix, the real rule would go on deleting
				return exit(exitNo, fmt.Errorf("there is no rule for %q; 'verdict books' lists the rules", args[0]))
			} else if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "The rule for %q is removed.\n", args[0])
			}
			return err
		},
	}
	nodes.addFlags(cmd)
	return cmd
}
