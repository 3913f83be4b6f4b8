package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/verdict-project/verdict/internal/archive"
	"github.com/verdict-project/verdict/internal/backup"
	"github.com/verdict-project/verdict/internal/process"
)

type backupOptions struct {
	endpoints
	encryptTo []string
	share     shareFlag
	once      bool
	metrics   string
}

func newBackupCommand() *cobra.Command {
	var o backupOptions
	cmd := &cobra.Command{
		Use:   "backup ARCHIVE",
		Short: "Keep a folder or a bucket up to date with every decision, until stopped",
		Long: `Write every decision, seal, retirement and retention rule to ARCHIVE, old and
new, and stay a second or two behind the cluster. It needs an administrator's rights.

ARCHIVE is a folder, or s3://BUCKET/PREFIX with AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID
and AWS_SECRET_ACCESS_KEY. Its files never change, so rsync or cp may copy it at
any moment. The command may be killed or lose power at any moment too: run it
again, and it goes on. It waits out any outage of the cluster or of S3.

The files have the winners' keys, and keep the values of slots that are retired
later: see docs/backup.md. 'verdict restore' makes a new cluster of them.

Exit codes:
  0  stopped, or with --until-complete up to date
  1  ARCHIVE is in use, damaged, full, of another cluster or key; or a right is lacking
  4  with --until-complete, stopped before that`,
		Example: `  verdict backup /backups/verdict
  verdict backup --encrypt-to key.pub s3://backups/verdict
  verdict backup status --max-lag 1m /backups/verdict`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return o.run(cmd, args[0]) },
	}
	// --until-complete makes a backup a job that ends. It is off since a restore loses all that was decided after the last run.
	// Give it where nothing can run all the time, or for a last copy of a sealed cluster (journal/continuous-backup.md).
	cmd.Flags().BoolVar(&o.once, "until-complete", false, "exit once ARCHIVE has all that was decided and sealed before the start")
	// --metrics-listen lets Prometheus alert on lag. It is off since it opens a port, in plain text, and gains no speed. Give it
	// unless something runs 'verdict backup status' on the far copy (journal/continuous-backup.md).
	cmd.Flags().StringVar(&o.metrics, "metrics-listen", "", "serve /metrics, with the time up to which ARCHIVE is complete, on `HOST:PORT`")
	// --encrypt-to gains no speed, and is off since it needs a key that somebody keeps. Give it unless the storage is guarded like the cluster.
	cmd.Flags().StringArrayVar(&o.encryptTo, "encrypt-to", nil, "encrypt to a post-quantum public `KEY` of age, or to those in a file; may be repeated")
	o.share.addTo(cmd)
	o.addClusterFlags(cmd)
	cmd.AddCommand(
		newBackupCheckCommand("status", "Say up to when a backup is complete, from its files' names and headers", backup.Folder.Status),
		newBackupCheckCommand("verify", "Check every byte of a backup, and say up to when it is complete", backup.Folder.Verify))
	return cmd
}

