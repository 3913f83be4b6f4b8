package main

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/client"
	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/load"
)

// Beyond what docs/failures.md says is survived, a slot may be decided twice. That excuses only
// the slots whose decision no replica in reach has stored. Every promise still holds for the
// others, and wherever two decisions survive they must be reported.

// goBeyond reports whether a step that loses decisions may strike now. If so it ends the round.
func (a action) goBeyond() bool {
	lossy, _ := a.losses()
	a.roundOver = lossy == 0 && !a.reseated && !a.rehomed && !a.setup.TrustDisk
	return a.roundOver
}

// some returns so many members, those of the step first.
func (a action) some(count int) []*machine { return slices.Concat(a.nodes, a.allBut(a.nodes))[:count] }

// excuseAllBut excuses each slot whose decision none of some machines has stored.
func (w *world) excuseAllBut(survivors []*machine) {
	for _, s := range w.slots {
		s.excused = s.excused || !slices.ContainsFunc(survivors, func(m *machine) bool {
			return m.replicas[s.group] != nil && m.replicas[s.group].records[s.name].Decided
		})
	}
}

// loseMajority takes a majority of disks, perhaps while another node is away, and accepts the loss.
// Only disks that are emptied lose anything: damaged files are salvaged, and a mistyped directory is put right.
// So are the volumes of a whole group that were not mounted, rollback counters and all.
func (a action) loseMajority() {
	if !a.goBeyond() {
		return
	}
	lost, how := a.some(a.tolerance()+1), pick(a.r, "emptied", "emptied", "damaged", "mistyped")
	away := a.allBut(lost)[:a.r.IntN(a.tolerance())]
	if how == "mistyped" && a.setup.Nodes > len(a.layout.Groups[0]) {
		if group, witnessed := a.witnessedGroup(); witnessed && a.r.IntN(3) > 0 {
			lost, away, how = group, nil, "unmounted"
		}
	}
	outage := a.random.IntN(2) == 0
	if how == "damaged" && a.random.IntN(2) == 0 {
		lost, away = a.members(), nil // so that every decision rests on the salvage
	}
	a.say(lost, "lose-majority", how, "away:", names(away))
	a.killAll(slices.Concat(lost, away))
	if how == "emptied" {
		a.excuseAllBut(a.allBut(slices.Concat(lost, away)))
	} else if len(away) > 0 {
		a.excuseAllBut(a.allBut(away))
	}
	real := map[*machine]*inode{}
	for _, m := range lost {
		if how == "unmounted" {
			m.counter.root, m.system.root = newDirectory(), newDirectory()
		}
		if m.harm, real[m] = m.harm.and(harm{lossy: true}), m.data.root; how != "damaged" {
			m.data.root = newDirectory()
			continue
		}
		for _, path := range m.data.root.files("") {
			if n := m.data.find(path); strings.Contains(path, "MANIFEST") {
				n.write(bytes.Repeat([]byte{0xff}, len(n.data)), 0)
			} else if strings.HasSuffix(path, ".sst") && a.random.IntN(2) == 0 {
				n.write([]byte{0}, len(n.data)-1) // its footer
			}
		}
		if outage {
			m.data.failReads(10*time.Second, func(f *file) bool { return strings.Contains(f.name, "damaged-") })
		}
	}
	a.strike("wipe", lost...)
	a.restoreService(a.allBut(away))
	if how == "mistyped" || how == "unmounted" {
		a.awaitOpen(lost)
		time.Sleep(10 * time.Second) // the operator comes to see the mistake
		a.killAll(lost)
		for _, m := range lost {
			m.data.root = real[m]
		}
		a.startAll(lost)
	}
	named := away
	if slow := a.allBut(slices.Concat(lost, away)); a.r.IntN(3) == 0 && len(slow) > 0 && a.awaitOpen(slow) {
		// One that is in reach must be copied, however long its disk hangs, and though the operator gives it up.
		named = append(slow[:1:1], away...)
		a.strike("stall-disk", slow[0])
		time.AfterFunc(8*time.Second, func() { a.strike("mend-disk", slow[0]) })
	}
	a.goOnWithout(away, func(m *machine) {
		if !m.harm.lossy {
			a.vouchFor(m)
			return
		}
		_, _ = a.admin().Overrule(context.Background(), m.address(), m.name, "accept-loss", names(named)) // it is repeated
	})
}

