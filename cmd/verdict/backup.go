package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/backup"
	"github.com/verdict-project/verdict/internal/process"
)

type backupOptions struct {
	endpoints
	once    bool
	metrics string
}

func newBackupCommand() *cobra.Command {
	var o backupOptions
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Keep a folder up to date with every decision, until stopped",
		Long: `Write every decision, seal, retirement and retention rule to DIR, old and new,
and stay a second or two behind the cluster. It needs an administrator's rights.

DIR holds checksummed segments that never change, so rsync or cp may copy it at
any moment. The command may be killed or lose power at any moment too: run it
again, and it goes on. It waits out any outage of the cluster.

The segments have the winners' keys, and keep the values of slots that are retired
later: see docs/backup.md. 'verdict restore' makes a new cluster of them.

Exit codes:
  0  stopped, or with --until-complete up to date
  1  DIR is in use, damaged, full, or of another cluster; or the right is lacking
  4  with --until-complete, stopped before that`,
		Example: `  verdict backup /backups/verdict
  verdict backup status --max-lag 1m /backups/verdict`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	// --until-complete makes a backup a job that ends. It is off since a restore loses all that was decided after the last run.
	// Give it where nothing can run all the time, or for a last copy of a sealed cluster (journal/continuous-backup.md).
	cmd.Flags().BoolVar(&o.once, "until-complete", false, "exit once DIR has all that was decided and sealed before the start")
	// --metrics-listen lets Prometheus alert on lag. It is off since it opens a port, in plain text, and gains no speed. Give it
	// unless something runs 'verdict backup status' on the far copy (journal/continuous-backup.md).
	cmd.Flags().StringVar(&o.metrics, "metrics-listen", "", "serve /metrics, with the time up to which DIR is complete, on `HOST:PORT`")
	o.addClusterFlags(cmd)
	cmd.AddCommand(
		newBackupCheckCommand("status", "Say up to when a backup is complete, from its segments' names and headers", backup.Folder.Status),
		newBackupCheckCommand("verify", "Check every byte of a backup, and say up to when it is complete", backup.Folder.Verify))
	return cmd
}

func (o *backupOptions) run(cmd *cobra.Command, dir string) error {
	process.OutliveLogReader()
	cluster, err := o.admin()
	if err == nil && cluster.Cluster == "" {
		_, err = cluster.Map(cmd.Context()) // which tells the id of 'verdict dev'
	}
	if err != nil {
		return err
	}
	feed, err := o.client()
	if err != nil {
		return err
	}
	defer feed.Close()
	unlock, err := backup.Lock(dir)
	if err != nil {
		return err
	}
	defer unlock()

	registry := prometheus.NewRegistry()
	completeAt := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "verdict_backup_complete_timestamp_seconds", Help: "The folder durably has every decision from before this time; 0 until it first has.",
	})
	written := promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "verdict_backup_decisions_total", Help: "Decisions written, repeats included."})
	if o.metrics != "" {
		listener, err := net.Listen("tcp", o.metrics)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		web := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadTimeout: time.Minute, WriteTimeout: time.Minute}
		defer web.Close()
		go func() { _ = web.Serve(listener) }() // it ends with the command
	}

	var latest time.Time
	total, segments, caughtUp := 0, 0, false
	counting, warning := rate.Sometimes{Interval: 10 * time.Second}, rate.Sometimes{Interval: 10 * time.Second}
	err = backup.Backup{
		Folder: backup.At(dir), UntilComplete: o.once,
		Source:  backup.Source{Cluster: cluster.Cluster, Watch: feed.WatchBatches, Books: cluster.Books, Inspect: cluster.Inspect, Reach: backup.ReachIn(cluster)},
		Waiting: func(why string) { warning.Do(func() { cmd.PrintErrln("Waiting, and nothing is skipped:", why) }) },
		Saved: func(complete time.Time, decisions int) {
			completeAt.Set(float64(max(complete.UnixMilli(), 0)) / 1000)
			written.Add(float64(decisions))
			switch total += decisions; {
			case segments == 0 || caughtUp:
			case complete.Equal(latest):
				counting.Do(func() { cmd.PrintErrf("Catching up: %d decisions so far.\n", total) })
			default:
				caughtUp = true
				cmd.PrintErrf("Caught up, after %d decisions.\n", total)
			}
			latest, segments = complete, segments+1
		},
	}.Run(cmd.Context())
	if !latest.IsZero() && !errors.Is(err, backup.ErrDamaged) {
		cmd.PrintErrf("%s is complete up to %s.\n", dir, backup.Stamp(latest))
	}
	if errors.Is(err, backup.ErrStopped) {
		return exit(exitUnknown, err)
	}
	return err
}

func newBackupCheckCommand(name, short string, check func(backup.Folder, context.Context) (backup.Report, error)) *cobra.Command {
	var asJSON bool
	var maxLag time.Duration
	cmd := &cobra.Command{
		Use:   name + " [--max-lag DURATION] DIR",
		Short: short,
		Long: short + `.

DIR may be a copy, or the folder of a running backup. No cluster is needed. Both
status and verify find a segment that is missing before the last. Only verify
finds every segment that is cut or damaged.

Exit codes:
  0  it has every decision that a client was told before the time that is printed
  1  DIR cannot be read, or holds no backup
  3  it is damaged, has never been complete, or is further behind than --max-lag`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if maxLag <= 0 && cmd.Flags().Changed("max-lag") {
				return usagef("--max-lag must be more than zero")
			}
			folder, began := backup.At(args[0]), time.Now()
			report, err := check(folder, cmd.Context())
			if err == nil {
				err = folder.CheckFound(report)
			}
			if err == nil {
				err = printAs(cmd.OutOrStdout(), asJSON, report, report.String())
			}
			switch lag := began.Sub(report.Complete); {
			case err != nil:
				return err
			case report.Damage != nil || report.Complete.IsZero():
				return exit(exitNo, nil)
			case maxLag > 0 && lag > maxLag:
				return exit(exitNo, fmt.Errorf("the backup is %v behind", lag.Round(time.Millisecond)))
			}
			return nil
		},
	}
	cmd.Flags().DurationVar(&maxLag, "max-lag", 0, "exit 3 if the backup is further behind this machine's clock than `DURATION`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	return cmd
}
