package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/sim/hook"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Changes of members may overlap, in any way that docs/members.md allows. Each must end once the machines are up.

// change is a change of members that has been asked for.
type change struct {
	request          topology.ChangeRequest
	joining, leaving *machine // either may be nil
	late             bool     // the new machine is left for a later step to start
	heals            bool     // it lasts for as long as the cluster heals quickly: see action.die
	ordered          bool     // the request has been taken. From then on it is only followed, so nothing may undo it
	begun, done      bool
	trouble          string
}

func (w *world) joining(m *machine) bool {
	return slices.ContainsFunc(w.changes, func(c *change) bool { return c.joining == m })
}

func (w *world) leaving(m *machine) bool {
	return slices.ContainsFunc(w.changes, func(c *change) bool { return c.leaving == m })
}

// staying returns the machines that are members once every change has ended.
func (w *world) staying() []*machine {
	return those(w.machines, func(m *machine) bool { return (m.file != nil || w.joining(m)) && !w.leaving(m) })
}

// changeMembers adds, removes or replaces a node. Half of the time a fault then strikes in the hand-over.
func (a action) changeMembers() {
	c := a.askForChange(pick(a.r, "add", "remove", "replace", "replace"), a.nodes[0], a.r.IntN(6) == 0)
	if c == nil {
		return
	}
	if a.r.IntN(2) == 0 {
		a.strikeAtClaim()
	} else if c.joining != nil && !c.late && a.r.IntN(2) == 0 {
		a.loseNewNode(c.joining)
	}
	for patience := pick(a.r, 0, 0, 50); patience > 0 && !c.done; patience-- {
		time.Sleep(100 * time.Millisecond)
	}
}

// replaceMany replaces a node whose successor is late, and others that are down meanwhile. Those
// come back, and the new machines then start together, so that their claims may cross.
func (a action) replaceMany() {
	if len(a.changes) > 0 || a.askForChange("replace", a.nodes[0], true) == nil {
		return
	}
	down := those(a.some(1 + a.tolerance())[1:], func(m *machine) bool { return !a.joining(m) })
	a.awaitBegun()
	a.killAll(down)
	for _, m := range down {
		a.askForChange("replace", m, true)
	}
	a.awaitBegun()
	a.startAll(down)
	time.Sleep(pick(a.r, 0, time.Second, time.Second))
	if a.startAll(those(a.members(), a.joining)); a.r.IntN(3) == 0 {
		a.strikeAtClaim()
	}
}

// strikeAtClaim waits until a new holder has claimed a seat, when its group has one vote fewer. A fault then strikes that node, or others.
func (a action) strikeAtClaim() {
	select {
	case newHolder := <-a.claimed:
		if a.r.IntN(4) == 0 && a.joining(newHolder) && !a.leaving(newHolder) {
			a.result.Faults["removed-at-a-claim"]++
			a.removeNewNode(newHolder)
			return
		}
		if a.nodes = []*machine{newHolder}; a.r.IntN(3) > 0 {
			others := a.allBut(a.nodes)
			a.r.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			a.nodes = others[:pick(a.r, 1, 2)]
		}
	case <-time.After(3 * time.Second):
		return
	}
	a.result.Faults["at-a-claim"]++
	if a.r.IntN(4) == 0 {
		a.rollBack()
		return
	}
	how := pick(a.r, "kill", "reboot", "power-loss")
	a.log.Warn("and as a seat is claimed", "nodes", names(a.nodes), "fail by", how)
	if how != "kill" {
		a.nodes = a.harming(a.nodes, harm{rebooted: true})
	}
	for _, m := range a.nodes {
		if how != "kill" {
			a.world.reboot(m, how == "power-loss")
		}
		a.world.kill(m)
	}
	a.strike(how, a.nodes...)
	a.perhapsStart(a.nodes)
}

