package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// verb is a kind of step, with how often it is drawn.
type verb struct {
	weight int
	do     func(action)
}

var verbs = []verb{
	{5, action.kill}, {2, action.stop}, {3, action.restart}, {4, action.undo}, {3, action.pause},
	{2, action.reboot}, {5, action.losePower}, {3, action.drain}, {2, action.loseMachine},
	{2, action.wipe}, {3, action.restore}, {4, action.rollBack}, {1, action.truncate}, {3, action.rot}, {1, action.move},
	{2, action.slowDisk}, {1, action.slowAllDisks}, {2, action.hangDisk}, {2, action.fillDisk}, {4, action.failCall},
	{5, action.cut}, {2, action.impair}, {2, action.reset},
	{2, action.burst}, {1, action.importSome}, {1, action.status}, {1, action.vouch}, {5, action.changeMembers}, {2, action.replaceMany}, {3, action.changeHome},
	{2, last(action.loseMajority)}, {1, action.rollBackBlind},
	{3, action.die}, {1, action.applyList}, {3, action.useSpare}, {1, action.copyLastHolder},
	{2, action.closeSome}, {1, action.retainBriefly},
	{2, action.restoreFiles}, {1, last(action.restoreAllFiles)}, {1, last(action.emptyAll)},
}

// action is a step whose time has come.
type action struct {
	*world
	r     *rand.Rand
	nodes []*machine
	name  string
}

// say notes what the step does to some nodes, and reports whether there are any.
func (a action) say(nodes []*machine, kind string, details ...any) bool {
	if len(nodes) == 0 {
		return false
	}
	what := strings.TrimSpace(fmt.Sprintln(slices.Concat([]any{kind, names(nodes)}, details)...))
	a.log.Warn("STEP "+a.name, "does", what)
	a.result.Faults[kind]++
	step := &a.result.Ingredients[len(a.result.Ingredients)-1]
	step.What = strings.TrimPrefix(fmt.Sprintf("%s; at %.3fs %s", step.What, time.Since(a.origin).Seconds(), what), "; ")
	a.report()
	a.lastHit, a.everyHit = nodes, append(a.everyHit, nodes...)
	return true
}

func names(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.name)
	}
	return names
}

func numbers(machines []*machine) (numbers []int) {
	for _, m := range machines {
		numbers = append(numbers, m.number)
	}
	return numbers
}

// strike tells the judge of a fault, in the words of a workload. The links and the disks follow what the judge was told.
func (w *world) strike(do string, machines ...*machine) {
	w.strikeWith(workload.Fault{Do: do}, machines...)
}

func (w *world) strikeWith(f workload.Fault, machines ...*machine) {
	if len(machines) == 0 || w.record == nil {
		return
	}
	f.Nodes.Numbers = numbers(machines)
	w.record.Strike(f)
	for _, m := range machines {
		m.data.SetCondition(w.record.State()[m.number].Disk)
	}
}

func running(m *machine) bool { return m.process != nil }

// Processes and machines.

func (w *world) killAll(machines []*machine) {
	for _, m := range machines {
		w.kill(m)
	}
	w.strike("kill", machines...)
}

func (w *world) startAll(machines []*machine) {
	machines = those(machines, func(m *machine) bool { return !running(m) && m.file != nil })
	for _, m := range machines {
		w.start(m, w.perhapsEdited(m))
		w.hangUp(m)
	}
	w.strike("start", machines...)
}

// hangUp has callers drop their idle connections to a node, and then those whose last answer was still under way.
func (w *world) hangUp(m *machine) {
	w.record.HangUp(m.number)
	w.kernel(func() { time.Sleep(time.Second); w.record.HangUp(m.number) })
}

// perhapsStart brings machines back at once, half of the time.
func (a action) perhapsStart(machines []*machine) {
	if a.r.IntN(2) == 0 {
		a.startShakily(machines)
	}
}

