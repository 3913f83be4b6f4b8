package main

import (
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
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
	if source := a.catchSource(m); a.say(source, "lose-source") {
		a.killAll(source)
		a.awaitCopy(m, source)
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

// catchSource waits until a fetch of a node is out, and returns the machine that it went to, or none after a while.
func (w *world) catchSource(m *machine) []*machine {
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(w.setup.Latency + time.Since(began)/500) {
		for group := range uint32(w.setup.Groups) {
			s := m.replicas[group]
			if s == nil || !s.host.IsValid() {
				continue
			}
			for _, seat := range s.host.FieldByName("copying").FieldByName("seats").Seq2() {
				if !seat.FieldByName("fetch").IsNil() {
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
