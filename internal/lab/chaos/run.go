// Package chaos holds a cluster of real processes to its promises. It applies
// load and faults, records what every client sent and got back, and then judges
// the record. It sees the nodes only as a client or an operator would.
//
//   - schedule.go: the faults that a seed stands for
//   - clients.go, probes.go: what is asked, and the reading back
//   - senders.go: sharing the load among processes
//   - feed.go: a consumer of the feed
//   - faults.go: doing the faults, and watching the nodes meanwhile
//   - situation.go, statelog.go: which answers the cluster owed, and when
//   - external.go: the same, where somebody else does the faults and logs them
//   - recordfile.go: a record on disk, and judging those of several machines together
//   - report.go, timeline.go: the outcome, as text and as a picture
//   - simulated.go: the same clients and judge, for the simulator
package chaos

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/sleep"
)

// Config describes a run.
type Config struct {
	Workload *workload.Workload
	// Binary is the verdict binary that the nodes run.
	Binary string
	// TLS has them require TLS and credentials.
	TLS bool
	// Cores confines each of them to one of these cores.
	Cores []int
	// Endpoints, in place of Binary, names a cluster that is already running, and
	// whose faults come from elsewhere.
	Endpoints []string
	// Client says whether those speak TLS, and as whom to ask them.
	Client access.Client
	// FaultLog is the file that lists those faults by the time that the load has
	// ended. Without one the run judges no deadline.
	FaultLog string
	// Record, with Endpoints, is a file to write the record to, for Judge. The end of
	// the run's context then ends only the load, and the run goes on to read back.
	Record string
	// Watch has a Consumer follow the feed, and judges that too. It is for a cluster that the run starts itself.
	Watch bool
	// NoReadBack ends the run with its load, for a cluster that will rightly refuse until it is recovered.
	NoReadBack bool
	// Clients is the mix of Kinds that sends the workload; by default, HTTP1 alone. Several
	// kinds make a harsher load: it never avoids a failing node, and its slots are probed too.
	Clients []string
	// Senders, unless zero, is how many other processes share the load. It is for a cluster that the run starts itself.
	Senders int
	// Patience is how long a request waits for one node; by default three seconds, and ten in a mix.
	Patience time.Duration
	// Cutoff, unless zero, leaves out the faults that have not struck by then.
	// The more is stored, the longer a schedule waits for nodes to catch up.
	Cutoff time.Duration
	// Dir gets the timeline, the schedule and the nodes' logs. Their data stays
	// there too if a promise was broken.
	Dir string
	// Log is told of each step as it is taken. It may be nil.
	Log io.Writer
}

type run struct {
	Config
	*clients
	origin    time.Time
	prober    *prober
	stateLog  *stateLog
	decisions int       // that some client was told under load
	cutShort  string    // why the run could not go on, if so
	external  *external // nil without a FaultLog or a Record

	cluster  *local.Cluster // nil with Endpoints, as is rig
	rig      *local.Rig
	striking sync.Mutex // held while a fault is being done
	struck   int        // how many of the workload's faults have been

	mu       sync.Mutex
	findings history.Findings
}

// Run does one run. A broken promise is no error: the report has it.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	r := &run{Config: cfg, findings: history.NewFindings()}
	if err := r.saveSchedule(); err != nil {
		return nil, err
	}
	if len(r.Endpoints) > 0 {
		if len(r.Workload.Faults) > 0 {
			return nil, errors.New("faults can be done only to a cluster that the run starts itself")
		}
		layout, err := (&admin.Client{Addresses: r.Endpoints, Access: r.Client, Cluster: r.Client.Cluster, Timeout: history.Patience}).Map(ctx)
		if err != nil {
			return nil, fmt.Errorf("no node gives the cluster's map: %v", err)
		}
		r.Client.Cluster = layout.Cluster.String()
		if err := checkRights(ctx, r.Endpoints, r.Client); err != nil {
			return nil, err
		}
		return r.observe(ctx)
	}
	data := filepath.Join(r.Dir, "nodes")
	report, err := r.observeOwnCluster(ctx, data)
	if err == nil && len(report.Findings.Broken()) == 0 {
		err = os.RemoveAll(data)
	}
	return report, err
}

func (r *run) saveSchedule() error {
	text, err := json.MarshalIndent(r.Workload, "", " ")
	return errors.Join(err, os.MkdirAll(r.Dir, 0o755), os.WriteFile(filepath.Join(r.Dir, "workload.json"), text, 0o644))
}