// startShakily may have the first of some machines fail again while it starts, or just after.
func (a action) startShakily(machines []*machine) {
	if a.startAll(machines); len(machines) == 0 || a.r.IntN(2) == 0 {
		return
	}
	first, how := machines[:1], "kill"
	if a.r.IntN(4) == 0 && a.awaitOpen(first) {
		a.crowd(3, 0, a.propose)
		time.Sleep(time.Duration(a.r.IntN(500)) * time.Millisecond)
	} else if calls := a.r.IntN(60); calls%4 == 0 {
		a.catchFirstFlush(first[0])
	} else {
		a.catchCall(first[0], calls)
	}
	if a.r.IntN(2) == 0 && len(a.harming(first, harm{rebooted: true})) > 0 {
		how = "power-loss"
		a.world.reboot(first[0], true)
	}
	a.log.Warn("and fails again as it starts", "node", first[0].name, "by", how)
	a.world.kill(first[0])
	a.strike(how, first...)
	a.startAll(first)
}

// awaitCall lets the first of some nodes run on until it is about to make one of its next
// calls to its disk, so that crashes fall between any two calls.
func (a action) awaitCall(machines []*machine) {
	if len(machines) > 0 && a.r.IntN(3) > 0 {
		a.catchCall(machines[0], a.r.IntN(pick(a.r, 4, 12, 60)))
	}
}

func (a action) catchCall(m *machine, after int) {
	a.catch(m, after, func(kind disk.Call) bool { return kind != disk.Reading })
}

// catchFirstFlush stops a node whose store has opened, before its replicas have stored what they make of it.
func (a action) catchFirstFlush(m *machine) {
	p := m.process
	a.catch(m, 0, func(kind disk.Call) bool { return kind != disk.Reading && p != nil && p.starting != nil })
}

func (a action) catch(m *machine, after int, counts func(disk.Call) bool) {
	d, p, caught := m.data, m.process, make(chan bool, 1)
	if d.Trap != nil {
		return
	}
	d.TrapAfter, d.Trapped = after, counts
	d.Trap = func() error {
		if caught <- true; a.caller() == p {
			select {}
		}
		return nil
	}
	select {
	case <-caught:
	case <-time.After(time.Second):
		d.Trap = nil
	}
}

func (a action) kill() {
	a.awaitCall(a.nodes)
	a.say(a.nodes, "kill")
	a.killAll(a.nodes)
}

func (a action) restart() {
	a.awaitCall(a.nodes)
	a.say(a.nodes, "restart")
	a.killAll(a.nodes)
	a.startShakily(a.nodes)
}

// stopPatience is how long a node with a sound disk may take to end after SIGTERM.
const stopPatience = 10 * time.Second

func (a action) stop() {
	m := a.nodes[0]
	p := m.process
	if p == nil || a.record.State()[m.number].Process != local.Running || m.data.Condition.Stalled || m.data.Condition.ReadsStalled {
		return
	}
	a.say(a.nodes[:1], "stop")
	a.strike("leave", m)
	p.stopping, p.leaving = true, true
	p.stop()
	select {
	case <-p.exited:
	case <-time.After(stopPatience):
		a.judge(history.StaysUp, m.data.Condition.Flush+m.data.Condition.Read > 0, "", "node %s has not ended %v after SIGTERM", m.name, stopPatience)
		a.killAll(a.nodes[:1])
	}
	a.perhapsStart(a.nodes[:1])
}

func (a action) pause() {
	nodes := those(a.nodes, running)
	a.say(nodes, "pause")
	for _, m := range nodes {
		hook.Runtime.Freeze(m.process.id, true)
	}
	a.strike("pause", nodes...)
}

// undo mends all that lasts on the nodes.
func (a action) undo() {
	a.say(a.nodes, "mend")
	a.restoreService(a.nodes)
}

