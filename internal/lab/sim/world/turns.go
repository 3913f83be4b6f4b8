package main

import (
	"time"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// forgetInTurn has every voter of some decisions forget while one node's catch-up lasts. Never has more than a minority
// forgotten, since the last is struck only once another votes again, out of that node's reach.
// The step needs a whole cluster with its first map.
func (a action) forgetInTurn() {
	all := a.members()
	if len(all) != 2*a.tolerance()+1 || a.setup.TrustDisk {
		return
	}
	a.r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	waiting, healed, last := all[0], all[1], all[2]
	voters := all[2-a.tolerance() : 3] // of three, the node that waits has only rebooted
	early, absent := voters[:a.tolerance()], a.allBut(voters)
	afterReboot, emptied := a.r.IntN(4) > 0, a.tolerance() == 2 && a.r.IntN(2) == 0
	a.say(voters, "forget-in-turn", "the last to just after a reboot:", afterReboot, "one emptied:", emptied)

	if afterReboot {
		a.rebootApart(last)
	}
	earlier := map[*machine]snapshot{last: last.snapshot()}
	if !a.mend() {
		return
	}
	for _, m := range early {
		earlier[m] = m.snapshot()
	}
	if emptied {
		earlier[healed] = snapshot{disk.NewDirectory(), disk.NewDirectory(), disk.NewDirectory()}
	}
	a.killAll(absent)
	a.crowd(12, 200*time.Millisecond, a.propose)
	time.Sleep(3 * time.Second)

	a.killAll(all[:2])
	a.world.reboot(waiting, false)
	waiting.harm.rebooted = true
	a.strike("reboot", waiting)
	for _, m := range early {
		a.revert(m, earlier[m])
	}
	a.divide(last)
	a.startAll(all)
	time.Sleep(pick(a.r, time.Second, 4*time.Second, 4*time.Second))

	if a.tolerance() == 2 {
		a.divide(healed, last)
	} else {
		a.divide()
		a.strikeWith(workload.Fault{Do: "isolate", To: []int{last.number}}, waiting)
	}
	if time.Sleep(4 * time.Second); !healed.hasCaughtUp() {
		return
	}
	healed.harm = harm{}
	a.say([]*machine{last}, "forget-after-another-caught-up")
	a.revert(last, earlier[last])
	a.divide(healed)
	a.startAll(all)
	a.challengeAll()
}

// hasCaughtUp reports whether each replica has flushed, to the present disk, that it votes. It may reach no majority.
func (m *machine) hasCaughtUp() bool {
	for _, s := range m.replicas {
		if s.root != m.data.Root || !s.header.Joined || s.header.Standing != replica.Current {
			return false
		}
	}
	return true
}

// rebootApart leaves a machine running after a reboot, with a catch-up that cannot end.
func (a action) rebootApart(m *machine) {
	a.divide(m)
	a.world.reboot(m, false)
	m.harm.rebooted = true
	a.strike("reboot", m)
	a.startAll([]*machine{m})
	a.awaitOpen([]*machine{m})
	time.Sleep(pick(a.r, 0, time.Second, time.Second))
}

// divide leaves just one cut, between some machines and all the others.
func (w *world) divide(side ...*machine) {
	w.strikeWith(workload.Fault{Do: "heal", To: numbers(w.machines)}, w.members()...)
	w.strikeWith(workload.Fault{Do: "isolate", To: numbers(w.allBut(side))}, side...)
}

// revert puts a whole machine back to a snapshot, and leaves it down. Its rollback counter is gone.
func (w *world) revert(m *machine, to snapshot) {
	w.killAll([]*machine{m})
	w.reboot(m, false)
	m.harm, m.data.Root, m.counter.Root, m.system.Root = wholeMachine, to.data.Image(), disk.NewDirectory(), to.system.Image()
	w.strike("restore", m)
	w.strike("reboot", m)
}