// witnessedGroup returns the machines of some group, and whether any other machine holds a seat, and so remembers them.
func (a action) witnessedGroup() (group []*machine, witnessed bool) {
	for _, seat := range pick(a.r, a.layout.Groups...) {
		group = append(group, a.machines[seat.Node-1])
	}
	return group, slices.ContainsFunc(a.allBut(group), func(m *machine) bool { return len(a.layout.GroupsOf(uint32(m.number+1))) > 0 })
}

// rollBackBlind puts two machines back while a third is gone. The group waits, until an operator accepts the loss.
func (a action) rollBackBlind() {
	if a.tolerance() < 2 || !a.goBeyond() {
		return
	}
	three := a.some(3)
	a.say(three[:2], "roll-back-blind", "away:", three[2].name)
	three[0].harm, three[1].harm = three[0].harm.and(wholeMachine), three[1].harm.and(wholeMachine)
	a.putBack(three[:2])
	a.killAll(three)
	a.excuseAllBut(a.allBut(three))
	a.restoreService(a.allBut(three[2:]))
	began := time.Now()
	a.goOnWithout(three[2:], func(m *machine) {
		if time.Since(began) > 10*time.Second {
			_, _ = a.admin().Overrule(context.Background(), m.address(), m.name, "accept-loss", names(three[2:])) // it is repeated
		}
	})
}

// goOnWithout waits for the other nodes, helping each that is not ready, and then has rivals propose for the excused slots.
func (w *world) goOnWithout(away []*machine, help func(*machine)) {
	w.awaitAllBut(away, func(m *machine) {
		if len(away) > 0 && strings.Contains(w.notReady(m), "to which a later map may have given a seat") {
			w.restoreService(away) // as the refusal says
		}
		help(m)
	})
	for _, s := range w.slots {
		if s.excused {
			w.crowd(1, time.Second, func() { w.question(w.anyone(), s) })
		}
	}
	time.Sleep(2 * time.Second)
}

// settleSplits follows converge. Each slot with two decisions must be listed, and refused by every node, until it is settled.
func (w *world) settleSplits() {
	var splits []string
	for _, s := range w.slots {
		if holder := w.machines[w.layout.Groups[s.group][0].Node-1]; holder.replicas[s.group].records[s.name].Conflicted() {
			splits = append(splits, s.name)
		}
	}
	if len(splits) == 0 {
		return
	}
	w.result.Faults["split"] += len(splits)
	ctx := context.Background()
	var listed []admin.Conflict
	var err error
	// A node may have written a conflict a moment before it counts it.
	w.await(time.Second, func() bool {
		listed, err = w.admin().Conflicts(ctx)
		return len(listed) >= len(splits)
	})
	kept := map[string]string{}
	for _, name := range splits {
		i := slices.IndexFunc(listed, func(c admin.Conflict) bool { return c.Slot == name })
		a := w.ask(w.anyone(), w.slotNamed[name], w.slotNamed[name].read())
		refused := errors.Is(a.Err, client.ErrConflict) || a.Err != nil && strings.Contains(a.Err.Error(), "conflicting-decisions")
		if w.judge(history.ShowsSplit, i >= 0 && refused, name, "listed: %t (%v); a read gets %.40q, with the error %v", i >= 0, err, a.Value, a.Err) {
			s := w.slotNamed[name]
			keep := pick(w.random, w.machines[w.layout.Groups[s.group][0].Node-1].replicas[s.group].records[name].Decisions()...)
			_, err := w.admin().Settle(ctx, admin.Settlement{Slot: name, Keep: admin.ChoiceID(name, keep)})
			w.judge(history.ShowsSplit, err == nil, name, "it cannot be settled: %v", err)
			kept[name] = keep.Value
		}
	}
	w.converge()
	for name, value := range kept {
		a := w.ask(w.anyone(), w.slotNamed[name], w.slotNamed[name].read())
		w.judge(history.ShowsSplit, a.Outcome == load.Decided && string(a.Value) == value, name, "it was settled as %.40q, and a read gets %.40q, with the error %v", value, a.Value, a.Err)
	}
}