func (w *world) restoreService(machines []*machine) {
	for _, do := range []string{"heal", "delay", "loss"} {
		w.strikeWith(workload.Fault{Do: do, To: numbers(w.machines)}, machines...)
	}
	w.strike("mend-disk", machines...)
	w.strike("resume", those(machines, func(m *machine) bool { return running(m) && !m.process.leaving })...)
	for _, m := range those(machines, running) {
		hook.Runtime.Freeze(m.process.id, false)
	}
	w.startAll(machines)
}

func (a action) reboot()    { a.goDown("reboot") }
func (a action) losePower() { a.goDown("power-loss") }

func (a action) goDown(how string) {
	nodes := a.harming(a.nodes, harm{rebooted: true})
	a.awaitCall(nodes)
	a.say(nodes, how)
	for _, m := range nodes {
		a.world.reboot(m, how == "power-loss")
	}
	a.strike(how, nodes...)
	a.perhapsStart(nodes)
}

// What is stored.

func (a action) wipe() {
	nodes := a.harming(a.nodes, harm{lossy: true})
	a.say(nodes, "wipe")
	a.killAll(nodes)
	for _, m := range nodes {
		m.snapshot()
		if m.data.Root = disk.NewDirectory(); a.r.IntN(2) == 0 {
			m.counter.Root, m.system.Root = disk.NewDirectory(), disk.NewDirectory() // a new machine
		}
	}
	a.strike("wipe", nodes...)
	a.perhapsStart(nodes)
}

// goBack puts an earlier image in place of each data directory: one that is moments old, or of the start of some round.
func (a action) goBack(nodes []*machine, withCounter bool) {
	recent := a.r.IntN(3) == 0
	if recent {
		for _, m := range nodes {
			m.snapshot()
		}
		a.crowd(3, 0, a.propose)
		time.Sleep(time.Duration(a.r.Int64N(int64(12 * (a.setup.Latency + a.setup.Sync)))))
	}
	a.killAll(nodes)
	for _, m := range nodes {
		earlier := snapshot{disk.NewDirectory(), disk.NewDirectory(), disk.NewDirectory()}
		if len(m.snapshots) > 0 {
			if earlier = m.snapshots[len(m.snapshots)-1]; !recent && a.r.IntN(3) == 0 {
				earlier = pick(a.r, m.snapshots...)
			}
		}
		m.snapshot() // a later step may bring this branch of its history back
		if m.data.Root = earlier.data.Image(); withCounter {
			m.counter.Root, m.system.Root = earlier.counter.Image(), earlier.system.Image()
		}
	}
	a.strike("restore", nodes...)
}

// restore puts data directories back, and leaves the rollback counters.
func (a action) restore() {
	nodes := a.harming(a.nodes, harm{lossy: true, silently: true})
	if a.say(nodes, "restore") {
		a.goBack(nodes, false)
		// An image that matches restored counters would be a whole machine gone back with no reboot, which nothing could detect.
		for _, m := range those(nodes, func(m *machine) bool { return m.oldCounters }) {
			m.data.Root = m.data.Root.Copy(true)
		}
		a.perhapsStart(nodes)
	}
}

// wholeMachine is the harm of a machine that is put back to a snapshot.
var wholeMachine = harm{lossy: true, silently: true, rebooted: true}

func (a action) putBack(nodes []*machine) {
	a.goBack(nodes, true)
	for _, m := range nodes {
		if a.world.reboot(m, false); a.setup.Counter == syncedCounter {
			m.counter.Root = disk.NewDirectory() // nothing could detect a synced rollback counter that is restored too
		}
	}
	a.strike("reboot", nodes...)
}

