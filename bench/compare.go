package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// contender is a system, and a way to talk to it.
type contender struct {
	name    string
	command []string // takes a workload and the flags of `verdict bench`
}

type comparison struct {
	workloads []string
	only      []string
	binaries  map[string]string
	rounds    int
	cpus, dir string
	plain     bool
}

func newCompareCommand() *cobra.Command {
	var c comparison
	cmd := &cobra.Command{
		Use:   "compare",
		Short: "Run etcd and Verdict in turn on this machine, and report",
		Long: `Run each workload on etcd and on Verdict in turn, each time on a fresh cluster,
and then print the table of ratios and draw the plots. Runs add to those that are
already in the directory. With the defaults it takes under ten minutes.

Both systems run as they are deployed: mutual TLS, one core for each node, and
callers that retry. That needs Linux and at least six cores; twelve are better.`,
		Example: `  go run . compare --cpus 0-11
  go run . compare --workloads peak --binary baseline=/tmp/verdict-baseline`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := c.run(cmd); err != nil {
				return err
			}
			return report(cmd, c.dir)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&c.workloads, "workloads", []string{"peak:12s", "peak-kill:15s", "flat-out:6s"}, "built-in workloads or files, each with a length after a colon or else its own")
	flags.StringToStringVar(&c.binaries, "binary", nil, "also run another Verdict, as `NAME=PATH`; the name verdict replaces the build of this tree")
	flags.StringSliceVar(&c.only, "only", nil, "run only these of etcd, verdict-http, verdict-go, NAME-http and NAME-go")
	flags.IntVar(&c.rounds, "rounds", 3, "how many times to run each")
	// --plain compares the two with cores to spare: a p99 of 11 ms for etcd, against 3,100 as deployed. It is off since that
	// hides what users meet. Give it to repeat the figures of journal/measuring.md.
	flags.BoolVar(&c.plain, "plain", false, "run without TLS on shared cores, and use a lean HTTP/1.1 client")
	flags.StringVar(&c.cpus, "cpus", "", "pin the nodes and the load generator together to these cores, as taskset's `LIST`")
	flags.StringVar(&c.dir, "dir", "out", "where the results go, and the clusters' data meanwhile")
	return cmd
}

func (c *comparison) run(cmd *cobra.Command) error {
	ctx, stop := untilInterrupted(cmd)
	defer stop()
	if err := os.MkdirAll(c.dir, 0o755); err != nil {
		return err
	}
	contenders, err := c.contenders(ctx)
	if err != nil {
		return err
	}
	for round := 1; round <= c.rounds; round++ {
		for _, workload := range c.workloads {
			for _, who := range contenders {
				output, err := c.measure(ctx, who, workload)
				if err != nil && who.name == etcdName && ctx.Err() == nil {
					// On one core it may be so far behind that it has no leader to kill. The table counts its runs.
					cmd.PrintErrf("round %d of %d, %s on %s FAILED, and is left out: %v\n", round, c.rounds, workload, who.name, err)
					continue
				}
				if err != nil {
					return fmt.Errorf("%s on %s: %w", workload, who.name, err)
				}
				r, err := saveRun(c.dir, who.name, output)
				if err != nil {
					return err
				}
				cmd.PrintErrf("round %d of %d, %s on %s: %.0f decisions a second, p99 %v ms\n",
					round, c.rounds, r.Workload, who.name, r.DecisionsPerSecond, r.Proposals.P99)
			}
		}
		// Nobody always runs in the wake of the same other.
		slices.Reverse(contenders)
	}
	return nil
}

func (c *comparison) contenders(ctx context.Context) ([]contender, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	binaries := map[string]string{}
	maps.Copy(binaries, c.binaries)
	if binaries[verdictName] == "" {
		if binaries[verdictName], err = buildVerdict(ctx, c.dir); err != nil {
			return nil, err
		}
	}
	all := []contender{{etcdName, []string{self, "drive-etcd"}}}
	for _, name := range slices.Sorted(maps.Keys(binaries)) {
		// Over HTTP all versions meet one generator. The Go client is part of a version.
		all = append(all,
			contender{name + overHTTP, []string{binaries[verdictName], "bench", "--binary", binaries[name]}},
			contender{name + overGo, []string{binaries[name], "bench", "--go-client"}})
	}
	for _, name := range c.only {
		if !slices.ContainsFunc(all, func(who contender) bool { return who.name == name }) {
			return nil, fmt.Errorf("--only: nobody is called %s; see --help", name)
		}
	}
	return slices.DeleteFunc(all, func(who contender) bool { return len(c.only) > 0 && !slices.Contains(c.only, who.name) }), nil
}

// buildVerdict builds in Verdict's own module, so that etcd has no say in the
// versions of its dependencies.
func buildVerdict(ctx context.Context, dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "verdict"))
	if err != nil {
		return "", err
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", binary, "./cmd/verdict").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build Verdict: %w\n%sRun this in bench/, or give --binary verdict=PATH", err, output)
	}
	return binary, nil
}

// measure makes one run in a process of its own, and returns its report.
func (c *comparison) measure(ctx context.Context, who contender, workload string) ([]byte, error) {
	workload, length, _ := strings.Cut(workload, ":")
	args := slices.Concat(who.command, []string{workload, "--json", "--data", c.dir, "--duration", cmp.Or(length, "0")})
	if !c.plain {
		args = append(args, "--deployed")
	}
	if c.cpus != "" {
		args = slices.Concat([]string{"taskset", "--cpu-list", c.cpus}, args)
	}
	syscall.Sync() // or this run's flushes would wait behind the last one's writes
	var stderr strings.Builder
	run := exec.CommandContext(ctx, args[0], args[1:]...)
	run.Stderr = &stderr
	run.Cancel = func() error { return run.Process.Signal(syscall.SIGTERM) }
	output, err := run.Output()
	if err == nil {
		err = ctx.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("%w\n%s", err, &stderr)
	}
	return output, nil
}
