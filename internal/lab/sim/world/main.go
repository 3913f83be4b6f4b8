// Command world is one simulation: real nodes and clients in one process, on a simulated clock,
// scheduler, network and disks. It works only as package overlay builds it. Run cmd/simulate.
//
//   - main.go: what a seed draws for the cluster, and the course of a run
//   - founding.go: "verdict bootstrap", first and again
//   - schedule.go: the faults that it draws, and how far they may go
//   - faults.go, operator.go: doing them, and mending them
//   - clocks.go: wall clocks that are wrong, and jump
//   - members.go: changes of members, and the faults that are aimed at them
//   - upkeep.go: drains with reboots, and machines that are declared lost
//   - beyond.go: faults that are not survived, and the splits that they leave
//   - sources.go: a node dies while another copies from it
//   - spares.go: two machines under one node's name
//   - recovery.go: how the cluster goes on after those, under a new id
//   - backups.go: a backup through the faults, and its restore into a new cluster
//   - books.go: seals, retirements and retention rules
//   - overload.go, visits.go, cores.go: runs in which work takes time, and the nodes get too much of it
//   - clients.go, feed.go, chains.go: what is asked, and watched
//   - inside.go: the checks from inside the nodes
//   - machine.go, network.go, mounts.go, package disk: what the nodes run on
package main

import (
	"context"
	crypto "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/chaos"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/vfs"
)

// setup is what a seed draws for the whole run.
type setup struct {
	Nodes, Groups int
	Rounds        int
	Latency       time.Duration // of a link, one way
	Far           time.Duration // added between zones
	Homes         []topology.HomeRule
	Window        int           // bytes that a connection holds unread
	Bandwidth     int           // bytes a second that a connection between machines carries, or 0 for any number
	Sync, Read    time.Duration // of a sound disk
	Counter       string
	TrustDisk     bool
	Unstamped     bool // so that a machine which is put back stays unnoticed
	Fickle        bool // nodes step aside by turns, and a single call may change a slot's home
	Interrupts    int  // branches of the product between two forced changes of goroutine, on average
	Slots         int  // new in each round, about
	ValueBytes    int
}

// Where the machines keep their rollback counters.
const (
	counterInMemory = "in memory"
	counterOnDisk   = "on a second device"
	syncedCounter   = "synced"
)

// spares is how many machines stand by to join the cluster.
const spares = 3

func drawSetup() setup {
	r := hook.Random("setup")
	const us, ms = time.Microsecond, time.Millisecond
	s := setup{
		Nodes:      pick(r, 3, 3, 3, 4, 5, 5, 5, 5, 5, 6),
		Groups:     pick(r, 1, 1, 1, 2, 2, 3, 6),
		Rounds:     1,
		Latency:    pick(r, 50*us, 250*us, 250*us, 2*ms, 10*ms, 25*ms),
		Window:     pick(r, 1<<10, 64<<10, 4<<20),
		Sync:       pick(r, 100*us, ms, ms, 5*ms, 20*ms),
		Read:       pick(r, 0, 0, 100*us, ms),
		Counter:    pick(r, counterInMemory, counterInMemory, counterOnDisk, syncedCounter),
		TrustDisk:  r.IntN(16) == 0,
		Interrupts: pick(r, 100, 1000, 1000, 10_000, 1_000_000),
		Slots:      pick(r, 2, 4, 4, 8, 16),
		ValueBytes: pick(r, 8, 8, 8, 40, 400, 1500),
	}
	s.Far = min(pick(r, 0, 0, 0, 10*ms, 25*ms), 25*ms-s.Latency)
	for _, prefix := range prefixes[:pick(r, 0, 0, 1, 2)] {
		s.Homes = append(s.Homes, topology.HomeRule{Prefix: prefix, Zone: zoneOf(r.IntN(zones))})
	}
	if hook.Starved { // full links shed calls, so only the seeds that owe no answers in time have them
		s.Bandwidth = pick(hook.Random("bandwidth"), 0, 100_000, 100_000, 1_000_000)
	}
	// Most bugs show in a small run, and many small runs meet more cases than a few large ones.
	switch size := r.IntN(500); {
	case size == 0:
		s.Rounds, s.Groups, s.Slots = 1+r.IntN(6), pick(r, 3, 60, topology.DefaultGroups), pick(r, 100, 400)
		s.ValueBytes = min(s.ValueBytes, 400)
	case size < 50:
		s.Rounds, s.Groups, s.Slots, s.Nodes = 2+r.IntN(2), pick(r, 1, 2, 3, 8, 20), pick(r, 10, 20, 40, 100), pick(r, 3, 5, 5, 5, 6, 7)
	}
	s.Fickle = hook.Random("stand-ins").IntN(3) == 0
	s.Unstamped = hook.Ordered.MixedStamps && hook.Random("stamps").IntN(2) == 0
	return s
}

func pick[T any](r *rand.Rand, among ...T) T { return among[r.IntN(len(among))] }