func (r *run) observeOwnCluster(ctx context.Context, dir string) (report *Report, err error) {
	if _, err := os.Stat(dir); err == nil {
		return nil, fmt.Errorf("%s is left from an earlier run: remove it, or choose another directory", dir)
	}
	if r.cluster, err = local.New(local.Config{Binary: r.Binary, Dir: dir, Nodes: r.Workload.Nodes, Zones: r.Workload.Zones(), Homes: r.Workload.Homes, TLS: r.TLS, Cores: r.Cores}); err != nil {
		return nil, err
	}
	defer r.cluster.Close()
	if r.rig, err = local.NewRig(r.cluster, slices.Concat(r.Workload.Distances(), r.Workload.Faults, mending([]int{0}))); err != nil {
		return nil, err
	}
	defer r.rig.Close()
	for _, n := range r.cluster.Nodes {
		n.Log = filepath.Join(r.Dir, n.Name+".log")
	}
	r.Endpoints, r.Client = r.cluster.Endpoints(), r.cluster.Client
	r.Client.Cluster = r.cluster.ID()
	forming, cancel := context.WithTimeout(ctx, local.RecoveryTime)
	defer cancel()
	if err := r.rig.Start(forming, r.Workload.Distances()...); err != nil {
		return nil, err
	}
	return r.observe(ctx)
}