// rollBack puts whole machines back. If they are two, a third may hold the last copy of a decision. Mostly
// the round then ends with all the others up, and that one hard to copy or out of reach for any time.
func (a action) rollBack() {
	nodes := a.harming(a.nodes, wholeMachine)
	if len(nodes) < 2 || a.r.IntN(4) == 0 {
		if a.say(nodes, "roll-back") {
			a.putBack(nodes)
			a.perhapsStart(nodes)
		}
		return
	}
	a.roundOver = true
	others := a.allBut(nodes)
	hard := others[0]
	for _, m := range others {
		if !slices.Contains(a.everyHit, m) {
			hard = m
		}
	}
	hindrance := pick(a.r, workload.Fault{}, workload.Fault{Do: "delay", Ms: 150}, workload.Fault{Do: "stall-reads"},
		workload.Fault{Do: "slow-reads", Ms: 400}, workload.Fault{Do: "stall-disk"}, workload.Fault{Do: "isolate", To: numbers(nodes[:1])},
		workload.Fault{Do: "isolate"}, workload.Fault{Do: "mute"}, workload.Fault{Do: "pause"}, workload.Fault{Do: "pause"}, workload.Fault{Do: "kill"})
	lasts := pick(a.r, time.Second, 4*time.Second, 8*time.Second, 8*time.Second, 8*time.Second, 20*time.Second, 70*time.Second)
	a.say(nodes, "roll-back-two", hindrance.Do, "on", hard.name, "for", lasts)
	a.putBack(nodes)
	a.restoreService(others)
	if a.awaitOpen(others); hindrance.Do == "" || !running(hard) {
		return
	}
	switch hindrance.Do {
	case "pause":
		hook.Runtime.Freeze(hard.process.id, true)
	case "kill":
		a.world.kill(hard)
	}
	a.strikeWith(hindrance, hard)
	a.strike("mend-disk", nodes...)
	a.startAll(nodes)
	a.crowd(a.setup.Slots, lasts, func() { a.revisit(a.anyone()) })
	time.Sleep(lasts)
}

func (w *world) allBut(machines []*machine) []*machine {
	return those(w.members(), func(m *machine) bool { return !slices.Contains(machines, m) })
}

// awaitOpen waits until the nodes' stores have opened, and their ports.
func (w *world) awaitOpen(machines []*machine) bool {
	return w.await(10*time.Millisecond, func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool {
			p := m.process
			return p != nil && (p.listeners[clientPort] == nil || p.starting == nil && len(w.layout.GroupsOf(uint32(m.number+1))) > 0)
		})
	})
}

// move copies a data directory as cp does, which syncs nothing. The original is kept until the node has opened the copy.
func (a action) move() {
	m := a.nodes[0]
	if m.harm.mayExit || len(a.layout.GroupsOf(uint32(m.number+1))) == 0 || len(a.changes) > 0 || len(a.harming(a.nodes[:1], harm{lossy: true, moved: true})) == 0 {
		return
	}
	a.say(a.nodes[:1], "move")
	a.killAll(a.nodes[:1])
	if dir := m.data.Find(dataDir); dir != nil {
		m.data.Find(dataDir + "/..").Rename(disk.Renaming{To: "verdict", Inode: dir.Copy(false)})
	}
	a.strike("restore", m) // a copy is behind, though it lacks nothing
	a.restoreService(a.nodes[:1])
	if a.awaitOpen(a.nodes[:1]); a.r.IntN(2) == 0 {
		a.nodes = a.nodes[:1]
		a.losePower()
	}
}

// truncate cuts a file short, or deletes it.
func (a action) truncate() {
	nodes := a.harming(a.nodes, harm{lossy: true, silently: true, rotten: true})
	a.killAll(nodes)
	a.damage("truncate", nodes, func(m *machine, path string) {
		n, size := m.data.Find(path), a.r.IntN(len(m.data.Find(path).Data))
		n.Data, n.SavedData, n.UnsavedWrites = n.Data[:size], n.SavedData[:min(size, len(n.SavedData))], nil
		if n.Touch(); a.r.IntN(4) == 0 {
			dir := m.data.Find(path + "/..")
			delete(dir.Names, path[strings.LastIndex(path, "/")+1:])
			delete(dir.SavedNames, path[strings.LastIndex(path, "/")+1:])
		}
	})
	a.perhapsStart(nodes)
}