type world struct {
	setup  setup
	prices prices     // zero while work takes no time
	random *rand.Rand // for what happens, as opposed to what is drawn beforehand
	origin time.Time
	// mostSkew bounds how wrong any machine's clock ever is.
	mostSkew time.Duration
	log      *slog.Logger

	founding, layout *topology.Map // the first map, and the latest that the operator has seen
	machines         []*machine    // node N+1 is on machine N
	processes        []*process    // by id
	inspectors       []*process    // by machine
	clients          *process
	founders         foundersRecord
	copyEnds         map[copyEnd]map[string]paxos.Record // what its source held
	shadows          map[*replica.Replica]*shadow

	record   *chaos.Record // nil until the cluster has formed
	findings history.Findings
	result   hook.Result

	calls          context.Context // of every caller, which endCalls ends
	endCalls       context.CancelFunc
	slotNamed      map[string]*slot
	slots          []*slot
	books          closings
	claims         *chaos.ClaimRecord // or nil
	busy           int                // callers that have not ended
	skippedAHolder bool               // in this round, a seat has moved on from a new holder that had not voted
	reseated       bool               // a change of members has been asked for
	rehomed        bool               // or one of home rules
	rehoming       int                // changes of home rules that have not ended
	changes        []*change          // of members, until all of them have ended
	claimed        chan *machine      // gets a new holder that has just flushed its claim, if a step waits for that
	finale         func()             // the step that ends the run, or nil: see last
	overload       overload           // if hook.Overloads
	mending        bool               // all faults have stopped
	roundOver      bool               // its last step allows no other
	lastHit        []*machine
	everyHit       []*machine // in this round

	interrupted   time.Time // when the last interrupt was
	branchesSince int       // since the clock last moved
}

func main() {
	if hook.Runtime == nil || runtime.GOMAXPROCS(0) != 1 {
		fmt.Fprintln(os.Stderr, "this program is not run by hand: go run ./cmd/simulate")
		os.Exit(2)
	}
	hook.Runtime.Run(hook.Ordered.Seed, func() {
		w := newWorld()
		time.AfterFunc(3*time.Hour, func() { panic("the run does not end") })
		w.run()
		hook.Countdown = 1 << 30
		w.finish()
		os.Exit(0) // the goroutines of dead nodes never end
	})
}

func newWorld() *world {
	w := &world{
		setup: drawSetup(), random: hook.Random("world"), origin: time.Now(),
		slotNamed: map[string]*slot{}, shadows: map[*replica.Replica]*shadow{}, findings: history.NewFindings(),
		claimed:  make(chan *machine),
		copyEnds: map[copyEnd]map[string]paxos.Record{},
		result:   hook.Result{Ingredients: hook.Constants, Faults: map[string]int{}},
	}
	if hook.Overloads {
		w.overload = drawOverload(&w.setup)
	}
	w.log, w.result.Setup = w.newLog(), fmt.Sprintf("%+v", w.setup)
	w.calls, w.endCalls = context.WithCancel(context.Background())
	w.report()
	w.newProcess(nil) // 0 stands for none
	w.newProcess(nil) // the caller's
	w.clients = w.newProcess(nil)

	crypto.Reader = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", hook.Ordered.Seed)))
	vfs.Default = disk.FS{World: mounts{w}}
	*hook.Runtime.Dial, *hook.Runtime.Listen, *hook.Runtime.NoFiles = w.dial, w.listen, true
	hook.Watcher, hook.Interrupt, hook.Countdown = w.watch, w.interrupt, 0

	var founders []topology.Node
	for i := range w.setup.Nodes + spares {
		m := &machine{number: i, zone: i % zones, name: fmt.Sprint("n", i), data: disk.NewDevice(mounts{w}), counter: disk.NewDevice(mounts{w}), system: disk.NewDevice(mounts{w}), replicas: map[uint32]*shadow{},
			seated: map[uint32]bool{}}
		inspector := w.newProcess(m)
		inspector.inspector = true
		w.machines, w.inspectors = append(w.machines, m), append(w.inspectors, inspector)
		founders = append(founders, m.node())
	}
	layout, _, err := topology.New(founders[:w.setup.Nodes], w.setup.Groups, w.setup.Homes...)
	check(err)
	w.founding, w.layout = layout, layout
	return w
}

// check is for errors that only a mistake in the simulator could cause.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

