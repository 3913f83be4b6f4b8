package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/process"
)

type benchCommand struct {
	*cobra.Command
	endpoints endpoints
	config    load.BenchConfig
	overrides workload.Overrides
	local     local.Config
	startAt   int64
	callers   string
	cores     float64
	gap       time.Duration
	deployed  bool
	proxy     bool
	pin, json bool
}

const benchHelp = `Run a workload, check every answer, and report how long callers waited.

WORKLOAD is a file (see workloads/README.md), or one of the built-in ones:
  %s
The default is peak. Each run uses slots of its own, which stay for ever.

Without --endpoints, bench starts a cluster on this machine and applies the
workload's faults to it. With --endpoints the faults are yours to apply: bench
only reports on the five seconds after each one's time.

A wait counts from the request's planned start. Over plain HTTP a request goes
to a random endpoint, and on to another if the connection fails or is silent for
--patience. A refusal or a timeout is a miss, and counts as a wait of --timeout.

--callers persistent retries refusals too, waits 3 s for a node and 15 s in all,
and has at most 8,000 requests in flight; patient waits 10 s, with 16,000.
--deployed stands for --pin --http 2 --callers persistent and, on a local
cluster, mutual TLS. Flags given beside it take precedence.

Exit 0: no wrong answer. Exit 3: a wrong answer. Exit 4: --read-back or
--revisit got no answer for some slot, or was stopped before it had asked.`

func newBenchCommand() *cobra.Command {
	b := &benchCommand{}
	b.Command = &cobra.Command{
		Use:   "bench [WORKLOAD]",
		Short: "Measure a cluster under a workload, and check every answer",
		Long:  fmt.Sprintf(benchHelp, wrapList(workload.BuiltIn())),
		Example: `  verdict bench                                  # the planned peak, on five local nodes
  verdict bench surge --deployed --http 1.1      # mutual TLS, a core for each node, a stock client
  verdict bench peak-kill --go-client            # the same while a node dies and returns
  verdict bench flat-out --endpoints a:7400,b:7400,c:7400 --read-back`,
		Args: cobra.MaximumNArgs(1),
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			return workload.BuiltIn(), cobra.ShellCompDirectiveDefault
		},
		RunE: func(_ *cobra.Command, args []string) error {
			// The load's heap is tiny, so it would collect twenty times a second, and count that as the cluster's wait.
			defer runtime.KeepAlive(process.WarmBallast())
			return b.run(append(args, "peak")[0])
		},
	}
	flags := b.Flags()
	flags.StringVar(&b.endpoints.flag, "endpoints", "", "drive a running cluster through these nodes, as `HOST:PORT,...`")
	flags.DurationVar(&b.endpoints.timeout, "timeout", load.DefaultTimeout, "how long a request may take before it is a miss")
	flags.DurationVar(&b.config.Policy.Patience, "patience", load.DefaultPatience, "how long a plain HTTP request waits for one node")
	// These choose what is measured, and gain nothing else. They are off so that a plain run needs no certificates and few
	// cores. That hides what users meet, so give --deployed for any figure that is to be published (journal/measuring.md), and
	// --go-client or --proxy for those callers (journal/client-stream.md).
	flags.BoolVar(&b.config.GoClient, "go-client", false, "go through the Go client instead of plain HTTP")
	flags.BoolVar(&b.proxy, "proxy", false, "go through a 'verdict proxy' in front of a local cluster")
	flags.StringVar(&b.config.HTTP, "http", "", "the `CLIENT`: Go's own, offering HTTP 2 or only 1.1; frames, a cheap one of HTTP/2; or batch")
	flags.StringVar(&b.callers, "callers", "balancer", "how requests are retried: balancer, persistent or patient")
	flags.BoolVar(&b.deployed, "deployed", false, "measure as users run it: mutual TLS, small machines and a stock client")
	flags.BoolVar(&b.pin, "pin", false, "give each node of a local cluster one core, and the load the others")
	flags.Float64Var(&b.cores, "cores", 1, "how many cores each node is given; with under 1 the nodes share theirs; implies --pin")
	// --gap shows on one machine what a decision costs on separate ones, where batches are 2 ms apart. It is off since it
	// lengthens every wait. Give it to compare processor time (journal/the-comparison-with-postgresql.md).
	flags.DurationVar(&b.gap, "gap", 0, "keep the batches of each local node this far apart, as a slower network would")
	// --by-second shows whether an overload ends, and why not. It is off since each reading of the metrics costs a node some
	// milliseconds, which shows in a p99. Give it to study faults and overloads (journal/an-overload-ends-with-its-cause.md).
	flags.BoolVar(&b.config.BySecond, "by-second", false, "also report each second's waits, with the nodes' calls, retries, messages, collections and slowest sync")
	flags.IntVar(&b.config.Connections, "connections", 0, "with --http frames or --go-client, first open this many to each node, and spread the requests over them")
	// --pool spares nodes the handshakes of a crowd. It is off since most callers set no bound. Give it to see what one gains (journal/handshake-storms.md).
	flags.IntVar(&b.config.Pool, "pool", 0, "with --http 1.1, keep at most this many connections to each node")
	// --read-back shows a lost decision; there is no gain to measure. It is off since it lengthens the run. Give it if the
	// workload has faults (journal/fault-testing.md).
	flags.BoolVar(&b.config.ReadBack, "read-back", false, "end by reading every decided slot again")
	flags.StringVar(&b.config.Prefix, "prefix", "", "start every slot's name with this (default a random one)")
	flags.BoolVar(&b.overrides.Revisit, "revisit", false, "check the slots of the earlier run with this --prefix: all, or some at --rate")
	flags.Int64Var(&b.startAt, "start-at", 0, "start at this Unix time in `SECONDS`, to act in step with other machines")
	flags.BoolVar(&b.json, "json", false, "print the report as JSON")
	flags.StringVar(&b.local.Dir, "data", ".", "the `DIR` under which a local cluster lives; put it on a real disk")
	flags.IntVar(&b.local.Groups, "groups", 0, "how many groups a local cluster has (default that of init)")
	flags.StringVar(&b.local.Binary, "binary", "", "the `PATH` of the verdict that a local cluster runs (default this one)")
	// --tls alone shows the cost of TLS, which was 6 to 9% of the p99 (journal/who-may-decide.md).
	flags.BoolVar(&b.local.TLS, "tls", false, "give a local cluster TLS, and use a token")
	b.endpoints.addCredentialFlags(b.Command)
	b.overrides.AddFlags(flags)
	b.MarkFlagsMutuallyExclusive("gap", "endpoints")
	b.MarkFlagsMutuallyExclusive("gap", "binary") // an older one would ignore it
	b.MarkFlagsMutuallyExclusive("tls", "endpoints")
	b.MarkFlagsMutuallyExclusive("proxy", "endpoints")
	b.MarkFlagsMutuallyExclusive("proxy", "go-client")
	return b.Command
}

