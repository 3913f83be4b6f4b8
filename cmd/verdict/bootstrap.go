package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/admin/bootstrap"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/store/evidence"
)

func newBootstrapCommand() *cobra.Command {
	var o bootstrapOptions
	cmd := &cobra.Command{
		Use:   "bootstrap --cluster FILE",
		Short: "Found a new cluster, once",
		Long: `Found a new cluster. Empty disks form no group by themselves, since they may be
those of a cluster that has lost its data. This command waits until every node
has started, records their disks in founders-ID.json beside the cluster file, lets
those disks form the groups, and exits 0 once every group has formed.

Keep that record with the cluster file. With it, the command is safe to interrupt
and to repeat, and never founds the cluster on other disks. On a cluster that
already runs it changes nothing, and only writes the record if there is none.
It also marks the cluster file, the credential's directory and this user's state
directory. Without the record it refuses if a mark or any node shows that the
cluster has been used. With none of those, it cannot tell a cluster whose every
machine was replaced from a new one.

With TLS it needs an administrator's credential.`,
		Example:           `  verdict bootstrap --cluster cluster.yaml --ca certs/ca.pem --credential certs/client-admin.pem`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := o.load()
			if err != nil {
				return err
			}
			b.KeepRecordBeside(o.clusterFile, o.dirsToMark()...)
			return o.run(cmd, b)
		},
	}
	o.addFlags(cmd)
	return cmd
}

type bootstrapOptions struct {
	clusterFile string
	timeout     time.Duration
	nodes       endpoints
}

func (o *bootstrapOptions) addFlags(cmd *cobra.Command) {
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&o.clusterFile, "cluster", "", "the cluster `FILE` that 'verdict init' printed; its directory must be writable")
	o.nodes.addCredentialFlags(cmd)
	cmd.Flags().DurationVar(&o.timeout, "timeout", 10*time.Minute, "how long to wait for the nodes")
	_ = cmd.MarkFlagFilename("cluster", "yaml", "yml") // fails only for a flag that does not exist
}

func (o *bootstrapOptions) load() (b bootstrap.Bootstrap, err error) {
	if o.clusterFile == "" {
		return b, usagef("--cluster is required")
	}
	if o.timeout <= 0 {
		return b, usagef("--timeout must be more than zero")
	}
	if b.Map, err = topology.Load(o.clusterFile); err != nil {
		return b, err
	}
	b.Access, err = o.nodes.credentials()
	return b, err
}

// dirsToMark returns those that may outlast both the nodes and a checkout of the cluster file.
func (o *bootstrapOptions) dirsToMark() []string {
	dirs := slices.DeleteFunc(evidence.StateDirs(), func(dir string) bool { return !evidence.CanKeepState("", dir) })
	if credential := o.nodes.settings().Credential; credential != "" {
		if file, err := filepath.EvalSymlinks(credential); err == nil { // a link may be new, and a pipe has no directory
			dirs = append(dirs, filepath.Dir(file))
		}
	}
	return dirs
}

func (o *bootstrapOptions) run(cmd *cobra.Command, b bootstrap.Bootstrap) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), o.timeout)
	defer cancel()
	due := time.Now().Add(time.Second)
	b.Waiting = func(why string) {
		if time.Now().After(due) {
			cmd.PrintErrln("Waiting:", why)
			due = time.Now().Add(5 * time.Second)
		}
	}
	founded, err := b.Run(ctx)
	if err != nil {
		return err
	}
	text := "Cluster %s was founded before, and is unchanged: all %d groups have formed. Keep the record, %s.\n"
	if founded {
		text = "Founded cluster %s: all %d groups have formed. Keep the record, %s.\n"
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), text, b.Map.Cluster, len(b.Map.Groups), b.Record)
	return err
}
