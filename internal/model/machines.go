package model

import (
	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// Two machines under one node's name. A spare machine takes the node's place, on an empty disk or on a copy of the
// first machine's disk. Later the first machine returns. Its disk is whole and its own counters vouch for it, so only
// the other replicas can tell it that the spare has voted.

// machine is a node's other machine, to which no message is delivered for now.
type machine struct {
	disk              disk
	settled, returned bool
	// process is zero unless the machine still runs: see Scenario.Overlap.
	process
}

// turnsOfOverlap is how often the node's address may pass between two machines that both run.
const turnsOfOverlap = 3

const emptySpare = "go to a spare machine with an empty disk"

func (n *node) offerMachines(offer offer) {
	g := n.group
	switch {
	case n.other != nil && g.Overlap:
		offer("give the address to the other machine", turns, func(*check.Env) { n.other = n.switchTo(*n.other) })
	case n.other != nil:
		goBack := func(name string, evidence replica.Standing) {
			offer(name, "", func(*check.Env) {
				n.switchTo(*n.other)
				n.other = nil
				n.boot(evidence)
			})
		}
		goBack("go back to the first machine", replica.Current)
		goBack("go back to the first machine, which has rebooted", replica.Unknown)
	case g.Spares > 0 && !n.spared && (!g.Move || n.replica.Header().Seat == 0) && (g.LaterLosses == 0 || n.losses.allowed > 0):
		useSpare := func(name string, holds image, evidence replica.Standing) {
			do := func(env *check.Env) {
				if env.Observe(doomed{}); g.LaterLosses > 0 {
					n.spendLoss(env) // for good, since the node may go back at any time
				}
				n.shown, n.spared = true, true
				n.other = n.switchTo(machine{disk: disk{durable: holds, paged: g.Paged}, settled: n.settled, returned: n.returned || g.Reseated})
				if !g.Overlap {
					n.other.process = process{}
					n.other.disk.endFlush(false)
				}
				n.boot(evidence)
			}
			offer(name, spares, do)
			if g.AnyBoot {
				offer(name+", skipping a boot id", spares, func(env *check.Env) { n.boots++; do(env) })
			}
		}
		useSpare(emptySpare, image{}, replica.Current)
		if !g.Wipes {
			useSpare("go to a spare machine with a copy of the disk", n.disk.durable, replica.Behind)
		}
	}
}

// switchTo makes m the node's machine, and returns the machine that was. The replica of either reads n.disk.
func (n *node) switchTo(m machine) *machine {
	was := &machine{n.disk, n.settled, n.returned, n.process}
	n.disk, n.settled, n.returned, n.process = m.disk, m.settled, m.returned, m.process
	return was
}

// boot starts a process whose id no process of either machine has had.
func (n *node) boot(evidence replica.Standing) {
	n.boots++
	n.start(evidence)
}
