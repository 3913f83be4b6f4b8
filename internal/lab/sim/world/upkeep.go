package main

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/local"
)

// upkeep gives a command for some machines, and reports whether any node has carried it out.
func (w *world) upkeep(command admin.Upkeep, machines []*machine) bool {
	operator := w.admin()
	operator.Timeout = 15 * time.Second
	result, err := operator.Upkeep(context.Background(), command, admin.UpkeepRequest{Nodes: names(machines), Force: command == admin.Drain})
	w.log.Info("the operator is told", "result", result, "error", err)
	return len(result.Done) > 0
}

// takesCommands reports whether some member runs, and none is frozen. A frozen node could carry a command out at any later time.
func (w *world) takesCommands() bool {
	frozen := func(m *machine) bool { return running(m) && w.record.State()[m.number].Process != local.Running }
	return slices.ContainsFunc(w.members(), running) && !slices.ContainsFunc(w.members(), frozen)
}

// drain reboots machines as planned. In a group of five that is otherwise well, all must vote again though one more
// has died. Sometimes the snapshots of two of the drained machines are then restored.
func (a action) drain() {
	if !a.takesCommands() {
		return
	}
	well := len(a.everyHit) == 0
	var dead []*machine
	if well && a.tolerance() == 2 && a.r.IntN(3) > 0 {
		all := a.some(len(a.members()))
		dead, a.nodes = all[len(all)-1:], all[:pick(a.r, 2, 2, 3, len(all)-1)]
	}
	nodes := a.harming(a.nodes, harm{rebooted: true})
	if !a.say(nodes, "drain", "dead:", names(dead)) {
		return
	}
	a.killAll(dead)
	a.strike("leave", those(nodes, running)...)
	a.judge(history.Recovers, a.upkeep(admin.Drain, nodes) || !well, "", "nodes %v cannot be drained", names(nodes))
	again := a.r.IntN(3) == 0
	for _, m := range nodes {
		if a.world.reboot(m, a.r.IntN(2) == 0); again {
			m.snapshot()
		}
	}
	a.strike("power-loss", nodes...)
	if !well && !again {
		a.perhapsStart(nodes)
		return
	}
	if a.startAll(nodes); well {
		a.awaitAllBut(dead, func(*machine) {})
	}
	if again {
		a.crowd(3, time.Second, a.propose)
		time.Sleep(1500 * time.Millisecond)
		a.rollBack()
	}
}

// loseMachine cuts the power of some machines, of which one is declared lost and is then replaced. It may still come back.
// In a group of five that is otherwise well, that one command must do.
func (a action) loseMachine() {
	well, lost := len(a.everyHit) == 0, a.nodes[:1]
	noSpare := len(a.layout.Nodes)+len(a.layout.Removed) == len(a.machines)
	if len(a.changes) > 0 || noSpare || !a.takesCommands() || len(a.harming(lost, harm{lossy: true})) == 0 {
		return
	}
	rest := a.allBut(lost)
	rest = a.harming(rest[:a.r.IntN(len(rest)+1)], harm{rebooted: true})
	a.say(slices.Concat(lost, rest), "lose-machine", lost[0].name)
	for _, m := range slices.Concat(lost, rest) {
		a.world.reboot(m, true)
	}
	a.strike("power-loss", slices.Concat(lost, rest)...)
	a.strike("wipe", lost...)
	a.startAll(rest)
	a.reseated = true // healing may begin at once
	time.Sleep(pick(a.r, 0, time.Second, 4*time.Second))
	a.judge(history.Recovers, a.upkeep(admin.DeclareLost, lost) || !well, "", "node %s cannot be declared lost", lost[0].name)
	if well && a.tolerance() == 2 {
		a.awaitAllBut(lost, func(*machine) {})
	}
	a.askForChange("replace", lost[0], a.r.IntN(4) == 0)
	a.perhapsStart(lost)
}

// maintenanceEnds waits until the map shows no node as drained, which must take no command once all have restarted.
func (w *world) maintenanceEnds() bool {
	return w.result.Faults["drain"] == 0 || w.judge(history.Recovers, w.await(500*time.Millisecond, func() bool {
		layout, err := w.admin().CurrentMap(context.Background())
		return err == nil && !slices.ContainsFunc(layout.Nodes, func(n topology.Node) bool { return n.Maintenance })
	}), "", "a node is still in maintenance")
}
