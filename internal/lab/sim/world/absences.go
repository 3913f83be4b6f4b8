package main

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Any round in which the cluster heals within seconds marks seats absent, under all its other faults. This file has what the judge
// is told of that, and the step that aims at it.

// noteMarks tells the judge whose seats are not present, by the latest Presence that any replica has flushed.
func (w *world) noteMarks() {
	var marked uint64
	for group := range uint32(w.setup.Groups) {
		var latest replica.Epoch
		for _, m := range w.machines {
			for seat := range latest {
				if s := m.replicas[group]; s != nil {
					latest[seat].Presence = max(latest[seat].Presence, s.header.Epoch[seat].Presence)
				}
			}
		}
		for _, m := range w.machines {
			if s := m.replicas[group]; s != nil && latest[s.seat].Presence.Stage() != replica.Present {
				marked |= 1 << m.number
			}
		}
	}
	if marked == w.marked || w.record == nil {
		return
	}
	if marked&^w.marked != 0 {
		w.result.Faults["marked-absent"]++
		w.judge(history.Progress, w.reseated || time.Since(w.origin) > topology.DefaultHealAfter, "", "the seats of the nodes %b are marked absent too soon", marked)
	}
	w.marked = marked
	w.record.Marked(marked)
}

// outlastHealing keeps a minority away until its seats are absent, where no node can take them. Then the others reboot, and must
// go on though some are put back. Or else one of the minority first returns and votes, and its witnesses are put back to before that.
func (a action) outlastHealing() {
	all := a.members()
	if len(all) != 2*a.tolerance()+1 || !a.beginSeries() {
		return
	}
	a.r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	away := all[:1+a.r.IntN(a.tolerance())]
	a.outlasting = true
	defer func() { a.outlasting = false }()
	rest, patience := a.allBut(away), a.healSoon()
	if !a.awaitBegun() {
		return
	}
	a.r.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	reverted, earlier := rest[:min(a.r.IntN(a.tolerance()+2), a.tolerance())], map[*machine]snapshot{}
	perhapsSnapshot := func() {
		for _, m := range reverted {
			if _, taken := earlier[m]; !taken || a.r.IntN(2) == 0 {
				earlier[m] = m.snapshot()
			}
		}
	}
	if a.setup.TrustDisk {
		reverted = nil
	}
	how, returns := pick(a.r, "kill", "isolate"), a.r.IntN(2) == 0
	a.say(away, "outlast-healing", "by", how, "one returns:", returns, "put back:", names(reverted))
	perhapsSnapshot()

	// Some decisions are on a bare majority, which has the nodes that go away.
	bare := slices.Concat(away, rest)[a.tolerance()+1:]
	a.strikeWith(workload.Fault{Do: "isolate"}, bare...)
	a.crowd(6, 200*time.Millisecond, a.propose)
	time.Sleep(500 * time.Millisecond)
	if a.divide(away...); how == "kill" {
		a.killAll(away)
	}
	a.crowd(6, patience+2*time.Second, a.propose)
	time.Sleep(patience + pick(a.r, 0, time.Second, 2*time.Second))
	perhapsSnapshot()
	if time.Sleep(history.Settling); hook.Starved && !a.judge(history.Recovers, a.await(time.Second, func() bool { return areAbsent(away, rest) }), "", "nodes %v are not absent", names(away)) {
		return
	}
	a.record.ExpectAbsent(numbers(away))
	perhapsSnapshot()

	if returns {
		a.voteAfterReturn(away, rest)
	}
	rebooted := slices.Concat(reverted, rest[len(reverted):][:a.r.IntN(len(rest)-len(reverted)+1)])
	for _, m := range rebooted {
		if slices.Contains(reverted, m) {
			a.revert(m, earlier[m])
			continue
		}
		a.world.reboot(m, true)
		m.harm.rebooted = true
		a.strike("power-loss", m)
	}
	a.startAll(rest)
	a.challengeAll()
	if time.Sleep(history.Settling); !returns && (len(reverted) == 0 || a.setup.Unstamped) {
		a.result.Faults["rebooted-beside-the-absent"]++
		a.awaitAllBut(away, func(*machine) {})
	}
}

// voteAfterReturn brings the first node of away back, has it try to decide slots with the first of the rest, and kills it.
func (a action) voteAfterReturn(away, rest []*machine) {
	a.startAll(away[:1])
	switch pick(a.r, "failing", "witnessed", "unwitnessed") {
	case "failing":
		a.divide(away[1:]...)
		time.Sleep(time.Duration(a.r.Int64N(int64(time.Second))))
	case "witnessed":
		a.divide(away[1:]...)
		a.awaitAllBut(away[1:], func(*machine) {})
		fallthrough
	default:
		a.divide(slices.Concat(away[1:], rest[a.tolerance():])...)
		a.crowd(12, 3*time.Second, a.propose)
		time.Sleep(3 * time.Second)
	}
	a.killAll(away[:1])
	a.divide(away...)
}

// areAbsent reports whether each replica of the rest has flushed that of the seats of some nodes.
func areAbsent(away, rest []*machine) bool {
	for _, m := range rest {
		for _, s := range m.replicas {
			if s.header.Epoch.At(replica.Absent).Len() < len(away) {
				return false
			}
		}
	}
	return true
}
