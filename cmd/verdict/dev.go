package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// devPort is the first node's port, where the other commands look by default.
const devPort = access.DevPort

// devPatience is how long dev waits before it says why. Nodes in a directory that was copied wait for an operator.
const devPatience = 10 * time.Second

func newDevCommand() *cobra.Command {
	var cfg local.Config
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine, until Ctrl-C",
		Long: `Run a cluster of real node processes on loopback, until Ctrl-C. Its data is kept
for the next run; delete the directory to start afresh. Kill a node or two, and
decisions go on.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := adoptKept(cmd, &cfg); err != nil {
				return err
			}
			if err := checkDev(cfg); err != nil {
				return err
			}
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			return runDev(cmd, cfg)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Nodes, "nodes", 5, "how many nodes to run")
	flags.IntVar(&cfg.Groups, "groups", topology.DefaultGroups, "how many groups the slots are spread over")
	flags.IntVar(&cfg.FirstPort, "port", devPort, "the first node's port; each node takes two")
	flags.StringVar(&cfg.Dir, "data", ".verdict", "the `DIR` for the cluster file, and the nodes' data and logs")
	cmd.MarkFlagDirname("data")
	return cmd
}

// adoptKept gives cfg the shape of the cluster that an earlier run left, if any.
func adoptKept(cmd *cobra.Command, cfg *local.Config) error {
	kept, err := topology.Load(filepath.Join(cfg.Dir, "cluster.yaml"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w; to start afresh, delete %s", err, cfg.Dir)
	}
	first, err := net.ResolveTCPAddr("tcp", kept.Nodes[0].Address)
	if err != nil {
		return err
	}
	for _, setting := range []struct {
		flag  string
		value *int
		kept  int
	}{{"nodes", &cfg.Nodes, len(kept.Nodes)}, {"groups", &cfg.Groups, len(kept.Groups)}, {"port", &cfg.FirstPort, first.Port}} {
		if cmd.Flags().Changed(setting.flag) && *setting.value != setting.kept {
			return fmt.Errorf("%s holds a cluster made with --%s %d, not %d; leave the flag out, choose another --data, or delete that directory and its decisions",
				cfg.Dir, setting.flag, setting.kept, *setting.value)
		}
		*setting.value = setting.kept
	}
	return nil
}

func checkDev(cfg local.Config) error {
	end := cfg.FirstPort + 2*cfg.Nodes
	switch {
	case cfg.Nodes < topology.MinNodes || cfg.Nodes > topology.MaxNodes:
		return usagef("--nodes is %d to %d, not %d", topology.MinNodes, topology.MaxNodes, cfg.Nodes)
	case cfg.Groups < 1 || cfg.Groups > topology.MaxGroups:
		return usagef("--groups is 1 to %d, not %d", topology.MaxGroups, cfg.Groups)
	case cfg.FirstPort < 1 || end > 1<<16:
		return usagef("--port %d leaves no room for %d ports", cfg.FirstPort, 2*cfg.Nodes)
	}
	// The nodes would find out too, but meanwhile another cluster's could say "ready".
	for port := cfg.FirstPort; port < end; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return fmt.Errorf("%w; is 'verdict dev' running already? For a second cluster, give another --port and --data", err)
		}
		listener.Close()
	}
	return nil
}

func runDev(cmd *cobra.Command, cfg local.Config) error {
	ctx := untilGoRunEnds(cmd.Context())
	cluster, err := local.New(cfg)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if cluster.HasLostAllData() {
		return fmt.Errorf("%s holds the file of a cluster that has run, and none of its data; to start afresh, delete that directory", cfg.Dir)
	}
	cmd.PrintErrf("Starting %d nodes with %d groups; data and logs are in %s\n", cfg.Nodes, cfg.Groups, cfg.Dir)
	slow := time.AfterFunc(devPatience, func() {
		if why := cluster.Nodes[0].Ready(ctx); why != nil {
			cmd.PrintErrf("Not ready yet: %v\nTo start afresh instead, stop this and delete %s.\n", why, cfg.Dir)
		}
	})
	err = cluster.Start(ctx)
	if slow.Stop(); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	printWelcome(cmd, cluster)

	exited := make(chan *local.Node, len(cluster.Nodes))
	for _, n := range cluster.Nodes {
		go func() { <-n.Exited(); exited <- n }()
	}
	for range cluster.Nodes {
		select {
		case n := <-exited:
			cmd.PrintErrf("Node %s has exited; see %s. To bring it back:\n  %s\n", n.Name, n.Log, n.StateVariable()+" "+strings.Join(n.Command, " "))
		case <-ctx.Done():
			cmd.PrintErrln("Stopping")
			return cluster.Stop()
		}
	}
	return errors.New("every node has exited")
}

func printWelcome(cmd *cobra.Command, cluster *local.Cluster) {
	out, first := cmd.OutOrStdout(), cluster.Nodes[0].Addr
	for _, n := range cluster.Nodes {
		fmt.Fprintf(out, "  %-4s http://%s  pid %d\n", n.Name, n.Addr, n.PID())
	}
	propose := "verdict propose"
	if first != loopback(devPort) {
		propose += " --endpoints " + first + " --cluster-id " + cluster.ID()
	}
	fmt.Fprintf(out, "\nReady. Try these in another terminal; the first proposal wins, for ever:\n\n")
	fmt.Fprintf(out, "  curl -X PUT -d alice http://%s/v1/slots/batch/42/owner\n", first)
	fmt.Fprintf(out, "  %s batch/42/owner bob\n\n", propose)
	fmt.Fprintf(out, "Watch it at http://%s/status. Ctrl-C stops the cluster.\n", first)
}

// untilGoRunEnds returns a context that also ends when the parent process exits, if that is "go run", which passes
// no signal on to its child. The exit of any other parent is ignored, such as that of a shell which has put dev in
// the background.
func untilGoRunEnds(ctx context.Context) context.Context {
	parent := os.Getppid()
	if name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", parent)); string(name) != "go\n" {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for os.Getppid() == parent {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return ctx
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
