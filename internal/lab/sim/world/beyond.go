package main

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
)

// Beyond what docs/failures.md says is survived, a group refuses, and every answer that is still given must be right.

// last puts a step off until the end of the run, since only a recovery, which ends the cluster, can follow it.
func last(step func(action)) func(action) {
	return func(a action) { a.finale = func() { step(a) } }
}

// goBeyond reports whether a step that loses decisions may strike now. If so it ends the round.
func (a action) goBeyond() bool {
	lossy, _ := a.losses()
	a.roundOver = lossy == 0 && !a.reseated && !a.rehomed && !a.setup.TrustDisk
	return a.roundOver
}

// some returns so many members, those of the step first.
func (a action) some(count int) []*machine { return slices.Concat(a.nodes, a.allBut(a.nodes))[:count] }

// loseMajority empties or damages a majority of disks, perhaps while another node is away. Or it starts a whole group
// without its volumes, rollback counters and all.
func (a action) loseMajority() {
	if !a.goBeyond() {
		return
	}
	lost, how := a.some(a.tolerance()+1), pick(a.r, "emptied", "emptied", "damaged", "unmounted")
	away := a.allBut(lost)[:a.r.IntN(a.tolerance())]
	if how == "unmounted" {
		lost, away = a.someGroup(), nil
	}
	if how == "damaged" && a.random.IntN(2) == 0 {
		lost, away = a.members(), nil
	}
	a.loseDisks(lost, away, how)
}

// damageAll leaves every decision only in damaged files, so that a recovery has to salvage it.
func (a action) damageAll() {
	if a.goBeyond() {
		a.loseDisks(a.members(), nil, "damaged")
	}
}

func (a action) loseDisks(lost, away []*machine, how string) {
	a.say(lost, "lose-majority", how, "away:", names(away))
	a.killAll(slices.Concat(lost, away))
	real := map[*machine]*disk.Inode{}
	for _, m := range lost {
		if how == "unmounted" {
			m.counter.Root, m.system.Root = disk.NewDirectory(), disk.NewDirectory()
		}
		if m.harm, real[m] = m.harm.and(harm{lossy: true}), m.data.Root; how != "damaged" {
			m.data.Root = disk.NewDirectory()
			continue
		}
		for _, path := range m.data.Root.Files("") {
			if n := m.data.Find(path); strings.Contains(path, "MANIFEST") {
				n.Write(bytes.Repeat([]byte{0xff}, len(n.Data)), 0)
			} else if strings.HasSuffix(path, ".sst") && a.random.IntN(2) == 0 {
				n.Write([]byte{0}, len(n.Data)-1) // its footer
			}
		}
	}
	a.strike("wipe", lost...)
	a.restoreService(a.allBut(away))
	a.expectRefusal(lost)
	if how == "damaged" || !a.recoverRealDisks(real) {
		a.recoverCluster(away, how == "damaged")
	}
}

// rollBackMajority puts a majority back to snapshots that the others can disprove. What was decided meanwhile is on no disk.
func (a action) rollBackMajority() {
	if a.setup.Unstamped || !a.goBeyond() {
		return
	}
	lost, earlier := a.some(a.tolerance()+1), map[*machine]snapshot{}
	a.say(lost, "roll-back-majority")
	for _, m := range lost {
		earlier[m] = m.snapshot()
	}
	time.Sleep(6*time.Second + 100*(a.setup.Latency+a.setup.Sync)) // for a few stamps
	a.killAll(a.allBut(lost))
	a.crowd(12, 200*time.Millisecond, a.propose)
	time.Sleep(3 * time.Second)
	a.killAll(lost)
	for _, m := range lost {
		a.revert(m, earlier[m])
	}
	a.restoreService(a.members())
	a.expectRefusal(lost)
	a.recoverCluster(nil, false)
}

// expectRefusal asks for every slot again. No machine may become ready that sits in a group of which a majority is lost.
func (a action) expectRefusal(lost []*machine) {
	a.awaitOpen(lost)
	a.bootstrapAgain()
	time.Sleep(4 * time.Second)
	a.crowd(a.setup.Slots, 5*time.Second, func() { a.revisit(a.anyone()) })
	time.Sleep(8 * time.Second)
	for group := range uint32(len(a.layout.Groups)) {
		seated := those(lost, func(m *machine) bool { return slices.Contains(a.layout.GroupsOf(uint32(m.number+1)), group) })
		if len(seated) <= a.tolerance() {
			continue
		}
		for _, m := range seated {
			a.judge(history.Remembers, a.notReady(m) != "", "", "node %s is ready, and most disks of group %d have forgotten", m.name, group)
		}
	}
}

// someGroup returns the machines of some group.
func (a action) someGroup() (group []*machine) {
	for _, seat := range pick(a.r, a.layout.Groups...) {
		group = append(group, a.machines[seat.Node-1])
	}
	return group
}

// rollBackBlind puts two machines back while a third is gone. The group waits, until the round ends and the third is back.
func (a action) rollBackBlind() {
	if a.tolerance() < 2 || !a.goBeyond() {
		return
	}
	three := a.some(3)
	a.say(three[:2], "roll-back-blind", "away:", three[2].name)
	three[0].harm, three[1].harm = three[0].harm.and(wholeMachine), three[1].harm.and(wholeMachine)
	a.putBack(three[:2])
	a.killAll(three)
	a.restoreService(a.allBut(three[2:]))
	time.Sleep(5 * time.Second)
	a.crowd(a.setup.Slots, 5*time.Second, func() { a.revisit(a.anyone()) })
	time.Sleep(7 * time.Second)
}
