package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/store/changelog"
)

// loseSource has a node miss some decisions, or lose its disk. While it copies them, the node that it fetches from
// dies and stays down. It must get the rest from the others. The step needs a whole cluster with its first map.
func (a action) loseSource() {
	behind, m := a.nodes[:1], a.nodes[0]
	a.say(behind, "kill")
	a.killAll(behind)
	a.crowd(12, 200*time.Millisecond, a.propose)
	time.Sleep(2 * time.Second)
	if a.r.IntN(3) > 0 && a.say(a.harming(behind, harm{lossy: true}), "wipe") {
		m.data.Root = disk.NewDirectory()
		a.strike("wipe", m)
	}
	a.startAll(behind)
	if source := a.catchSource(m, "fetch"); a.say(source, "lose-source") {
		a.killAll(source)
		a.awaitCopy(m, source)
	}
}

// outlastLogs has a node miss some promises, votes and decisions that no change log names any more. While it compares
// ranges to find them, callers go on, and a fault strikes either end. The step needs a whole cluster with its first map.
func (a action) outlastLogs() {
	absent, rest := a.nodes[:1], a.allBut(a.nodes[:1])
	a.crowd(pick(a.r, 10, 30), 200*time.Millisecond, a.propose)
	time.Sleep(pick(a.r, 150*time.Millisecond, time.Second))
	a.say(absent, "outlast-logs")
	if a.killAll(absent); a.r.IntN(2) == 0 && len(a.harming(absent, harm{rebooted: true})) > 0 {
		a.world.reboot(absent[0], true)
		a.strike("power-loss", absent...)
	}
	a.crowd(pick(a.r, 6, 30), 200*time.Millisecond, a.propose)
	time.Sleep(pick(a.r, 150*time.Millisecond, time.Second))
	for range 2 { // the first start moves the changes from the write-ahead log to a file
		a.killAll(rest)
		for _, m := range rest {
			deleteChanges(m.data.Root)
		}
		a.startAll(rest)
		a.awaitOpen(rest)
		time.Sleep(500 * time.Millisecond)
	}
	a.startAll(absent)
	a.crowd(pick(a.r, 0, 10), time.Second, a.visit)
	if source := a.catchSource(absent[0], pick(a.r, "held", "cancel")); a.say(source, "compare-ranges") {
		a.nodes = pick(a.r, source, source, absent)
		pick(a.r, action.restart, action.restart, action.losePower, action.restore, action.cut, action.reset, action.closeSome, action.slowDisk, action.burst)(a)
	}
}

func deleteChanges(directory *disk.Inode) {
	for _, name := range slices.Sorted(maps.Keys(directory.Names)) {
		if deleteChanges(directory.Names[name]); strings.HasSuffix(name, changelog.Suffix) {
			delete(directory.Names, name)
			delete(directory.SavedNames, name)
		}
	}
}

// awaitCopy requires that a node comes to hold the decisions of all slots so far, without its dead source.
func (a action) awaitCopy(m *machine, source []*machine) {
	rest, slots, trouble := a.allBut(source), a.slots, ""
	copied := a.await(500*time.Millisecond, func() bool {
		trouble = m.lacks(slots, rest)
		return trouble == ""
	})
	a.judge(history.Recovers, copied, "", "since its source %s died, %s", source[0].name, trouble)
}

// catchSource waits until a node's source has a field set: "fetch" for any fetch, "cancel" while it reads a range or is shipped
// tables, and "held" once it has sent a range. It returns that source's machine, or none after a while.
func (w *world) catchSource(m *machine, field string) []*machine {
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(w.setup.Latency + time.Since(began)/500) {
		for group := range uint32(w.setup.Groups) {
			s := m.replicas[group]
			if s == nil || !s.host.IsValid() {
				continue
			}
			for _, seat := range s.host.FieldByName("copying").FieldByName("seats").Seq2() {
				if !seat.FieldByName(field).IsNil() {
					return []*machine{w.machines[seat.FieldByName("node").Uint()-1]}
				}
			}
		}
	}
	return nil
}

// lacks describes a decision among some slots that one of the others has flushed, and this machine has not.
func (m *machine) lacks(slots []*slot, others []*machine) string {
	for _, s := range slots {
		if own := m.replicas[s.group]; own == nil || own.onDisk(s.name).Decided {
			continue
		}
		for _, other := range others {
			if held := other.replicas[s.group]; held != nil && held.records[s.name].Decided {
				return fmt.Sprintf("node %s has not copied the decision of %q, which %s holds", m.name, s.name, other.name)
			}
		}
	}
	return ""
}