func (b *benchCommand) run(name string) error {
	if b.overrides.Revisit && (b.config.Prefix == "" || b.endpoints.flag == "") {
		return usagef("--revisit needs the --prefix and --endpoints of the earlier run")
	}
	w, err := workload.Open(name)
	if err == nil {
		err = b.overrides.Apply(w)
	}
	if err != nil {
		return exit(exitUsage, err)
	}
	if b.proxy && len(w.Regions) > 0 {
		return usagef("--proxy stands in no region; use --go-client, which it is built on")
	}
	if err := b.chooseConditions(); err != nil {
		return err
	}
	b.config.Workload, b.config.Start = w, time.Unix(b.startAt, 0)

	run := b.runLocal
	if b.endpoints.flag != "" {
		run = b.runRemote
	}
	meter := newMeter(b.Command)
	b.config.Progress = func(p load.Progress) { showLoad(meter, w, p) }
	report, err := run(b.Context())
	meter.clear()
	if report == nil {
		return err
	}
	return b.conclude(report, err)
}

// chooseConditions expands --deployed and --callers.
func (b *benchCommand) chooseConditions() error {
	given := b.Flags().Changed
	if b.deployed {
		b.local.TLS, b.local.Mutual = true, true
		b.pin, b.config.HTTP = b.pin || !given("pin"), cmp.Or(b.config.HTTP, "2")
		if !given("callers") {
			b.callers = "persistent"
		}
	}
	if b.pin = b.pin || given("cores"); !(b.cores > 0) || b.cores > 1 && b.cores != math.Trunc(b.cores) {
		return usagef("--cores is a whole number, or a fraction between 0 and 1, not %v", b.cores)
	}
	if b.gap != 0 && (b.gap < time.Millisecond || b.gap > 20*time.Millisecond) {
		return usagef("--gap is between 1ms and 20ms, not %v", b.gap)
	}
	if given("connections") && (b.config.Connections < 1 || b.config.HTTP != "frames" && !b.config.GoClient) {
		return usagef("--connections is 1 or more, and needs --http frames or --go-client")
	}
	if given("pool") && (b.config.Pool < 1 || b.config.HTTP != "1.1" || b.config.GoClient || b.proxy) {
		return usagef("--pool is 1 or more, and needs --http 1.1 without --go-client or --proxy")
	}
	if !slices.Contains([]string{"", "2", "1.1", "frames", "batch"}, b.config.HTTP) {
		return usagef("--http is 2, 1.1, frames or batch, not %q", b.config.HTTP)
	}
	policy, known := load.Callers[b.callers]
	if !known {
		return usagef("--callers is balancer, persistent or patient, not %q", b.callers)
	}
	if given("timeout") {
		policy.Timeout = b.endpoints.timeout
	}
	if given("patience") {
		policy.Patience = b.config.Policy.Patience
	}
	b.config.Policy = policy
	return nil
}