// observe is the run proper, on a cluster that is up.
func (r *run) observe(ctx context.Context) (report *Report, err error) {
	r.origin = time.Now()
	r.stateLog = newStateLog(nil, r.now)
	if r.rig != nil {
		r.stateLog = newStateLog(r.rig.State(), r.now)
	}
	r.stateLog.tls = r.Client.TLS != nil
	if r.FaultLog != "" || r.Record != "" {
		if r.external, err = newExternal(ctx, r.Endpoints, r.Client, r.now); err != nil {
			return nil, err
		}
	}
	loading := ctx
	if r.Record != "" {
		ctx = context.WithoutCancel(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.connect(ctx); err != nil {
		return nil, err
	}
	defer r.clients.close()
	stopWatching, err := r.startWatching(ctx)
	if err != nil {
		return nil, err
	}
	defer stopWatching()
	probing := ctx
	if r.NoReadBack {
		probing = loading // the Go client would go on trying for minutes
	}
	var consumer *Consumer
	if r.Config.Watch {
		consumer = r.clients.Watch(ctx, "", 6*time.Second, 0, false)
	}
	loadEnd, err := r.underLoad(loading, probing)
	if outOfFiles(err) && r.external == nil { // a fault was left half done, but the answers so far can be judged
		stopWatching()
		r.cutShort = err.Error()
		return r.judge(loadEnd, loadEnd)
	} else if err != nil {
		return nil, err
	}
	members := r.members()
	if o := r.external; o != nil {
		if r.FaultLog != "" {
			r.say("reading the faults from %s", r.FaultLog)
			err = o.readFaults(r.FaultLog, r.origin)
		}
		if err := errors.Join(err, o.readLayout(ctx)); err != nil {
			return nil, err
		}
		if !r.NoReadBack {
			r.awaitMembers(ctx)
		}
		members = o.present()
	}
	confirmed := r.history.Confirmed()
	r.decisions = len(confirmed)
	if !r.NoReadBack {
		r.say("reading %d decisions back from each node", len(confirmed))
		r.dropIdle()
		r.readBack(ctx, confirmed, members)
	}
	if consumer != nil {
		if !r.nodeFailed() && r.findings[history.Durable].Broken == 0 {
			consumer.AwaitComplete()
		}
		consumer.Judge(r.findings)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	end := r.now()
	stopWatching()
	if o := r.external; r.file != nil {
		s := &summary{o.endpoints, o.members, string(o.layout.Marshal()), o.held, o.polls, loadEnd, end, r.decisions, r.unsent.Load(), r.findings, r.stateLog.hostStalls, r.stateLog.tls}
		if err := r.file.finish(s); err != nil {
			return nil, err
		}
	}
	r.say("checking %d requests", r.requests.Load())
	return r.judge(loadEnd, end)
}

// connect makes the run's clients. They last until ctx ends.
func (r *run) connect(ctx context.Context) (err error) {
	if r.clients, err = newClients(r.Endpoints, r.Client, r.origin); err != nil {
		return err
	}
	if len(r.Clients) == 0 {
		r.Clients = []string{HTTP1}
	}
	if r.Senders > 0 {
		r.shareFiles(nil)
	} else {
		r.shareFiles(r.Clients)
	}
	if len(r.Clients) > 1 {
		r.patience = loadPatience
		for _, node := range r.http2 {
			node.ShareConnections()
		}
	}
	r.patience = cmp.Or(r.Patience, r.patience)
	r.setNodes(r.members())
	if r.Record != "" {
		r.file, err = createRecord(r.Record, r.origin)
	}
	if err == nil && slices.Contains(r.Clients, Proxy) {
		err = r.startProxy(ctx, r.Endpoints, r.Client)
	}
	return err
}

// sharesMachine reports whether the nodes run on this machine.
func (r *run) sharesMachine() bool {
	return !slices.ContainsFunc(r.Endpoints, func(endpoint string) bool {
		host, _, _ := net.SplitHostPort(endpoint)
		return host != "localhost" && !net.ParseIP(host).IsLoopback()
	})
}

// startWatching runs watchRecorder until stop is first called.
func (r *run) startWatching(ctx context.Context) (stop func(), err error) {
	scratch, err := os.Create(filepath.Join(r.Dir, "pulse"))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { r.watchRecorder(ctx, scratch) })
	return sync.OnceFunc(func() {
		cancel()
		watching.Wait()
		scratch.Close()
		_ = os.Remove(scratch.Name())
	}), nil
}

// underLoad plays the faults with the traffic and the watchers beside them, and returns when the traffic
// stopped. Deadlines are judged after that too, so a probe under way is cut short only if probing ends.
func (r *run) underLoad(ctx, probing context.Context) (end time.Duration, err error) {
	ctx, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	var loadErr error
	prefix := rand.Text()[:6] + "/"
	r.prober = &prober{clients: r.clients, prefix: prefix, mix: r.Clients}
	if len(r.Clients) > 1 {
		r.prober.loadSlots = int(r.Workload.Phases[0].Rate * probeInterval.Seconds() / 4)
	}
	beside.Go(func() {
		if r.Senders > 0 {
			loadErr = r.driveSenders(ctx, prefix)
		} else {
			loadErr = r.drive(ctx, load.Config{Workload: r.Workload, Prefix: prefix}, r.Clients)
		}
		if loadErr != nil {
			stop()
		}
	})
	beside.Go(func() { r.prober.run(probing, ctx) })
	beside.Go(func() { every(ctx, idleInterval, r.dropIdle) })
	if r.external != nil {
		beside.Go(func() { r.external.watch(ctx) })
	}
	if r.cluster == nil {
		sleep.For(ctx, r.Workload.Duration())
	} else {
		for node := range r.cluster.Nodes {
			beside.Go(func() { r.watchNode(ctx, node) })
		}
		beside.Go(func() { r.watchDeadlines(ctx) })
		err = r.play(ctx)
	}
	end = r.now()
	stop()
	beside.Wait()
	return end, errors.Join(loadErr, err)
}

// judge judges the deadlines until end, and draws the run until the end of its load.
func (r *run) judge(loadEnd, end time.Duration) (*Report, error) {
	cohorts, err := r.cohorts()
	if err != nil {
		return nil, err
	}
	var effects []Effect
	if o := r.external; r.FaultLog != "" {
		watched := r.stateLog
		if r.stateLog, err = o.stateLog(); err != nil {
			return nil, err
		}
		r.stateLog.hostStalls, r.stateLog.tls, r.struck = watched.hostStalls, watched.tls, len(o.log)
		effects = o.judgeNodes(r.stateLog, cohorts, end, r.findings)
	}
	served := r.stateLog.judge(cohorts, end, r.findings)
	report := &Report{
		Name: r.Workload.Name, Seconds: loadEnd.Seconds(), Faults: r.struck,
		Requests: r.requests.Load(), Unsent: r.unsent.Load(), Decisions: r.decisions, Findings: r.findings, Effects: effects,
		CutShort: r.cutShort, Timeline: filepath.Join(r.Dir, "timeline.svg"),
	}
	for _, span := range r.stateLog.hostStalls {
		report.HeldUpSeconds += (span.To - span.From).Seconds()
	}
	return report, os.WriteFile(report.Timeline, drawTimeline(report, r.stateLog, served, r.history, loadEnd), 0o644)
}

func (r *run) now() time.Duration { return time.Since(r.origin) }

// members returns the numbers of the cluster's members.
func (r *run) members() []int {
	if r.rig == nil {
		return local.Healthy(len(r.Endpoints), nil).Members()
	}
	return r.rig.State().Members()
}

// present returns the members, and the removed nodes that still run.
func (r *run) present() (nodes []int) {
	s, _ := r.stateLog.current()
	for node := range s.faults {
		if s.present(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (r *run) say(format string, args ...any) {
	if r.Log != nil {
		fmt.Fprintf(r.Log, "%8.2fs  %s\n", r.now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (r *run) kept(p history.Promise, times int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.findings[p].Tested += times
}

func (r *run) broke(p history.Promise, slot, what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.findings[p].Broken == 0 {
		r.say("BROKEN: %s: %s", p, what)
	}
	r.findings.Broke(p, history.Breach{At: r.now(), Slot: slot, What: what})
}

// nodeFailed reports whether a node has crashed, or has failed to catch up.
func (r *run) nodeFailed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.findings[history.StaysUp].Broken+r.findings[history.Recovers].Broken > 0
}
