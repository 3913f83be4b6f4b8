package main

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/server"
)

const clientPort, zones = 7400, 3

// machine is what a node runs on.
type machine struct {
	number        int
	zone          int
	name          string
	file          *topology.Map // its cluster file, and nil while it is no part of the cluster
	lastFile      *topology.Map // that it was started with
	data, counter *disk.Device
	system        *disk.Device  // with the lasting counter
	skew          time.Duration // of its wall clock
	boots         int
	off           bool
	process       *process // nil while the node is down
	snapshots     []snapshot
	wentBack      bool // unnoticed at its start, so a peer may disprove its disk even after it has caught up
	foundBehind   bool // when its store last opened, which gave its disk a new id
	oldCounters   bool // they come from a backup, and no start has moved them since

	harm      harm
	replicas  map[uint32]*shadow // by group
	granted   bool               // a map has granted it a seat
	seated    map[uint32]bool    // the groups that it has ever joined
	storedMap uint32             // the last version
	// spareVoted has the last header of each group in which a spare voted, until this machine says that it is behind there.
	spareVoted map[uint32]replica.Header
}

// harm is what a machine has been through since the cluster was last whole.
type harm struct {
	lossy    bool // it may have lost data
	silently bool // and only its rollback counter could show that
	rebooted bool
	rotten   bool // it may not have met the damage yet
	mayExit  bool // a call to its disk has failed
	moved    bool // it is lossy only in that its files are copies, so it is behind and must still hold all its records
	counted  bool // it is lossy only in that it counts as a lost disk, for a claim on which it has not voted. Its files are whole
}

// snapshot is a copy of a machine's devices.
type snapshot struct{ data, counter, system *disk.Inode }

func (m *machine) snapshot() snapshot {
	m.snapshots = append(m.snapshots, snapshot{m.data.Root.Image(), m.counter.Root.Image(), m.system.Root.Image()})
	return m.snapshots[len(m.snapshots)-1]
}

func (m *machine) address() string { return addressOf(m, clientPort).String() }

func (m *machine) node() topology.Node {
	return topology.Node{Name: m.name, Address: m.address(), Zone: zoneOf(m.zone)}
}

func zoneOf(zone int) string { return fmt.Sprint("zone-", zone) }

// process is one run of a node's program. The world's own goroutines and the clients are processes too, with no machine.
type process struct {
	id        uint32
	machine   *machine
	conns     map[*conn]bool
	listeners map[int]*listener
	inspector bool // see world.inspect
	core      core
	checking  int // how many of its goroutines are in the world's own code

	stop      context.CancelFunc // as SIGTERM
	stopping  bool               // it has been told to
	leaving   bool               // it is on its way out, for that or for a failed call
	exited    chan struct{}
	admission reflect.Value
	metrics   prometheus.Gatherer
	delayed   time.Duration // see delayCatchUp
	starting  *shadow       // of the last replica that it began to start
}

func (w *world) newProcess(m *machine) *process {
	p := &process{id: uint32(len(w.processes)), machine: m, conns: map[*conn]bool{}, listeners: map[int]*listener{}, exited: make(chan struct{})}
	p.core.queue = make(chan struct{}, 1)
	w.processes = append(w.processes, p)
	return p
}

func (w *world) caller() *process { return w.processes[hook.Runtime.Process()] }

// uninterrupted keeps other goroutines out while the world's own code calls the product's, until end is called.
func (p *process) uninterrupted() (end func()) {
	p.checking++
	return func() { p.checking-- }
}

// spawn runs f in a new goroutine of a process.
func (p *process) spawn(f func()) {
	own := hook.Runtime.Process()
	hook.Runtime.Join(p.id)
	go f()
	hook.Runtime.Join(own)
}

// kernel runs f in a goroutine that no fault stops.
func (w *world) kernel(f func()) { w.processes[1].spawn(f) }

// inspect runs f as if on a machine, but with a disk that takes no time and never fails.
func (w *world) inspect(m *machine, f func()) {
	own, p := hook.Runtime.Process(), w.inspectors[m.number]
	hook.Runtime.Join(p.id)
	f()
	hook.Runtime.Join(own)
	runtime.Gosched() // in case the caller has been frozen meanwhile
}

func (w *world) inspecting() bool { return w.caller().inspector }

// start runs what "verdict serve" runs.
func (w *world) start(m *machine, file *topology.Map) {
	p := w.newProcess(m)
	m.process, m.off, m.lastFile = p, false, file
	w.setClock(m, m.skew)
	ctx, stop := context.WithCancel(context.Background())
	p.stop = stop
	p.spawn(func() {
		err := server.Run(ctx, server.Config{Insecure: true, Node: node.Config{
			Map: file, Name: m.name, Dir: dataDir, CounterDir: counterDir, SyncCounter: w.setup.Counter == syncedCounter,
			StateDirs: w.stateDirs(), TrustDisk: w.setup.TrustDisk, Unstamped: w.setup.Unstamped, Used: p.core.used, Logger: w.log.With("node", m.name),
		}})
		w.kernel(func() { w.exit(p, err) })
	})
}

func (w *world) exit(p *process, err error) {
	m := p.machine
	if m.process != p {
		return
	}
	w.log.Info("exited", "node", m.name, "error", err)
	w.judge(history.StaysUp, m.harm.mayExit || p.stopping && (err == nil || m.data.Condition.Full), "", "node %s exited: %v", m.name, err)
	w.kill(m)
	w.strike("kill", m)
	close(p.exited)
}

// kill ends a node's process, if it runs. Its goroutines stay frozen for good.
func (w *world) kill(m *machine) {
	p := m.process
	if p == nil {
		return
	}
	hook.Runtime.Freeze(p.id, true)
	for c := range p.conns {
		if m.off {
			c.unsent = nil
			c.vanish()
		} else {
			_ = c.Close()
		}
	}
	m.process = nil
	clear(m.data.Locks)
	clear(m.counter.Locks)
}

// reboot takes a machine down. With a loss of power its connections go silent, and its disks keep only a part of what was not synced.
func (w *world) reboot(m *machine, powerLost bool) {
	m.off = m.off || powerLost
	w.kill(m)
	m.boots++
	for _, d := range []*disk.Device{m.counter, m.system} {
		d.Root.Save(0, len(d.Root.UnsavedNames), nil) // its one entry stands for the mount point
	}
	for _, d := range []*disk.Device{m.data, m.counter, m.system} {
		if powerLost {
			d.Root.LosePower(w.random)
		}
	}
	if w.setup.Counter == counterInMemory {
		m.counter.Root = disk.NewDirectory()
	}
}

func (m *machine) bootID() string { return fmt.Sprint("boot ", m.boots) }

// newLog returns the log of all nodes and of the faults, with times from the start of the run.
func (w *world) newLog() *slog.Logger {
	shorten := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey && a.Value.Kind() == slog.KindTime {
			return slog.Duration("at", time.Since(w.origin).Round(time.Microsecond))
		}
		return a
	}
	return slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{ReplaceAttr: shorten}))
}

// delayCatchUp lifts the deadlines for catching up once a node has spent half of its time on nothing but the round
// trips of small pages, or the syncs of a slowed disk. It then stands for a store that docs/failures.md allows longer.
func (w *world) delayCatchUp(m *machine, by time.Duration) {
	if w.record == nil || m.process == nil || len(hook.Constants) == 0 || !m.harm.rebooted && !m.harm.lossy {
		return
	}
	if m.process.delayed += by; m.process.delayed > history.Settling/2 {
		w.result.Faults["slow-copy"] = 1
		w.record.AllowSlowCopies()
	}
}