// loseNewNode waits until a new node has come to some point of a move, and has it die there.
func (a action) loseNewNode(m *machine) {
	runs := func(shows func(replica.Header) bool) func() bool {
		return func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(m.replicas)), func(s *shadow) bool { return shows(s.header) })
		}
	}
	points := map[string]func() bool{
		"as-a-learner":    runs(func(replica.Header) bool { return true }),
		"at-its-grant":    func() bool { return m.granted },
		"before-a-finish": runs(func(h replica.Header) bool { return h.Joined }),
	}
	point := pick(a.r, "as-a-learner", "at-its-grant", "at-its-grant", "before-a-finish")
	for range 5000 {
		if points[point]() {
			a.result.Faults["removed-"+point]++
			a.removeNewNode(m)
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// removeNewNode kills a new node, and removes or replaces it. It may be back soon,
// and a fault may strike the next claim.
func (a action) removeNewNode(newHolder *machine) {
	a.killAll([]*machine{newHolder})
	c := a.askForChange(pick(a.r, "remove", "replace"), newHolder, a.r.IntN(2) == 0)
	if c == nil || !a.awaitBegun() {
		return
	}
	if a.r.IntN(2) == 0 {
		a.startAll([]*machine{newHolder})
	}
	if c.joining != nil {
		a.startAll([]*machine{c.joining})
	}
	a.strikeAtClaim()
}

// awaitBegun waits a little for all changes to be in the map, and reports whether they are.
func (w *world) awaitBegun() bool {
	for range 30 {
		if !slices.ContainsFunc(w.changes, func(c *change) bool { return !c.begun }) {
			return true
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}

// askForChange has the command repeated until it has ended, while other faults strike. It returns nil if the change
// would be refused. The earlier ones must have begun, since a machine's number has to be that of its node.
func (a action) askForChange(kind string, old *machine, late bool) *change {
	if !a.awaitBegun() {
		return nil
	}
	c := a.prepareChange(kind, old, late)
	if c != nil {
		a.keepAsking(c)
	}
	return c
}

func (a action) prepareChange(kind string, old *machine, late bool) *change {
	c := &change{late: late}
	unused := those(a.machines, func(m *machine) bool { return m.number >= len(a.layout.Nodes)+len(a.layout.Removed) && !a.joining(m) })
	staying := a.staying()
	seated := those(staying, func(m *machine) bool {
		n, _ := a.layout.NodeNamed(m.name)
		return !n.Spare || m == old
	})
	// A zone keeps a node, or a home rule could have the change refused.
	lastOfZone := len(those(seated, func(m *machine) bool { return m.zone == old.zone })) == 1
	if kind == "remove" && (lastOfZone || len(seated) == len(a.layout.Groups[0])) || kind != "remove" && len(unused) == 0 ||
		kind != "add" && !slices.Contains(staying, old) {
		return nil
	}
	if kind == "replace" && lastOfZone {
		unused[0].zone = old.zone
	}
	if kind != "add" {
		c.leaving, c.request.Remove = old, old.name
		a.strike("remove", old)
	}
	if kind != "remove" {
		c.joining, c.request.Add = unused[0], unused[0].node().String()
		a.strike("add", c.joining)
		a.strike("kill", c.joining) // it starts once there is a cluster file that names it
	}
	for _, earlier := range a.changes {
		if !earlier.done {
			a.result.Faults["overlap"]++
		}
		if c.leaving != nil && earlier.joining == c.leaving {
			earlier.done = true // this change takes its place
		}
	}
	a.changes, a.reseated = append(a.changes, c), true
	a.say(slices.DeleteFunc([]*machine{c.leaving, c.joining}, func(m *machine) bool { return m == nil }), kind)
	return c
}

func (w *world) keepAsking(c *change) {
	w.kernel(func() {
		for command := w.admin(); !c.done; time.Sleep(300 * time.Millisecond) {
			w.pursue(command, c)
		}
	})
}

func (w *world) pursue(command *admin.Client, c *change) {
	ask := command.ChangeMembers
	if c.ordered {
		ask = command.FollowChange
	}
	progress, err := ask(context.Background(), c.request)
	if c.trouble = fmt.Sprintf("%+v, %v", progress, err); err != nil || !progress.Begun {
		return
	}
	layout, err := command.Map(context.Background())
	if err != nil || layout.Version < progress.Version || c.done {
		return
	}
	w.learnMap(layout)
	if !c.begun && c.joining != nil {
		if c.joining.file = layout; !c.late {
			w.startAll([]*machine{c.joining})
		}
	}
	if c.request.Nodes != nil {
		c.request = topology.ChangeRequest{Await: append([]string{}, progress.Plan.Added...)}
	}
	if c.begun, c.ordered = true, true; c.heals {
		progress.Done = w.healingHasEnded(c)
	}
	// A later change may have given the node more seats since.
	if c.done = progress.Done; c.done && c.joining != nil && (layout.Version == progress.Version || len(w.changes) == 1) {
		for _, group := range layout.GroupsOf(uint32(c.joining.number + 1)) {
			w.judge(history.Recovers, c.joining.seated[group], "", "a change is said to be done, and node %s has not joined group %d", c.joining.name, group)
		}
	}
}

// movesHaveEnded reports whether the newest map has no learner, no new holder and no leaving node. A change waits
// only for its own moves, so that takes more than that every change is done.
func (w *world) movesHaveEnded() bool {
	layout, err := w.admin().CurrentMap(context.Background())
	if err != nil {
		return false
	}
	w.learnMap(layout)
	return !w.layout.Moving()
}

// learnMap keeps the newest map.
func (w *world) learnMap(layout *topology.Map) {
	if layout.Version <= w.layout.Version {
		return
	}
	w.layout = layout
	if slices.ContainsFunc(slices.Concat(layout.Groups...), func(s topology.Seat) bool { return s.Skipped.Node != 0 }) {
		w.result.Faults["moved-on"]++
	}
}

// noteGrants marks the machines to which a map that some node has stored grants a seat. A new holder that is removed
// between its claim and its vote counts as a lost disk (docs/members.md). So does one that may yet claim a seat which has moved on.
func (w *world) noteGrants(layout *topology.Map) {
	for _, move := range layout.Moves() {
		seat := layout.Groups[move.Group][move.Seat]
		if seat.Holder() != move.To {
			continue
		}
		w.machines[seat.Node-1].granted = true
		for _, holder := range seat.Replicas() {
			m, header := w.machines[holder.Node-1], replica.Header{}
			if s := m.replicas[move.Group]; s != nil && s.header.Term == holder.Term {
				header = s.header
			}
			claimed := holder == move.To && header.Epoch[move.Seat].Term == holder.Term
			if n, _ := layout.Node(holder.Node); (w.leaving(m) || !n.TakesSeats() || holder == seat.Skipped) && !header.Joined && (claimed || holder == seat.Skipped) {
				m.harm.counted = m.harm.counted || !m.harm.lossy
				m.harm.lossy, w.skippedAHolder = true, w.skippedAHolder || !claimed
			}
		}
	}
}

// endChanges stops the removed nodes if every change is done, and reports whether it did. Now and
// then somebody starts one once more, and callers who missed the change ask it.
func (w *world) endChanges() bool {
	if len(w.changes) == 0 || slices.ContainsFunc(w.changes, func(c *change) bool { return !c.done }) || !w.movesHaveEnded() {
		return false
	}
	removed := those(w.machines, w.leaving)
	for _, m := range removed {
		m.file = nil
	}
	w.killAll(removed)
	w.startAll(those(w.members(), func(m *machine) bool { return m.lastFile == nil })) // a late one that was given no seat
	w.record.Strike(workload.Fault{Do: "settle"})
	if w.changes = nil; len(removed) == 0 || removed[0].lastFile == nil || w.random.IntN(2) == 0 {
		return true
	}
	m := removed[0]
	w.log.Warn("a removed node is started", "node", m.name)
	m.harm.mayExit = true
	w.start(m, m.lastFile)
	w.strike("leave", m)
	w.crowd(8, time.Second, func() { w.revisit(m.number) })
	time.Sleep(time.Second)
	w.killAll([]*machine{m})
	return true
}

// perhapsEdited returns a machine's cluster file. For one new node in three, at its first start, that claims a
// later version, in which every hand-over has ended, and has a checksum to match. It goes by the seed, so that it shifts no other draw.
func (w *world) perhapsEdited(m *machine) *topology.Map {
	if m.lastFile != nil || m.file.Version == 0 || (hook.Ordered.Seed+uint64(m.number))%3 != 0 {
		return m.file
	}
	undecided := m.file.Raised()
	undecided.Version += 1000
	for _, move := range m.file.Moves() {
		undecided.Groups[move.Group] = slices.Clone(undecided.Groups[move.Group])
		undecided.Groups[move.Group][move.Seat] = topology.Seat{Node: move.To.Node, Term: move.To.Term}
	}
	edited, err := topology.Parse(undecided.Marshal())
	if err != nil {
		panic(err)
	}
	if _, named := edited.NodeNamed(m.name); !named {
		return m.file
	}
	w.result.Faults["edited-file"]++
	return edited
}
