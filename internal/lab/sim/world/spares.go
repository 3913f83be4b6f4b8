package main

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Two machines under one node's name, and a copied disk that holds the last copy of a decision. Each matters only
// after a long series of faults, so each step plays such a series, with drawn variations, and ends its round.

// parked is a machine that is switched off while a spare has its name and address.
type parked struct {
	devices   snapshot
	boots     int
	snapshots []snapshot
	replicas  map[uint32]*shadow
	storedMap uint32
}

// exchange puts another machine in the place of a stopped one, and returns the stopped one.
func (m *machine) exchange(next parked) parked {
	was := parked{snapshot{m.data.Root, m.counter.Root, m.system.Root}, m.boots, m.snapshots, m.replicas, m.storedMap}
	m.data.Root, m.counter.Root, m.system.Root = next.devices.data, next.devices.counter, next.devices.system
	m.boots, m.snapshots, m.replicas, m.storedMap = next.boots, next.snapshots, next.replicas, next.storedMap
	return was
}

// beginSeries ends the round's other faults, and reports whether the cluster is whole.
func (a action) beginSeries() bool {
	a.roundOver = true
	return a.mend()
}

// useSpare sends a node to a spare machine, which votes while a minority is away. Then the other voters go down, and
// the first machine returns to that minority. The node may be a new holder, or its seats may leave it and come back.
func (a action) useSpare() {
	if !a.beginSeries() {
		return
	}
	m, during := pick(a.r, a.members()...), pick(a.r, "nothing", "nothing", "its arrival", "a change that is undone")
	if during == "its arrival" {
		m = a.catchNewHolder(m)
	}
	one, copied := []*machine{m}, a.r.IntN(3) == 0
	a.say(one, "spare", "during", during, "with a copy:", copied)
	a.killAll(one)
	spare := parked{devices: snapshot{disk.NewDirectory(), disk.NewDirectory(), disk.NewDirectory()}, replicas: map[uint32]*shadow{}}
	if copied {
		spare.devices.data = m.data.Root.Copy(true)
	}
	first := m.exchange(spare)
	m.harm = harm{lossy: true}
	a.strike("wipe", m)
	if a.startAll(one); !a.awaitReady() || during == "a change that is undone" && !a.addAndRemove() {
		return
	}
	absent, voters := a.decideWithout(one)
	a.killAll(append(voters, m))
	m.spareVoted = map[uint32]replica.Header{}
	for group, s := range m.exchange(first).replicas {
		if h := s.header; h.Joined && h.Standing == replica.Current && h.Epoch[h.Seat].Term == h.Term {
			m.spareVoted[group] = h
		}
	}
	defer clear(m.spareVoted)
	a.strike("restore", m)
	if a.r.IntN(2) == 0 && len(a.harming(voters[:1], harm{lossy: true})) > 0 {
		voters[0].data.Root = disk.NewDirectory()
		a.strike("wipe", voters[0])
		a.startAll(voters[:1])
	}
	for range pick(a.r, 0, 1, 1, 3) {
		a.startAll(one) // it runs for a moment while nobody hears it
		a.awaitOpen(one)
		time.Sleep(200 * time.Millisecond)
		a.world.reboot(m, false)
		m.harm.rebooted = true
		a.strike("reboot", m)
	}
	a.startAll(absent)
	a.awaitOpen(absent)
	time.Sleep(pick(a.r, 0, time.Second))
	a.startAll(one)
	if a.awaitOpen(one); a.r.IntN(2) == 0 {
		time.Sleep(500 * time.Millisecond)
		a.vouchFor(m) // that is honest: this disk was never put back
	}
	a.challengeAll()
}

// spareStaysKnown checks a header that a first machine has flushed. Until its disk says that it is behind, it must
// neither pass its spare's count nor reach its spare's term. A wrong answer would take a race with the new map as well.
func (w *world) spareStaysKnown(s *shadow, h *replica.Header) {
	spare, voted := s.machine.spareVoted[s.group]
	counts := h.Joined && h.Standing != replica.Behind || h.Succession.Inherited.Holder != 0 && h.Succession.Standing != replica.Behind
	if !voted || !counts || h.Seat != spare.Seat || h.Term > spare.Term {
		delete(s.machine.spareVoted, s.group)
		return
	}
	own, theirs := h.Epoch[h.Seat], spare.Epoch[h.Seat]
	hides := own.Term == theirs.Term && (own.Count > theirs.Count || h.Term < theirs.Term)
	w.judge(history.Remembers, !hides, "", "node %s counts for group %d in %+v, and lacks what its spare did in %+v", s.machine.name, s.group, own, theirs)
}

// catchNewHolder begins to replace a machine, and returns the new one once it has claimed a seat. The other
// nodes are down for a moment then, so that it may inherit the seat, but cannot vote.
func (a action) catchNewHolder(old *machine) *machine {
	if a.askForChange("replace", old, false) == nil {
		return old
	}
	select {
	case holder := <-a.claimed:
		others := a.allBut([]*machine{old, holder})
		a.killAll(others)
		time.Sleep(pick(a.r, 0, time.Second, time.Second))
		a.killAll([]*machine{holder})
		a.startAll(others)
		return holder
	case <-time.After(10 * time.Second):
		a.awaitReady()
		return pick(a.r, a.members()...)
	}
}

// addAndRemove takes some seats from their holders and gives them back. It reports whether the cluster is whole.
func (a action) addAndRemove() bool {
	added := a.askForChange("add", a.members()[0], false)
	if added == nil {
		return true
	}
	if !a.awaitReady() {
		return false
	}
	a.askForChange("remove", added.joining, false)
	return a.awaitReady()
}

// decideWithout kills a minority that has none of the given machines, and has the rest decide new slots.
// It returns that minority, and the other machines that were not given.
func (a action) decideWithout(given []*machine) (absent, voters []*machine) {
	others := a.allBut(given)
	a.r.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	absent, voters = others[:a.tolerance()], slices.Clip(others[a.tolerance():])
	a.killAll(absent)
	a.crowd(6, 200*time.Millisecond, a.propose)
	time.Sleep(2 * time.Second)
	return absent, voters
}

// challengeAll asks about earlier slots for a while.
func (a action) challengeAll() {
	a.crowd(30, 4*time.Second, func() { a.revisit(a.anyone()) })
	time.Sleep(5 * time.Second)
}

// copyLastHolder puts two of a decision's three voters back to snapshots, and moves the third to a new disk that is slow to read.
// With stamps all three would be known to be behind, and the group would refuse.
func (a action) copyLastHolder() {
	if a.tolerance() < 2 || a.setup.TrustDisk || !a.setup.Unstamped || !a.beginSeries() {
		return
	}
	rolled := a.members()[:2]
	var earlier []snapshot
	for _, m := range rolled {
		earlier = append(earlier, m.snapshot())
	}
	a.say(rolled, "roll-back-beside-a-copy")
	_, voters := a.decideWithout(rolled)
	last := voters[0]
	a.killAll(a.members())
	for i, m := range rolled {
		a.revert(m, earlier[i])
	}
	last.harm, last.data.Root = harm{lossy: true, moved: true}, last.data.Root.Copy(true)
	a.strike("restore", last)
	a.startAll(a.allBut(rolled))
	a.awaitOpen(a.allBut(rolled))
	a.strikeWith(workload.Fault{Do: "slow-reads", Ms: 100}, last)
	a.startAll(rolled)
	a.challengeAll()
}
