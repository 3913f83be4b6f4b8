package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// A contender is a system, and a way to lay it out and talk to it.
type contender struct {
	name, program string
	start         func(*site, context.Context, *local.Cluster) (putFunc, error)
	crash         syscall.Signal // ends all of a server's processes at once, with nothing saved
	// shards is the number of replica sets. Each is led from another node, so that no one core is the limit.
	shards int
	// Each shard has conns connections in the test peak, and pacedConns in the others. Up to batch calls share a round trip.
	conns, pacedConns, batch int
}

// peers have the settings of an earlier trial (journal/the-comparison-with-postgresql.md).
var peers = []contender{
	{"postgres-shards", "postgres", (*site).startPostgres, syscall.SIGQUIT, 5, 2, 1, 256},
	{"postgres", "postgres", (*site).startPostgres, syscall.SIGQUIT, 1, 4, 2, 512},
	{"postgres-plain", "postgres", (*site).startPostgres, syscall.SIGQUIT, 1, 32, 16, 1},
	{"valkey-shards", "valkey-server", (*site).startValkey, syscall.SIGKILL, 5, 2, 1, 256},
	{"valkey", "valkey-server", (*site).startValkey, syscall.SIGKILL, 1, 4, 1, 512},
}

const (
	verdictName = "verdict"
	testPeak    = "peak"
	testLatency = "latency"
	testKill    = "kill"
)

type comparison struct {
	tests, only   []string
	rates         []int
	binaries      map[string]string
	rounds, conns int
	warm, length  time.Duration
	dir, data     string
	coresEach     int
	cores         []int // the nodes'
}

func newCompareCommand() *cobra.Command {
	var c comparison
	cmd := &cobra.Command{
		Use:   "compare",
		Short: "Run Verdict, PostgreSQL and Valkey in turn on this machine, and report",
		Long: `Run each test on each contender in turn, each time on a fresh cluster, and then
report. Runs add to those that are already in the directory. The nodes take the
first of this process's cores, and the load has the rest.`,
		Example: `  taskset -c 0-11 go run . compare
  go run . compare --test peak --only verdict,old,postgres-shards --binary old=/tmp/verdict-0.3.0`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := c.run(cmd); err != nil {
				return err
			}
			return report(cmd.OutOrStdout(), c.dir)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&c.tests, "test", []string{testPeak, testLatency, testKill}, "the tests to run")
	flags.IntSliceVar(&c.rates, "rate", []int{3000, 30000, 60000}, "new names a second in latency; kill uses the first")
	flags.StringToStringVar(&c.binaries, "binary", nil, "also run another Verdict, as `NAME=PATH`; the name verdict replaces the build of this tree")
	flags.StringSliceVar(&c.only, "only", nil, "run only these of verdict, NAME, postgres-shards, postgres, postgres-plain, valkey-shards and valkey")
	flags.IntVar(&c.rounds, "rounds", 3, "how many times to run each")
	flags.IntVar(&c.conns, "conns", 0, "connections to each shard of PostgreSQL or Valkey (default each one's own)")
	flags.IntVar(&c.coresEach, "cores", 1, "cores for each node; the callers and Verdict's clients grow with them")
	flags.DurationVar(&c.warm, "warm", 2*time.Second, "load that is not counted")
	flags.DurationVar(&c.length, "length", 10*time.Second, "load that is counted")
	flags.StringVar(&c.dir, "dir", "out", "where the results go")
	flags.StringVar(&c.data, "data", "/var/tmp", "where the clusters live meanwhile: on a real disk, and open to every user")
	return cmd
}

// A trial is a test at one rate, which is 0 for peak.
type trial struct {
	Test string `json:"test"`
	Rate int    `json:"rate"`
}

func (c *comparison) trials() (all []trial, err error) {
	if len(c.rates) == 0 || slices.Min(c.rates) < 1 || c.length <= 0 || c.coresEach < 1 || c.warm < 0 || c.conns < 0 {
		return nil, errors.New("--rate, --length and --cores must be above zero, and --warm and --conns not below")
	}
	for _, test := range c.tests {
		rates, known := map[string][]int{testPeak: {0}, testLatency: c.rates, testKill: c.rates[:1]}[test]
		if !known {
			return nil, fmt.Errorf("--test is peak, latency or kill, not %q", test)
		}
		for _, rate := range rates {
			all = append(all, trial{test, rate})
		}
	}
	return all, nil
}

