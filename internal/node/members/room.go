package members

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/moves"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// A move needs room for its group, and groups differ in size, since a chain lies in one. So a coordinator asks the holders how large
// the group is, and the learner what room it has. It enrols no learner that lacks room, and drops one that has run out of it.
// A node that does not say, because it is down or has yet to start, is given the benefit of the doubt: host/room.go protects it.

const topicSizes = "sizes"

// An enrolment needs so many per cent of the group's size, so that the learner is not dropped again as the group grows.
// Regrouping can wait, and so asks for more.
const enrolPercent, regroupPercent = 125, 200

// disk is what a node has said of its room.
type disk struct {
	room   uint64 // for learners
	groups map[uint32]uint64
}

func (c *Changer) answerSizes([]byte) ([]byte, error) {
	room, groups := c.replicas.Room()
	b := wire.AppendUint(nil, room)
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		b = wire.AppendUint(wire.AppendUint(b, uint64(group)), groups[group])
	}
	return b, nil
}

// measure asks the learners of some steps and of the map, and the holders of their groups, unless that has been done or they do not answer.
func (c *Changer) measure(ctx context.Context, heard *nodeReports, layout *topology.Map, steps []topology.Step) {
	var nodes []uint32
	for _, step := range slices.Concat(learnersOf(layout), enrolments(steps)) {
		if _, member := layout.Node(step.Node); member {
			nodes = append(nodes, step.Node)
		}
		for _, seat := range layout.Groups[step.Group] {
			nodes = append(nodes, seat.Incumbent().Node)
		}
	}
	c.askRoom(ctx, heard, nodes)
}

func (c *Changer) askRoom(ctx context.Context, heard *nodeReports, nodes []uint32) {
	c.ask(ctx, heard, nodes)
	nodes = slices.DeleteFunc(distinct(nodes), func(id uint32) bool {
		_, asked := heard.disks[id]
		return asked || heard.nodes[id] < full
	})
	for _, got := range c.mesh.RPC.AskEach(ctx, nodes, topicSizes, nil) {
		r := wire.NewReader(got.Body)
		d := &disk{r.Uint(), map[uint32]uint64{}}
		for r.Len() > 0 {
			group := r.Uint32()
			d.groups[group] = r.Uint()
		}
		if cmp.Or(got.Err, r.Finish()) != nil {
			d = nil
		}
		heard.disks[got.From] = d
	}
}

func enrolments(steps []topology.Step) []topology.Step {
	return slices.DeleteFunc(slices.Clone(steps), func(step topology.Step) bool { return step.Kind != moves.Enrol })
}

// learnersOf returns the steps that enrolled the map's learners, leaving out those that have the records already.
func learnersOf(layout *topology.Map) (steps []topology.Step) {
	for group, seats := range layout.Groups {
		for _, seat := range seats {
			if seat.Learner.Node != 0 && !seat.Returning() {
				steps = append(steps, topology.Step{Group: uint32(group), Step: moves.Step{Kind: moves.Enrol, Node: seat.Learner.Node}})
			}
		}
	}
	return steps
}

// budget shares out the room of the nodes' disks among their learners.
type budget struct {
	layout  *topology.Map
	heard   *nodeReports
	percent uint64
	spent   map[uint32]uint64
	kept    map[[2]uint32]bool // of each group and learner of the map: whether it has room to finish
}

// newBudget serves the map's learners first, and of those the ones that lack least.
func newBudget(layout *topology.Map, heard *nodeReports, percent uint64) *budget {
	b := &budget{layout, heard, 100, map[uint32]uint64{}, map[[2]uint32]bool{}}
	learners := learnersOf(layout)
	slices.SortStableFunc(learners, func(x, y topology.Step) int {
		return cmp.Compare(b.lacks(x.Group, x.Node, 100), b.lacks(y.Group, y.Node, 100))
	})
	for _, l := range learners {
		b.kept[[2]uint32{l.Group, l.Node}] = b.spend(l.Group, l.Node)
	}
	b.percent = percent
	return b
}

// size returns the least that a voter's copy of a group takes. The others have yet to merge their tables.
func (b *budget) size(group uint32) (least uint64) {
	for _, seat := range b.layout.Groups[group] {
		holder := seat.Incumbent()
		if d := b.heard.disks[holder.Node]; d != nil && b.heard.replicas[replicaID{group, holder}].Stage == moves.Voting {
			least = min(cmp.Or(least, d.groups[group]), d.groups[group])
		}
	}
	return least
}

// lacks returns how much a node has to add, to hold so many per cent of a group's size.
func (b *budget) lacks(group, node uint32, percent uint64) uint64 {
	need := b.size(group) * percent / 100
	if d := b.heard.disks[node]; d != nil {
		return need - min(need, d.groups[group])
	}
	return need
}

// fits is for [topology.Decision].
func (b *budget) fits(group, node uint32) bool {
	if kept, learns := b.kept[[2]uint32{group, node}]; learns {
		return kept
	}
	d := b.heard.disks[node]
	return d == nil || b.spent[node]+b.lacks(group, node, b.percent) < d.room
}

// spend sets room aside for a group, if it fits.
func (b *budget) spend(group, node uint32) bool {
	fits := b.fits(group, node)
	if _, learns := b.kept[[2]uint32{group, node}]; fits && !learns {
		b.spent[node] += b.lacks(group, node, 100)
	}
	return fits
}

// afford returns the steps without the enrolments that do not fit beside the earlier ones, and the nodes of those.
func (b *budget) afford(steps []topology.Step) (afforded []topology.Step, cramped []uint32) {
	for _, step := range steps {
		if step.Kind != moves.Enrol || b.layout.Groups[step.Group][step.Seat].Names(step.Node) || b.spend(step.Group, step.Node) {
			afforded = append(afforded, step)
		} else {
			cramped = append(cramped, step.Node)
		}
	}
	return afforded, distinct(cramped)
}

// cramped returns the nodes to which a plan would give seats, if they had room.
func (c *Changer) cramped(ctx context.Context, heard *nodeReports, layout *topology.Map) []uint32 {
	away := heard.away()
	maps.DeleteFunc(away, func(id uint32, _ bool) bool { return heard.nodes[id] == full })
	wanted, err := layout.Plan(topology.Decision{}, away)
	if err != nil || len(wanted.Steps) == 0 {
		return nil
	}
	c.measure(ctx, heard, layout, wanted.Steps)
	_, cramped := newBudget(layout, heard, enrolPercent).afford(wanted.Steps)
	return cramped
}
