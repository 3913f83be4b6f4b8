package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/bench/etcd"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

func newServeEtcdCommand() *cobra.Command {
	var endpoints []string
	var self, dir, certificate string
	cmd := &cobra.Command{
		Use:   "serve-etcd --endpoints HOST:PORT,... --self HOST:PORT --data DIR",
		Short: "Run one etcd member, on default settings",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return etcd.Serve(endpoints, self, dir, certificate) },
	}
	cmd.Flags().StringSliceVar(&endpoints, "endpoints", nil, "where all members serve clients; each also takes PORT+1")
	cmd.Flags().StringVar(&self, "self", "", "which of the endpoints this member is")
	cmd.Flags().StringVar(&dir, "data", "", "this member's data directory")
	cmd.Flags().StringVar(&certificate, "certificate", "", "require mutual TLS, with this node's `FILE` from 'verdict certs'")
	for _, flag := range []string{"endpoints", "self", "data"} {
		cmd.MarkFlagRequired(flag)
	}
	return cmd
}

// etcdDriver is to etcd what `verdict bench` is to Verdict, with the same flags.
type etcdDriver struct {
	endpoints      []string
	dir            string
	overrides      workload.Overrides
	startAt        int64
	json, deployed bool
	ca, credential string
}

func newDriveEtcdCommand() *cobra.Command {
	var d etcdDriver
	cmd := &cobra.Command{
		Use:   "drive-etcd WORKLOAD",
		Short: "Run one workload on etcd, as 'verdict bench' does on Verdict",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := d.run(cmd, args[0])
			if err != nil {
				return err
			}
			if d.json {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), report)
			return err
		},
	}
	cmd.Flags().StringSliceVar(&d.endpoints, "endpoints", nil, "drive these running members, and leave the faults to you")
	cmd.Flags().StringVar(&d.dir, "data", ".", "the `DIR` under which a local cluster lives")
	cmd.Flags().Int64Var(&d.startAt, "start-at", 0, "start at this Unix time in `SECONDS`")
	cmd.Flags().BoolVar(&d.json, "json", false, "print the report as JSON")
	cmd.Flags().BoolVar(&d.deployed, "deployed", false, "persistent callers and, on a local cluster, mutual TLS and a core for each member")
	cmd.Flags().StringVar(&d.ca, "ca", "", "with --endpoints, speak TLS and trust the authority in `FILE`")
	cmd.Flags().StringVar(&d.credential, "credential", "", "the `FILE` with your certificate and key")
	d.overrides.AddFlags(cmd.Flags())
	return cmd
}

func (d *etcdDriver) run(cmd *cobra.Command, name string) (*load.Report, error) {
	ctx, stop := untilInterrupted(cmd)
	defer stop()
	w, err := workload.Open(name)
	if err == nil {
		err = d.overrides.Apply(w)
	}
	if err != nil {
		return nil, err
	}
	cfg := load.Config{Workload: w, Start: time.Unix(d.startAt, 0)}
	if d.deployed {
		cfg.Policy = load.Callers["persistent"]
	}
	if len(d.endpoints) > 0 {
		var as access.Client
		if d.ca != "" {
			if as, err = access.LoadClient(d.ca, d.credential); err != nil {
				return nil, err
			}
		}
		return etcd.Run(ctx, d.endpoints, as, cfg)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(d.dir, ".etcd-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	shape := local.Config{Dir: dir, TLS: d.deployed, Mutual: d.deployed}
	if d.deployed {
		if shape.Cores, err = local.SetAsideCores(w.Nodes); err != nil {
			return nil, err
		}
	}
	return etcd.RunLocal(ctx, []string{self, "serve-etcd"}, shape, cfg)
}