// rot flips a bit in a file, zeroes a sector or makes it unreadable, while the node may be running.
func (a action) rot() {
	a.damage("rot", a.harming(a.nodes, harm{lossy: true, silently: true, rotten: true}), func(m *machine, path string) {
		n := m.data.Find(path)
		at, bit, sector := a.r.IntN(len(n.Data)), byte(1)<<a.r.IntN(8), a.r.IntN(4) == 0
		if strings.HasSuffix(path, ".log") && n.Data[at] == 0 {
			at %= 2 * disk.SectorBytes // most of a log is zeros, ahead of its commits
		}
		if a.r.IntN(4) == 0 && !sector {
			n.BadSector = disk.Extent{From: at - at%disk.SectorBytes, To: at - at%disk.SectorBytes + disk.SectorBytes}
			return
		}
		for _, content := range [][]byte{n.Data, n.SavedData} {
			if at < len(content) && sector {
				clear(content[at-at%disk.SectorBytes : min(at-at%disk.SectorBytes+disk.SectorBytes, len(content))])
			} else if at < len(content) {
				content[at] ^= bit
			}
		}
	})
}

func (a action) damage(kind string, nodes []*machine, harm func(m *machine, path string)) {
	var paths []any
	for _, m := range nodes {
		files := slices.DeleteFunc(m.data.Root.Files(""), func(path string) bool { return strings.HasSuffix(path, ".blocks") }) // they hold no data
		if len(files) > 0 {
			path := pick(a.r, files...)
			harm(m, path)
			paths = append(paths, path[strings.LastIndex(path, "/")+1:])
		}
	}
	a.say(nodes, kind, paths...)
	a.strike("rot", nodes...)
}

// Disks.

func (a action) slowDisk() {
	f := workload.Fault{Do: pick(a.r, "slow-disk", "slow-reads"), Ms: pick(a.r, 20.0, 100, 400)}
	a.say(a.nodes, f.Do, f.Ms, "ms")
	a.strikeWith(f, a.nodes...)
}

// slowAllDisks makes a cluster that is otherwise well as slow as docs/promises.md allows. That time
// passes is no reason for a second ballot, though a reader meets each vote, or for a refusal.
func (a action) slowAllDisks() {
	if len(a.everyHit) > 0 || hook.Starved {
		return
	}
	a.say(a.members(), "slow-all-disks")
	time.Sleep(history.Settling)
	slow := workload.Fault{Do: "slow-disk", Ms: 300}
	if a.setup.Latency+a.setup.Far+a.setup.Sync > 5*time.Millisecond {
		slow.Ms = 150
	}
	a.strikeWith(slow, a.members()...)
	var slots []*slot
	a.crowd(10, 20*time.Millisecond, func() {
		s := a.newSlot()
		slots = append(slots, s)
		a.crowd(1, 100*time.Millisecond, func() { a.ask(a.anyone(), s, s.read()) })
		answer := a.ask(pick(a.random, a.members()...).number, s, s.first)
		a.judge(history.Progress, answer.Err == nil, s.name, "on slow disks: %v", answer.Err)
	})
	time.Sleep(history.Patience)
	ballots := 0
	for _, s := range slots {
		ballots += len(s.promised)
	}
	a.judge(history.Progress, ballots <= len(slots)*6/5, "", "on slow disks, %d slots took %d ballots", len(slots), ballots)
}

func (a action) hangDisk() {
	do := pick(a.r, "stall-disk", "stall-reads")
	a.say(a.nodes, do)
	a.strike(do, a.nodes...)
}

func (a action) fillDisk() {
	hidden := a.r.IntN(2) == 0
	a.say(a.nodes, "fill-disk", "unannounced:", hidden)
	for _, m := range a.nodes {
		m.data.HidesFull = hidden
	}
	a.strike("fill-disk", a.nodes...)
}

func isLiveLog(path string) bool {
	return strings.Contains(path, "/store-") && strings.HasSuffix(path, "/a.log")
}

