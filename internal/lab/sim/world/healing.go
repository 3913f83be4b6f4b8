package main

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/lab/history"
)

// die has the cluster heal within seconds, for the rest of the round, and kills a node. So later faults strike while its
// seats move, and healing also takes nodes that are only cut off or frozen. If the cluster was whole, the node must lose
// every seat. When the round ends it returns, and must be used again.
func (a action) die() {
	whole := a.r.IntN(2) == 0
	if whole && !a.mend() || a.healing() || !a.awaitBegun() {
		return
	}
	dead := a.choose(a.r, step{count: 1})
	if len(a.staying()) == len(a.layout.Groups[0]) || a.r.IntN(4) == 0 {
		spare := a.prepareChange("add", dead[0], false)
		if spare == nil {
			return
		}
		spare.request.Spare = true
		if a.keepAsking(spare); !a.awaitBegun() {
			return
		}
	}
	c := &change{request: topology.ChangeRequest{HealAfter: topology.HealAfter(pick(a.r, 1, 1, 3) * int(time.Second))}, heals: true}
	a.changes, a.reseated = append(a.changes, c), true
	a.keepAsking(c)
	a.say(dead, "die")
	a.strike("add", dead...) // its seats change hands, as those of a new node do
	if a.killAll(dead); !whole {
		if a.r.IntN(2) == 0 {
			time.Sleep(time.Second)
			a.strikeAtClaim()
		}
		return
	}
	a.result.Faults["healed"]++
	healed := a.await(500*time.Millisecond, func() bool { return a.movesHaveEnded() && len(a.layout.GroupsOf(uint32(dead[0].number+1))) == 0 })
	a.judge(history.Recovers, healed, "", "node %s is dead, and has not been healed: %+v", dead[0].name, a.layout.Groups)
	if healed && a.layout.Regroup() != nil {
		a.strikeAtRegrouping()
	}
}

// strikeAtRegrouping waits for the coordinators to begin a batch by themselves, and has a fault strike in one of its moves.
func (a action) strikeAtRegrouping() {
	healed := a.layout.Version
	if a.await(100*time.Millisecond, func() bool { a.movesHaveEnded(); return a.layout.Version > healed }) {
		a.result.Faults["regrouped"]++
		a.strikeAtClaim()
	}
}

func (w *world) healing() bool {
	return slices.ContainsFunc(w.changes, func(c *change) bool { return c.heals && !c.done })
}

// healingHasEnded has the cluster heal slowly again once every node is back, and reports whether that is so.
func (w *world) healingHasEnded(c *change) bool {
	layout, err := w.admin().CurrentMap(context.Background())
	if err != nil || slices.ContainsFunc(layout.Nodes, func(n topology.Node) bool { return !n.Leaving && (n.Away || !running(w.machines[n.ID-1])) }) {
		c.trouble = "a node is still away"
		return false
	}
	if slow := topology.HealAfter(topology.DefaultHealAfter); c.request.HealAfter != slow {
		c.request.HealAfter, c.ordered = slow, false
	}
	return layout.HealAfter == c.request.HealAfter
}

// applyList adds and removes several nodes with one command.
func (a action) applyList() {
	if !a.awaitBegun() {
		return
	}
	var changes []*change
	for _, old := range a.some(pick(a.r, 2, 2, 3)) {
		if c := a.prepareChange(pick(a.r, "add", "remove", "replace"), old, a.r.IntN(6) == 0); c != nil {
			changes = append(changes, c)
		}
	}
	var list []topology.Node
	for _, m := range a.staying() {
		list = append(list, m.node())
	}
	for _, c := range changes {
		a.result.Faults["applied"]++
		c.request = topology.ListRequest(list, a.layout)
		a.keepAsking(c)
	}
	if len(changes) > 0 && a.r.IntN(2) == 0 {
		a.strikeAtClaim()
	}
}
