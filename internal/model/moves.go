package model

import (
	"fmt"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// With Scenario.Steps the first seat moves by the rules of package moves, and with Crossing the second too. The last founder stands for the control group
// and its coordinator: it alone decides each version of the map, and never forgets one. A learner or a new holder may
// report its stage at any time. Each node of those seats follows the maps that reach it, and discards its records
// whenever the rules allow. The other founders keep the first map.
//
// A node that dies is one that takes no further step, so every search covers a death at each point of a move.

// edition is one version of the map. Only the first two seats differ between them.
type edition struct {
	version uint32
	seat    moves.Seat
	second  moves.Seat
}

// control is what the coordinator knows.
type control struct {
	decided edition
	// removed is set once the operator has removed the first new node.
	removed bool
	// stages has those of all nodes, in a calm.
	stages [paxos.MaxSeats + 2]stageReport
}

// stageReport is how far a node has come in a term.
type stageReport struct {
	term  uint32
	stage moves.Stage
}

const (
	decideDue      = "decide the steps that are due"
	discardRecords = "discard the records"
)

// The goals of a scenario with Steps.
const (
	goalFinished  = "a move finished"
	goalDiscarded = "an old copy discarded"
	goalMovedOn   = "a seat moved on from a new holder"
	goalRescued   = "a seat granted out of turn"
)

func (s *Scenario) coordinator() int { return s.Replicas - 1 }

func (s *Scenario) movingSeats() int { return 1 + once(s.Crossing) }

// row returns the group's seats by an edition.
func (g *group) row(e edition) moves.Group {
	row := moves.Group{e.seat, e.second}
	for id := 2; id < g.Replicas; id++ {
		row = append(row, moves.Seat{Node: nodeID(id)})
	}
	return row
}

// after returns the edition that follows e by those of the steps that the rules allow.
func (g *group) after(e edition, steps ...moves.Step) edition {
	row := g.row(e)
	for _, step := range steps {
		row, _ = row.Take(step, e.version+1)
	}
	return edition{e.version + 1, row[0], row[1]}
}

// firstEdition has enrolled the first new node, and with Crossing the second.
func (g *group) firstEdition() edition {
	enrol := []moves.Step{{Kind: moves.Enrol, Node: nodeID(g.Replicas)}, {Kind: moves.Enrol, Seat: 1, Node: nodeID(g.Replicas + 1)}}
	return g.after(edition{0, moves.Seat{Node: nodeID(0)}, moves.Seat{Node: nodeID(1)}}, enrol[:g.movingSeats()]...)
}

// Stages and maps are no messages of replicas. Each of these packets goes on with a byte for each number.
const (
	stagePacket packet = "\xff\xffstage"
	mapPacket   packet = "\xff\xffmap"
)

func (e *edition) numbers() []*uint32 {
	all := []*uint32{&e.version}
	for _, s := range []*moves.Seat{&e.seat, &e.second} {
		all = append(all, &s.Node, &s.Term, &s.From, &s.FromTerm, &s.Skipped.Node, &s.Skipped.Term, &s.Learner.Node, &s.Learner.Term)
	}
	return all
}

func (e edition) packet() packet {
	b := []byte(mapPacket)
	for _, number := range e.numbers() {
		b = append(b, byte(*number))
	}
	return packet(b)
}

func (p packet) asEdition() (e edition, ok bool) {
	body, ok := strings.CutPrefix(string(p), string(mapPacket))
	for i := 0; ok && i < len(body); i++ {
		*e.numbers()[i] = uint32(body[i])
	}
	return e, ok
}

func (p packet) asStage() (stageReport, bool) {
	body, ok := strings.CutPrefix(string(p), string(stagePacket))
	if !ok {
		return stageReport{}, false
	}
	return stageReport{uint32(body[0]), moves.Stage(body[1])}, true
}

// moveText describes such a packet, and is empty for any other.
func (p packet) moveText() string {
	if report, ok := p.asStage(); ok {
		return fmt.Sprintf("a report that it %s in term %d", map[moves.Stage]string{moves.Learned: "has learned", moves.Voting: "votes"}[report.stage], report.term)
	}
	e, ok := p.asEdition()
	if !ok {
		return ""
	}
	text := fmt.Sprintf("map %d, by which the first seat has%s", e.version, seatText(e.seat))
	if e.second != (moves.Seat{Node: nodeID(1)}) {
		text += ", and the second" + seatText(e.second)
	}
	return text
}

func seatText(s moves.Seat) (text string) {
	roles := []string{"old holder", "skipped holder", "holder", "learner"}
	for i, t := range []moves.Tenure{{Node: s.From, Term: s.FromTerm}, s.Skipped, s.Holder(), s.Learner} {
		if t.Node != 0 {
			text += fmt.Sprintf(" %s %s/%d", roles[i], nodeName(int(t.Node)-1), t.Term)
		}
	}
	return text
}

func (n *node) stage() stageReport {
	return stageReport{n.replica.Header().Term, moves.StageOf(n.replica, n.disk.durable.savedHeader())}
}

func (n *node) offerSteps(offer offer) {
	g := n.group
	if n.mayDiscard() {
		offer(discardRecords, "", n.discard)
	}
	if report := n.stage(); report.term > 0 && report.stage >= moves.Learned {
		offer("report the stage", "", func(env *check.Env) {
			env.Send(g.coordinator(), stagePacket+packet([]byte{byte(report.term), byte(report.stage)}))
		})
	}
	if n.id != g.coordinator() {
		return
	}
	if !n.control.removed && !g.Crossing {
		offer("remove the first new node", "", n.removeNewNode)
	}
	if n.calm {
		offer(decideDue, "", func(env *check.Env) { n.takeDueSteps(env, n.control.stages[:]) })
	} else if n.control.decided.seat.Returning() {
		offer(decideDue, "", func(env *check.Env) { n.hearStage(env, 0, stageReport{stage: moves.Copying}) })
	}
}

// mayDiscard takes every holder to have reported a full copy.
func (n *node) mayDiscard() bool {
	allowed := n.group.Steps && n.group.row(n.edition).MayDiscard(nodeID(n.id), func(uint32) bool { return true })
	return allowed && (n.holdsRecord() || n.disk.durable.savedHeader().Joined)
}

// isSkipped reports whether the node knows that its seat has moved on from it, or waits for another seat's move. It need never vote.
func (n *node) isSkipped() bool {
	e, id := n.edition, nodeID(n.id)
	return e.seat.Skipped.Node == id || e.seat.Learner.Node == id && e.second.Moving() || e.second.Learner.Node == id && e.seat.Moving()
}

// discard leaves what store.Group.Discard does.
func (n *node) discard(env *check.Env) {
	was := n.disk.durable.savedHeader()
	left := replica.Header{Seat: was.Seat, Term: was.Term, Epoch: was.Epoch, Standing: replica.Behind}
	n.disk.durable = image{header: string(left.Append(nil))}
	n.restart(replica.Current)
	env.Reach(goalDiscarded)
}

// removeNewNode drops the first new node if it is still a learner, and enrols the next node if the scenario has one.
func (n *node) removeNewNode(env *check.Env) {
	g := n.group
	steps := []moves.Step{{Kind: moves.Drop, Node: nodeID(g.Replicas)}}
	if g.Redirect || g.Back {
		steps = append(steps, moves.Step{Kind: moves.Enrol, Node: nodeID((g.Replicas + 1) * once(g.Redirect))})
	}
	n.control.removed = true
	n.decide(env, steps)
}

// hearStage acts on one report as early as a coordinator could: it takes the seats that stay to vote, and all else to be away.
func (n *node) hearStage(env *check.Env, from int, report stageReport) {
	stages := make([]stageReport, n.group.nodes())
	for id := n.group.movingSeats(); id < n.group.Replicas; id++ {
		stages[id].stage = moves.Voting
	}
	stages[from] = report
	n.takeDueSteps(env, stages)
}

func (n *node) takeDueSteps(env *check.Env, stages []stageReport) {
	n.decide(env, n.group.row(n.control.decided).Due(func(t moves.Tenure) moves.Stage {
		if report := stages[t.Node-1]; report.term == t.Term {
			return report.stage
		}
		return min(stages[t.Node-1].stage, moves.Copying)
	}))
}

func (n *node) decide(env *check.Env, steps []moves.Step) {
	was, next := n.control.decided, n.group.after(n.control.decided, steps...)
	if next.seat == was.seat && next.second == was.second {
		return
	}
	if next.seat.Moving() && next.second.Moving() {
		env.Reach(goalRescued)
	}
	if n.control.decided = next; was.seat.Moving() && !next.seat.Moving() {
		if env.Reach(goalFinished); was.seat.Skipped.Node != 0 {
			env.Reach(goalMovedOn)
		}
	}
	for id := range n.group.nodes() {
		if id < n.group.movingSeats() || id >= n.group.Replicas {
			env.Send(id, next.packet())
		}
	}
}

// receiveStep reports whether the packet was a stage or a map.
func (n *node) receiveStep(env *check.Env, from int, p packet) bool {
	if report, ok := p.asStage(); ok {
		n.hearStage(env, from, report)
		return true
	}
	e, ok := p.asEdition()
	if ok {
		n.handle(env, func() { n.follow(e) })
	}
	return ok
}

// follow does with a map what a server does, once it has stored it.
func (n *node) follow(e edition) {
	if e.version <= n.edition.version {
		return
	}
	n.edition = e
	switch want, wanted := n.group.row(e).Replica(nodeID(n.id)); {
	case !wanted || n.idle || !moves.Continues(n.replica, want):
		n.restart(replica.Current)
	case !want.Learner:
		n.replica.Grant()
	}
}

// startIdle leaves the node without a replica. The one that it has for the sake of the lemmas is given no event.
func (n *node) startIdle() {
	n.process = process{idle: true, replica: replica.Start(n.group.config(n.id, false), &n.disk, replica.Header{}, replica.Behind)}
}

// spreadMap gives the connected nodes the decided map, and leaves those without a replica out of the calm. It
// reports whether the coordinator is among them.
func (c *calm) spreadMap(g *group) bool {
	if !c.connected.has(g.coordinator()) {
		return false
	}
	c.coordinator = c.run.Nodes[g.coordinator()].(*node)
	for _, n := range c.nodes {
		n.follow(c.coordinator.control.decided)
	}
	c.nodes = slices.DeleteFunc(c.nodes, func(n *node) bool { return n.idle })
	return true
}

// survey tells the coordinator the stages of the connected nodes.
func (c *calm) survey() {
	for _, n := range c.nodes {
		c.coordinator.control.stages[n.id] = n.stage()
	}
}

// moving reports whether the map has yet to record a move that the connected nodes could end.
func (c *calm) moving() bool {
	if c.coordinator == nil {
		return false
	}
	row := c.coordinator.group.row(c.coordinator.control.decided)
	for i, seat := range row {
		stuck := func(s moves.Seat) bool { return s != seat && s.Moving() && !c.reaches(s.Node) }
		if c.reaches(seat.Learner.Node) && c.mayCopy(row, i) && !slices.ContainsFunc(row, stuck) || seat.Moving() && c.reaches(seat.Node) {
			return true
		}
	}
	return false
}

func (c *calm) reaches(node uint32) bool { return node != 0 && c.connected.has(int(node)-1) }

// mayCopy reports whether a learner of the seat reaches a majority among the other seats.
func (c *calm) mayCopy(row moves.Group, seat int) bool {
	others := 0
	for i, other := range row {
		others += once(i != seat && c.reaches(other.Node) && c.reaches(other.Incumbent().Node))
	}
	return others >= paxos.Majority(len(row))
}

// cannotLearn reports whether n is a learner that rightly waits for a seat that is away. It is no member yet, and owes no vote.
func (c *calm) cannotLearn(n *node) bool {
	if c.coordinator == nil {
		return false
	}
	row := n.group.row(c.coordinator.control.decided)
	seat := slices.IndexFunc(row, func(s moves.Seat) bool { return s.Learner.Node == nodeID(n.id) })
	return seat >= 0 && !c.mayCopy(row, seat)
}