// conclude prints the report, and chooses the exit code.
func (b *benchCommand) conclude(report *load.Report, err error) error {
	err = errors.Join(err, printReport(b.OutOrStdout(), b.json, report, report.String()))
	switch back := report.ReadBack; {
	case report.Wrong.Count > 0:
		return exit(exitNo, errors.Join(fmt.Errorf("%d wrong answers", report.Wrong.Count), err))
	case err == nil && back != nil && back.Unchanged < back.Slots:
		return exit(exitUnknown, fmt.Errorf("%d slots could not be read back", back.Slots-back.Unchanged))
	case err == nil && b.overrides.Revisit && b.unvisited(report) > 0:
		return exit(exitUnknown, fmt.Errorf("%d slots could not be revisited", b.unvisited(report)))
	}
	return err
}

// unvisited counts the slots that a revisit owed an answer for, and got none. One that was stopped early has not even asked for some.
func (b *benchCommand) unvisited(report *load.Report) int {
	asked := report.Reads.Count + report.Proposals.Count
	if b.overrides.Rate != 0 && asked > 0 {
		return report.Missed.Count
	}
	return report.Missed.Count + b.config.Workload.Slots - asked
}

// pinnedGCPercent makes the load's collections rarer, for some 3 GB of memory in a freeze. With thousands of connections
// each takes 0.2 s, in which full nodes get less than they could answer, and the cluster would be blamed for that.
const pinnedGCPercent = 400

// runLocal keeps the cluster's files if they may explain a wrong answer.
func (b *benchCommand) runLocal(ctx context.Context) (report *load.Report, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if b.local.Binary = cmp.Or(b.local.Binary, self); b.proxy {
		b.config.Proxy = self
	}
	if err := os.Setenv(mesh.GapVariable, b.gap.String()); err != nil { // the nodes inherit it
		return nil, err
	}
	if b.pin {
		if b.local.Cores, err = local.SetAsideCores(max(int(math.Round(float64(b.config.Workload.Nodes)*b.cores)), 1)); err != nil {
			return nil, err
		}
		if b.local.CoresEach = int(b.cores); b.cores < 1 {
			b.local.CoresEach = len(b.local.Cores) // each node runs on all of them
		}
		if os.Getenv("GOGC") == "" {
			defer debug.SetGCPercent(debug.SetGCPercent(pinnedGCPercent))
		}
	}
	if b.local.Dir, err = os.MkdirTemp(b.local.Dir, ".verdict-bench-"); err != nil {
		return nil, fmt.Errorf("%w; choose another place with --data", err)
	}
	b.PrintErrf("Starting %d nodes in %s\n", b.config.Workload.Nodes, b.local.Dir)
	report, err = load.BenchLocal(ctx, b.local, b.config)
	if report != nil && (err != nil || report.Wrong.Count > 0) {
		b.PrintErrf("The nodes' data and logs are kept in %s\n", b.local.Dir)
		return report, err
	}
	return report, errors.Join(err, os.RemoveAll(b.local.Dir))
}

func (b *benchCommand) runRemote(ctx context.Context) (*load.Report, error) {
	cluster, err := b.endpoints.anyCluster()
	if err != nil {
		return nil, err
	}
	layout, err := cluster.Map(ctx)
	if err != nil {
		return nil, err
	}
	if faults := len(b.config.Workload.Faults); faults > 0 {
		b.PrintErrf("The workload's %d faults are yours to apply; bench only watches for their effects.\n", faults)
	}
	b.config.Client = cluster.Access
	return load.Bench(ctx, layout, cluster.Addresses, b.config)
}

// showLoad shows how far a workload has come: by its time, or by its slots if those will end it first.
func showLoad(m *meter, w *workload.Workload, p load.Progress) {
	const steps = 1000
	done := p.Elapsed.Seconds() / w.Duration().Seconds()
	if slots := p.Decisions; w.Slots > 0 {
		if w.Revisits() {
			slots = p.Requests
		}
		done = max(done, float64(slots)/float64(w.Slots))
	}
	m.set(min(int64(done*steps), steps-1), steps, fmt.Sprintf("%s: %d requests, %d decided, %d missed, %d wrong after %.0f s",
		w.Name, p.Requests, p.Decisions, p.Missed, p.Wrong, p.Elapsed.Seconds()))
}

// wrapList joins names into indented lines that fit a terminal.
func wrapList(names []string) string {
	var lines []string
	for some := range slices.Chunk(names, 5) {
		lines = append(lines, strings.Join(some, ", "))
	}
	return strings.Join(lines, ",\n  ")
}
