package main

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/lab/sim/hook"
)

// A run is a few rounds. Each is a series of steps that are drawn without regard to each other,
// after which all is mended and the cluster must become whole. No scene is scripted. A step is
// skipped when its time comes if it would take the round beyond what docs/failures.md says is
// survived, so any part of a schedule is a valid schedule too, and can be tried when shrinking.

// step is one fault or command.
type step struct {
	name string
	gap  time.Duration // before it
	verb *verb
	// count is how many nodes it strikes, and among which it prefers them.
	count int
	among preference
	seed  uint64 // of what else it draws
}

type preference uint8

const (
	anyNodes   preference = iota
	sameNodes             // as the last step
	freshNodes            // that the round has not struck yet
)

// rareVerbs make cases that independent faults reach in one seed of a thousand or fewer. Each is the only step of a
// further round, with which one seed in 16 begins.
var rareVerbs = []verb{{do: action.loseSource}, {do: last(action.damageAll)}, {do: action.forgetInTurn}, {do: last(action.rollBackMajority)}, {do: action.outlastLogs}}

func drawSchedule(s setup) (rounds [][]step) {
	r := hook.Random("schedule")
	// Each seed has only some of the verbs, so that those meet each other often.
	var urn []*verb
	for keep := pick(r, 0.15, 0.3, 0.6); len(urn) < 6; {
		for i := range verbs {
			if r.Float64() < keep {
				urn = append(urn, slices.Repeat([]*verb{&verbs[i]}, verbs[i].weight)...)
			}
		}
	}
	const ms = time.Millisecond
	gaps := []time.Duration{0, 5 * ms, 100 * ms, 500 * ms, 500 * ms, 1500 * ms, 1500 * ms, 100 * ms, 20 * ms, 4000 * ms, 8000 * ms}
	if i := int(hook.Ordered.Seed % 16); i < len(rareVerbs) && !slices.Contains(hook.Ordered.Without, "0.1") {
		rounds = append(rounds, []step{{name: "0.1", gap: 500 * ms, verb: &rareVerbs[i], count: 1, seed: hook.Random("rare step").Uint64()}})
	}
	for round := range s.Rounds {
		var steps []step
		for i := range 2 + r.IntN(7) {
			steps = append(steps, step{
				name: fmt.Sprintf("%d.%d", round+1, i+1), gap: time.Duration((0.5 + r.Float64()/2) * float64(pick(r, gaps...))),
				verb: pick(r, urn...), count: pick(r, 1, 1, 1, 2, 2, 2, 3, s.Nodes), among: preference(r.IntN(3)), seed: r.Uint64(),
			})
		}
		if r.IntN(3) == 0 {
			// What a disk forgets matters most if only a bare majority had it. So a minority is often away from the start.
			steps[0].verb, steps[0].count = &verb{do: pick(r, action.kill, action.cut)}, min(s.Nodes-1, 4)/2
			steps[1].gap, steps[1].count, steps[1].among = steps[1].gap+300*ms, steps[0].count, freshNodes
		}
		steps = slices.DeleteFunc(steps, func(s step) bool { return slices.Contains(hook.Ordered.Without, s.name) })
		rounds = append(rounds, steps)
	}
	return rounds
}

// changesMembers reports whether any step may add or remove a node.
func changesMembers(rounds [][]step) bool {
	code := func(do func(action)) uintptr { return reflect.ValueOf(do).Pointer() }
	return slices.ContainsFunc(slices.Concat(rounds...), func(s step) bool {
		changers := []func(action){action.changeMembers, action.replaceMany, action.useSpare, action.die, action.applyList, action.loseMachine}
		return slices.ContainsFunc(changers, func(do func(action)) bool { return code(do) == code(s.verb.do) })
	})
}

// play does one round, and reports whether the cluster became whole again.
func (w *world) play(round []step) bool {
	if len(round) == 0 {
		return true
	}
	w.lastHit, w.everyHit = nil, nil
	for _, m := range w.members() {
		m.snapshot()
	}
	for _, s := range round {
		w.crowd((w.setup.Slots+3)/4, s.gap, w.visit)
		// These are under way when the fault strikes.
		moment := min(s.gap, 4*(w.setup.Latency+w.setup.Sync))
		time.Sleep(s.gap - moment)
		w.crowd(min(4, w.setup.Slots/2), moment, w.visit)
		w.crowd(w.random.IntN(2), moment, w.hurry)
		if len(w.slots) < 30 && len(w.everyHit) > w.tolerance() { // so many may have lost their notes of the latest decisions
			w.crowd(2, 2*moment, w.readMany)
		}
		time.Sleep(moment)

		w.endChanges()
		r := rand.New(rand.NewPCG(s.seed, 0))
		a := action{w, r, w.choose(r, s), s.name}
		w.result.Ingredients = append(w.result.Ingredients, hook.Ingredient{Name: s.name})
		if s.verb.do(a); w.roundOver {
			break
		}
	}
	w.crowd(w.setup.Slots/2, time.Second, w.visit)
	if !w.roundOver {
		time.Sleep(pick(w.random, 10*time.Millisecond, time.Second, time.Second, 8*time.Second))
	}
	w.roundOver = false
	return w.mend()
}

// choose picks the nodes of a step.
func (w *world) choose(r *rand.Rand, s step) []*machine {
	all := w.members()
	r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	rank := func(m *machine) int {
		if s.among == sameNodes && slices.Contains(w.lastHit, m) || s.among == freshNodes && !slices.Contains(w.everyHit, m) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(all, func(a, b *machine) int { return rank(a) - rank(b) })
	return all[:min(s.count, len(all))]
}

// members returns the machines that have a cluster file, including any that is joining or leaving.
func (w *world) members() []*machine {
	return those(w.machines, func(m *machine) bool { return m.file != nil })
}

func those(machines []*machine, is func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return !is(m) })
}

// tolerance is how many of its replicas a group can do without.
func (w *world) tolerance() int { return len(w.founding.Groups[0]) / 2 }

// rolledBack reports whether a machine may have lost data with nothing to show for it.
func (h harm) rolledBack() bool { return h.silently && h.rebooted }

func (h harm) and(more harm) harm {
	moved := (h.moved || more.moved) && h.lossy == h.moved && more.lossy == more.moved
	return harm{h.lossy || more.lossy, h.silently || more.silently, h.rebooted || more.rebooted, h.rotten || more.rotten, h.mayExit || more.mayExit, moved, h.counted && !more.lossy}
}

// losses counts the machines that may have lost data, and those among them that were rolled
// back. A change of members is no loss while the old holder has its disk.
func (w *world) losses() (lossy, rolledBack int) {
	for _, m := range w.machines {
		if m.harm.lossy {
			lossy++
		}
		if m.harm.rolledBack() {
			rolledBack++
		}
	}
	return lossy, rolledBack
}

// mayExit reports whether some node may end at any moment, for a call to its disk that fails.
func (w *world) mayExit() bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.harm.mayExit })
}

// survivable is the edge of docs/failures.md: a minority may lose its data, noticed or not. Any number may be
// down, cut off or rebooted besides, for any time.
func (w *world) survivable() bool {
	lossy, rolledBack := w.losses()
	return lossy <= w.tolerance() && (rolledBack == 0 || !w.setup.TrustDisk)
}

// harming notes a harm to those of some machines that the cluster can survive it on, and returns them.
func (w *world) harming(machines []*machine, h harm) []*machine {
	return those(machines, func(m *machine) bool {
		before := m.harm
		if m.harm = before.and(h); w.survivable() {
			return true
		}
		m.harm = before
		return false
	})
}