func (c *comparison) contenders(ctx context.Context) ([]contender, error) {
	binaries := map[string]string{verdictName: ""}
	maps.Copy(binaries, c.binaries)
	var all []contender
	for _, name := range slices.Sorted(maps.Keys(binaries)) {
		all = append(all, contender{name: name, program: binaries[name], crash: syscall.SIGKILL, shards: 1})
	}
	all = append(all, peers...)
	for _, name := range c.only {
		if !slices.ContainsFunc(all, func(who contender) bool { return who.name == name }) {
			return nil, fmt.Errorf("--only: nobody is called %s; see --help", name)
		}
	}
	all = slices.DeleteFunc(all, func(who contender) bool { return len(c.only) > 0 && !slices.Contains(c.only, who.name) })
	for i, who := range all {
		var err error
		if who.program == "" {
			all[i].program, err = buildVerdict(ctx, c.dir)
		} else {
			all[i].program, err = exec.LookPath(who.program)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w; README.md says what to install, and --only leaves a contender out", who.name, err)
		}
	}
	return all, nil
}

func (c *comparison) run(cmd *cobra.Command) error {
	ctx, stop := untilInterrupted(cmd)
	defer stop()
	trials, err := c.trials()
	if err != nil {
		return err
	}
	contenders, err := c.contenders(ctx)
	if err != nil {
		return err
	}
	if c.cores, err = local.SetAsideCores(nodes * c.coresEach); err != nil {
		return err
	}
	debug.SetGCPercent(400) // or the load's own collections would count as waits
	peaks := map[string]float64{}
	for round := 1; round <= c.rounds; round++ {
		for _, t := range trials {
			for _, who := range contenders {
				if peak, known := peaks[who.name]; known && float64(t.Rate) > peak {
					continue // its waits would only measure the length of the run
				}
				r, err := c.measure(ctx, who, t)
				if err == nil {
					err = saveRun(c.dir, r)
				}
				if err != nil {
					return fmt.Errorf("%s on %s: %w", t.Test, who.name, err)
				}
				if t.Test == testPeak {
					peaks[who.name] = r.PerSecond
				}
				cmd.PrintErrf("round %d, %s on %s: %.0f a second, p99 %v ms\n", round, t.Test, who.name, r.PerSecond, r.P99)
			}
		}
		slices.Reverse(contenders) // so that nobody always runs after the same other
	}
	return nil
}

// measure makes one run on a fresh cluster.
func (c *comparison) measure(ctx context.Context, who contender, t trial) (r run, err error) {
	if t.Test != testPeak {
		who.conns = who.pacedConns
	}
	who.conns = cmp.Or(c.conns, who.conns)
	data, err := filepath.Abs(c.data)
	if err != nil {
		return r, err
	}
	s := &site{contender: who, cores: c.cores, coresEach: c.coresEach}
	if s.dir, err = os.MkdirTemp(data, "verdict-compare-"); err != nil {
		return r, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); err = errors.Join(err, s.close()) }()
	put, err := s.open(ctx)
	if err != nil {
		return r, err
	}
	syscall.Sync() // or the run's flushes would wait behind the writes of its set-up

	d := newDriver(put, t, c.warm, c.length)
	d.callers *= c.coresEach
	watched := make(chan error, 1)
	var busy utilisation
	go func() {
		time.Sleep(c.warm)
		if t.Test == testKill {
			watched <- s.killAndRestart(c.length / 3)
		} else {
			watched <- busy.measure(c.cores, c.length)
		}
	}()
	r = d.run(ctx)
	err = errors.Join(<-watched, ctx.Err())
	r.Contender, r.LoadBusy, r.Micros = who.name, round(100*busy.load), round(1e6*busy.nodes/max(r.PerSecond, 1))
	if c.coresEach > 1 {
		r.Contender += fmt.Sprintf(", %d cores", c.coresEach)
	}
	return r, err
}