// failCall has one of a node's next calls to a disk fail, or a run of them. The node may exit for that, but has lost nothing.
func (a action) failCall() {
	kinds := pick(a.r, []disk.Call{disk.Reading}, []disk.Call{disk.Syncing}, []disk.Call{disk.Writing, disk.Removing}, []disk.Call{disk.Reading, disk.Removing, disk.Writing, disk.Syncing})
	after, onCounter, err := a.r.IntN(pick(a.r, 2, 10, 100)), a.r.IntN(6) == 0, pick(a.r, syscall.EIO, syscall.EIO, syscall.ENOSPC, syscall.EMFILE)
	drawn := pick(a.r, 0, 1, 1, 2, 3, 20)
	times, outage := max(drawn, 1), drawn == 0 && !onCounter && err == syscall.EIO
	nodes := a.harming(a.nodes, harm{mayExit: true, rebooted: onCounter}) // a torn rollback counter is as good as none
	a.say(nodes, "fail-call", "number", after, "of the kinds", kinds, times, "times, on the rollback counter's device:", onCounter, "with:", err, "as an outage of reads:", outage)
	for _, m := range nodes {
		d, left := m.data, times
		if onCounter {
			d = m.counter
		}
		if before := disk.InodeClock; outage && slices.ContainsFunc(d.Root.Files(""), isLiveLog) {
			// The medium is out of reach, and only new files are read back, from a cache.
			d.FailReads(5*time.Second, func(f *disk.File) bool { return f.Inode.Number <= before })
			continue
		}
		var fail func() error
		fail = func() error {
			a.kernel(func() { a.log.Warn("the call fails now", "node", m.name) })
			if left--; left > 0 {
				d.Trap = fail
			}
			return err
		}
		d.Trap, d.TrapAfter, d.Trapped = fail, after, func(kind disk.Call) bool { return slices.Contains(kinds, kind) }
	}
	a.strike("rot", nodes...) // to the judge, both mean that the node may stop voting at any time
	if a.r.IntN(2) == 0 {
		a.killAll(nodes) // most kinds of call are made only by a start
		a.startAll(nodes)
	}
}

// Links.

// cut parts some nodes from all the others or from a few, both ways or one.
func (a action) cut() {
	others := a.allBut(a.nodes)
	if len(others) == 0 {
		for _, m := range a.nodes {
			a.strike("isolate", m)
		}
		a.say(a.nodes, "isolate", "from each other")
		return
	}
	from, f := a.nodes, workload.Fault{Do: pick(a.r, "isolate", "isolate", "mute")}
	switch a.r.IntN(4) {
	case 0:
		f.To = numbers(others[a.r.IntN(len(others)):])
	case 1:
		from, f.To = others, numbers(a.nodes)
	}
	a.say(from, f.Do, "towards", f.To)
	a.strikeWith(f, from...)
}

func (a action) impair() {
	f := pick(a.r, workload.Fault{Do: "delay", Ms: pick(a.r, 60.0, 150, 400)}, workload.Fault{Do: "loss", Share: pick(a.r, 0.02, 0.2)})
	a.say(a.nodes, f.Do, f.Ms+f.Share)
	a.strikeWith(f, a.nodes...)
}

// reset breaks connections of some nodes, to clients too. Each end may notice at another time.
func (a action) reset() {
	nodes := those(a.nodes, running)
	a.say(nodes, "reset")
	for _, m := range nodes {
		for c := range m.process.conns {
			if a.random.IntN(4) > 0 {
				c.reset(syscall.ECONNRESET)
				c.send(segment{end: syscall.ECONNRESET})
			}
		}
		a.hangUp(m)
	}
	a.strike("reset", nodes...)
}

// burst has many callers come at once.
func (a action) burst() {
	a.say(a.nodes[:1], "burst")
	a.crowd(2*a.setup.Slots, pick(a.r, 0, 50*time.Millisecond, time.Second), a.propose)
}