// run forms the cluster, plays the rounds of faults, and then looks at what they have left.
func (w *world) run() {
	var endpoints []string
	for _, m := range w.machines {
		endpoints = append(endpoints, m.address())
	}
	w.skewClocks()
	for _, m := range w.machines[:w.setup.Nodes] {
		m.file = w.founding
		w.start(m, m.file)
		time.Sleep(time.Duration(w.random.IntN(100)) * time.Millisecond)
	}
	formed := w.found() && w.awaitReady()
	joining := []workload.Fault{{Do: "add", Nodes: workload.Nodes{Numbers: make([]int, spares)}}}
	var err error
	w.record, err = chaos.NewRecord(w.founding.Cluster.String(), endpoints, local.Healthy(w.setup.Nodes, joining))
	check(err)
	if w.setup.Counter == syncedCounter {
		w.record.ExpectSyncedCounters()
	}
	if !formed {
		return
	}
	if hook.Overloads {
		w.playOverload(w.overload, endpoints[:w.setup.Nodes])
		return
	}
	// Where every node is in every group, the Go client makes its first call under the faults, with no map.
	rounds := drawSchedule(w.setup)
	if len(w.founding.Groups[0]) == w.setup.Nodes && !changesMembers(rounds) {
		check(w.record.ListOnly(endpoints[:w.setup.Nodes]))
	} else if _, err := w.record.GoClient().Read(context.Background(), "first call"); !errors.Is(err, client.ErrUndecided) {
		check(fmt.Errorf("the Go client's first call, before any fault: %v", err))
	}
	w.origin = time.Now()
	w.log.Info("the cluster has formed, and times count from here")
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	w.clients.spawn(func() { w.trickle(ctx) })
	judgeFeed := w.consume()
	judgeChain, judgeClaims := w.useChain(ctx), w.useClaims(ctx)
	restore := w.backUp(ctx)
	for _, round := range rounds {
		if !w.play(round) {
			return
		}
	}
	time.Sleep(history.Settling + history.Patience) // so that promise 4 falls due
	stop()
	w.readBack()
	w.judge(history.Recovers, w.await(100*time.Millisecond, func() bool { return w.books.underWay == 0 }) || hook.Starved, "", "a seal or a retirement has not ended")
	w.checkTallies()
	judgeFeed()
	judgeChain()
	judgeClaims()
	if converged := w.converge(); converged && w.finale != nil {
		w.finale()
	} else if converged {
		restore()
	}
}

// report writes the result so far as one line. The last counts, so that a run which panics can be shrunk too.
func (w *world) report() { check(json.NewEncoder(os.Stdout).Encode(w.result)) }

func (w *world) finish() {
	layout := w.founding
	if w.reseated {
		layout = nil
	}
	hash := *hook.Runtime.History
	w.record.Findings().Add(w.findings)
	report, timeline := w.record.Judge(fmt.Sprint("seed ", hook.Ordered.Seed), layout)
	if hook.Starved || w.overload.Surge > 0 {
		delete(report.Findings, history.Progress)
	}
	r := &w.result
	r.History, r.Report, r.Seconds, r.Requests = hash, report.String(), report.Seconds, report.Requests
	r.Reached = hook.Reached
	if f := report.Findings[history.Progress]; f != nil {
		r.Slowest, r.SlowestRequest = f.Slowest, f.SlowestRequest
	}
	for _, promise := range report.Findings.Broken() {
		r.Broken = append(r.Broken, string(promise))
	}
	if hook.Ordered.Verbose {
		r.Timeline = timeline()
	}
	w.report()
}

// judge counts one test of a promise that the record of requests cannot show.
func (w *world) judge(p history.Promise, kept bool, slot, format string, args ...any) bool {
	if kept {
		w.findings.Kept(p)
		return true
	}
	what := fmt.Sprintf("%.600s", fmt.Sprintf(format, args...))
	if w.findings.Broke(p, history.Breach{At: time.Since(w.origin), Slot: slot, What: what}); w.findings[p].Broken == 1 {
		w.kernel(func() { w.log.Error("BROKEN: "+string(p), "slot", slot, "what", what) })
	}
	return false
}

// note adds some bytes, and the time, to the hash of the history. It takes all that is sent or logged.
func (w *world) note(b []byte) {
	h := hook.Runtime.History
	*h = (*h^xxhash.Sum64(b))*0x9e3779b97f4a7c15 + uint64(time.Now().UnixNano())
}

// Write takes the log.
func (w *world) Write(line []byte) (int, error) {
	if w.note(line); hook.Ordered.Verbose {
		return os.Stderr.Write(line)
	}
	return len(line), nil
}

// spinLimit is far more branches than any honest moment of a run takes.
const spinLimit = 1 << 28

// interrupt lets other goroutines overtake one that runs the product's code. Sometimes it
// lets a little time pass as well, as if the kernel had taken the core away.
func (w *world) interrupt() {
	hook.Countdown = w.random.IntN(2 * w.setup.Interrupts)
	w.caller().compute(time.Duration(w.setup.Interrupts)*w.prices.Branch, false)
	if now := time.Now(); !now.Equal(w.interrupted) {
		w.interrupted, w.branchesSince = now, 0
	} else if w.branchesSince += hook.Countdown; w.branchesSince > spinLimit {
		panic("the nodes compute for ever, and never wait")
	}
	switch p := w.caller(); {
	case p.inspector || p.id == 1 || p.checking > 0 || hook.Overloads:
	case w.random.IntN(8) > 0:
		runtime.Gosched()
	default:
		time.Sleep(time.Duration(w.random.Int64N(int64(min(time.Duration(w.setup.Interrupts)*2*time.Microsecond, 5*time.Millisecond)))))
	}
}
