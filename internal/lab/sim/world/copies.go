package main

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// Backups of files, and clusters whose disks are all empty. No rollback counter can show these.

// stateDirs leaves some clusters without lasting counters, which would hide mistakes about the rollback counter.
func (w *world) stateDirs() []string {
	if hook.Random("lasting").IntN(2) == 0 {
		return nil
	}
	return []string{stateDir}
}

// copyBack puts a backup of every file of each machine in place, counters and all.
func (a action) copyBack(nodes []*machine) {
	a.goBack(nodes, true)
	for _, m := range nodes {
		m.data.Root, m.oldCounters = m.data.Root.Copy(true), true
	}
}

// restoreFiles does that with no reboot, so that the rollback counters vouch for the copies.
func (a action) restoreFiles() {
	// A backup from before the first start is an empty machine, which the step wipe draws.
	nodes := a.harming(those(a.nodes, func(m *machine) bool { return m.number < a.setup.Nodes }), harm{lossy: true})
	if a.say(nodes, "restore-files") {
		a.copyBack(nodes)
		a.perhapsStart(nodes)
	}
}

// restoreAllFiles gives every machine a backup.
func (a action) restoreAllFiles() {
	if all := a.members(); a.goBeyond() && a.say(all, "restore-all-files") {
		a.startAllSpoilt(false, func() {
			a.copyBack(all)
			for _, m := range all {
				a.world.reboot(m, false)
			}
		})
	}
}

// emptyAll reboots every machine without its data volume. If there are no lasting counters, the machines are new ones.
func (a action) emptyAll() {
	all, lasting := a.members(), a.stateDirs() != nil
	if !a.goBeyond() {
		return
	}
	if lasting && hook.Random("old disks").IntN(2) == 0 {
		a.bringOldDisksBack(all)
		return
	}
	a.say(all, "empty-all", "lasting counters:", lasting)
	a.startAllSpoilt(lasting, func() {
		for _, m := range all {
			a.world.reboot(m, a.r.IntN(2) == 0)
			m.data.Root, m.counter.Root = disk.NewDirectory(), disk.NewDirectory()
		}
	})
}

// bringOldDisksBack gives each machine in turn an empty disk, and later reboots them all on their old ones, perhaps
// after a start with no volume. Only the lasting counters show those to be old.
func (a action) bringOldDisksBack(all []*machine) {
	old, bare := map[*machine]*disk.Inode{}, a.r.IntN(2) == 0
	a.say(all, "old-disks-return", "after an empty start:", bare)
	a.restoreService(all)
	a.awaitAllBut(nil, func(*machine) {})
	for _, m := range all {
		a.killAll([]*machine{m})
		m.harm, old[m], m.data.Root = m.harm.and(harm{lossy: true}), m.data.Root, disk.NewDirectory()
		a.strike("wipe", m)
		a.startAll(all)
		a.awaitAllBut(nil, func(*machine) {})
	}
	a.crowd(5, time.Second, a.propose)
	time.Sleep(2 * time.Second)
	a.startAllSpoilt(true, func() {
		if bare {
			for _, m := range all {
				m.data.Root = disk.NewDirectory()
			}
			a.strike("wipe", all...)
			a.startAll(all)
			a.awaitOpen(all)
			a.killAll(all)
		}
		for _, m := range all {
			a.world.reboot(m, a.r.IntN(2) == 0)
			m.data.Root, m.counter.Root = old[m], disk.NewDirectory()
		}
	})
}

// startAllSpoilt has every machine start on what spoil leaves it. None may become ready. If the lasting counters
// show the loss, each node must find that by itself: the other nodes, or the lack of a permit, would hide its mistake.
// If the real files turn up afterwards, they are copies, as when a cluster has moved.
func (a action) startAllSpoilt(countersShowIt bool, spoil func()) {
	all, real := a.members(), map[*machine]*disk.Inode{}
	a.killAll(all)
	for _, m := range all {
		m.harm, real[m] = m.harm.and(harm{lossy: true}), m.data.Root.Copy(true)
	}
	spoil()
	a.strike("wipe", all...)
	a.restoreService(all)
	a.expectRefusal(all)
	for _, m := range those(all, func(*machine) bool { return countersShowIt }) {
		for _, group := range a.layout.GroupsOf(uint32(m.number + 1)) {
			if s := m.replicas[group]; s != nil && s.root == m.data.Root {
				a.judge(history.Remembers, s.startedAs == replica.Behind, "", "node %s starts group %d as %v, against its lasting counter", m.name, group, s.startedAs)
			}
		}
	}
	if !a.recoverRealDisks(real) {
		a.recoverCluster(nil, false)
	}
}