func (o *backupOptions) run(cmd *cobra.Command, dir string) error {
	process.OutliveLogReader()
	folder, err := identityFlag(nil).open(dir)
	if err != nil {
		return err
	}
	keys, err := archive.ReadKeys(o.encryptTo, nil)
	if err != nil {
		return usagef("--encrypt-to: %v", err)
	}
	counting, warning := rate.Sometimes{Interval: 10 * time.Second}, rate.Sometimes{Interval: 10 * time.Second}
	waiting := func(why string) { warning.Do(func() { cmd.PrintErrln("Waiting, and nothing is skipped:", why) }) }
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
	if !archive.IsS3(dir) && o.share.Index == 0 {
		unlock, err := backup.Lock(dir)
		if err != nil {
			return err
		}
		defer unlock()
	}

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
	var total atomic.Int64
	segments, caughtUp := 0, false
	count := func() { cmd.PrintErrf("Catching up: %d decisions so far.\n", total.Load()) }
	source, err := backup.Of(cmd.Context(), cluster, feed.WatchBatches, waiting)
	if err != nil && cmd.Context().Err() != nil && !o.once {
		return nil
	} else if err != nil {
		return err
	}
	err = backup.Backup{
		Folder: folder, Source: source, EncryptTo: keys, Share: o.share.Share, UntilComplete: o.once, Waiting: waiting,
		Warn: func(what string) { cmd.PrintErrln("Warning:", what) },
		Copied: func(decisions int) {
			written.Add(float64(decisions))
			total.Add(int64(decisions))
			counting.Do(count)
		},
		Saved: func(complete time.Time, decisions int) {
			completeAt.Set(float64(max(complete.UnixMilli(), 0)) / 1000)
			written.Add(float64(decisions))
			switch total.Add(int64(decisions)); {
			case segments == 0 || caughtUp:
			case complete.Equal(latest):
				counting.Do(count)
			default:
				caughtUp = true
				cmd.PrintErrf("Caught up, after %d decisions.\n", total.Load())
			}
			latest, segments = complete, segments+1
		},
	}.Run(cmd.Context())
	if !latest.IsZero() && !errors.Is(err, backup.ErrDamaged) {
		cmd.PrintErrf("%s is complete up to %s.\n", dir, backup.Stamp(latest))
	}
	if err == nil && o.share.Index > 0 {
		cmd.PrintErrf("The tables of share %s are written. Share 1/%d says when the backup is complete.\n", &o.share, o.share.Among)
	} else if errors.Is(err, backup.ErrStopped) {
		return exit(exitUnknown, err)
	}
	return err
}

func newBackupCheckCommand(name, short string, check func(backup.Folder, context.Context) (backup.Report, error)) *cobra.Command {
	var asJSON bool
	var identities identityFlag
	var maxLag time.Duration
	cmd := &cobra.Command{
		Use:   name + " [--max-lag DURATION] ARCHIVE",
		Short: short,
		Long: short + `.

ARCHIVE may be a copy, or that of a running backup. No cluster is needed. Both
status and verify find a missing table, or a segment that is missing before the last.
Only verify finds every file that is damaged. Without --identity, it holds an
encrypted backup only to its checksums.

Exit codes:
  0  it has every decision that a client was told before the time that is printed
  1  ARCHIVE cannot be read or decrypted, or holds no backup
  3  it is damaged, has never been complete, or is further behind than --max-lag`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if maxLag <= 0 && cmd.Flags().Changed("max-lag") {
				return usagef("--max-lag must be more than zero")
			}
			folder, err := identities.open(args[0])
			if err != nil {
				return err
			}
			began := time.Now()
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
	identities.addTo(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	return cmd
}

// identityFlag has the files of private keys.
type identityFlag []string

func (f *identityFlag) addTo(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(f), "identity", nil, "decrypt with the private keys of age in `FILE`; may be repeated")
}

func (f identityFlag) open(location string) (folder backup.Folder, err error) {
	if folder.Keys, err = archive.ReadKeys(nil, f); err != nil {
		return folder, usagef("--identity: %v", err)
	} else if folder.Archive, err = archive.Open(location); err != nil {
		return folder, usagef("%v", err)
	}
	return folder, nil
}

// shareFlag spreads the tables over several machines, and so gains as many times the speed if the nodes and the storage keep up.
// It is off since it needs those machines. Give it once one machine's cores or link are full (journal/backup-by-tables.md).
type shareFlag struct{ backup.Share }

func (f *shareFlag) addTo(cmd *cobra.Command) {
	cmd.Flags().Var(f, "share", "be copy K of N, as in 2/5, which take the groups' tables in turn; copy 1 does all else too")
}

func (f *shareFlag) Type() string { return "K/N" }

func (f *shareFlag) String() string {
	if f.Among == 0 {
		return ""
	}
	return fmt.Sprint(f.Index+1, "/", f.Among)
}

func (f *shareFlag) Set(text string) error {
	var k int
	_, _ = fmt.Sscanf(text, "%d/%d", &k, &f.Among) // what it could not read does not come out the same
	if f.Index = k - 1; k < 1 || k > f.Among || f.String() != text {
		return errors.New("write K/N, with K from 1 to N")
	}
	return nil
}
