package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/backup"
	"github.com/verdict-project/verdict/internal/cluster/topology"
)

type restoreOptions struct {
	endpoints
	backup.Restore
	identities identityFlag
	share      shareFlag
}

func newRestoreCommand() *cobra.Command {
	var o restoreOptions
	cmd := &cobra.Command{
		Use:   "restore ARCHIVE",
		Short: "Fill a new, closed cluster from a backup",
		Long: `Fill a new cluster from what 'verdict backup' wrote, or from a copy. ARCHIVE is a
folder, or s3://BUCKET/PREFIX.

Make the cluster with 'verdict init --for-restore', start it, and bootstrap it. It
may have any shape. It refuses every client until this command has exited 0 and
you have run 'verdict open'. With TLS, give it the same identities first, so that
the winners' retries still win.

Nothing is loaded before it has passed its checksum. Retirements are applied
first and seals last, and retention rules are left paused. If the command is
interrupted, run it again, from any machine: it goes on. It is faster with every
node among the --endpoints.

It prints the time after which decisions may be missing. The new cluster would
decide those slots a second time: see docs/backup.md before you open it.

Exit codes:
  0  the restore is whole; or, with a --share after the first, that share is loaded
  3  the backup is damaged, or some slots have two decisions
  4  incomplete, for a group or the cluster is unavailable`,
		Example: `  verdict restore /backups/verdict`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	// These two gain no speed. Each is off because it gives something up: the decisions of the damaged files, or the
	// retries of an identity. Give one only when the restore asks for it (journal/continuous-backup.md).
	cmd.Flags().BoolVar(&o.AcceptDamage, "accept-damage", false, "restore what is sound in a damaged backup, which is complete only up to the first damage")
	cmd.Flags().BoolVar(&o.Verbatim, "verbatim-keys", false, "with TLS, accept winners that are no identity of this cluster")
	o.identities.addTo(cmd)
	o.share.addTo(cmd)
	addUndatedFlag(cmd, &o.Undated)
	o.timeout = 30 * time.Second // to outlast a restart
	o.addFlags(cmd)
	return cmd
}

func (o *restoreOptions) run(cmd *cobra.Command, dir string) (err error) {
	if o.Share = o.share.Share; o.Share.Among > 1 && o.AcceptDamage {
		return usagef("--accept-damage needs one copy of the command to see all the damage: leave out --share")
	} else if o.Folder, err = o.identities.open(dir); err != nil {
		return err
	} else if o.Cluster, err = o.admin(); err != nil {
		return err
	}
	meter, total, first := newMeter(cmd), 0, true
	warning := rate.Sometimes{Interval: 10 * time.Second}
	o.Waiting = func(why string) {
		warning.Do(func() {
			meter.clear()
			cmd.PrintErrln("Waiting:", why)
		})
	}
	o.Verified = func(report backup.Report) {
		total = report.Decisions
		cmd.PrintErr(report)
	}
	o.Progress = func(done int) {
		if first && done > 0 {
			cmd.PrintErrf("An earlier run has loaded the first %d decisions.\n", done)
		}
		first = false
		meter.set(int64(done), int64(max(total, 1)), fmt.Sprintf("%d of %d decisions", done, total))
	}
	o.Differs = func(slot string) {
		meter.clear()
		fmt.Fprintln(cmd.OutOrStdout(), slot)
	}
	o.LeftOut = func(late admin.LateClaims) {
		meter.clear()
		cmd.PrintErr(late)
	}
	var state topology.Restore
	if o.Share.Index == 0 {
		state, err = o.Run(cmd.Context())
	} else {
		err = o.Help(cmd.Context())
	}
	switch meter.clear(); {
	case errors.Is(err, backup.ErrDamaged), errors.Is(err, backup.ErrConflict):
		return exit(exitNo, err)
	case err != nil && !first:
		return fmt.Errorf("%w\nThe restore is INCOMPLETE, and the cluster stays closed. Run the same command again to go on", err)
	case err != nil:
		return err
	case o.Share.Index > 0:
		cmd.PrintErrf("Share %s is loaded. Share 1/%d says when the restore is whole.\n", &o.share, o.Share.Among)
		return nil
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "%v\nAny retention rules are PAUSED: 'verdict books' lists them, and 'verdict retention set' starts one.\n", state)
	return err
}

func newOpenCommand() *cobra.Command {
	var o endpoints
	cmd := &cobra.Command{
		Use:   "open",
		Short: "Let clients into a restored or recovered cluster, for good",
		Long: `Let clients into a cluster whose 'verdict restore' has exited 0. After 'verdict
recover', it lets in the callers that do not name the cluster. That cannot be
undone. It is safe to run again.

First make sure that the old cluster has stopped for good, and 'verdict import'
what an export or your own records show it to have decided, and this one lacks.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := o.admin()
			if err != nil {
				return err
			}
			state, err := cluster.SetRestore(cmd.Context(), topology.Restore{Stage: topology.RestoreOpened})
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "Cluster %s is open. %v\n", cluster.Cluster, state)
			}
			return err
		},
	}
	o.addFlags(cmd)
	return cmd
}
