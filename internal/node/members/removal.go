package members

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// When a removal ends. Once a node has left, its disk may be wiped, so its decisions should by then be with every
// member of its groups. An heir that votes has them all, since it has copied a majority after its claim. So:
//
//	A removal ends when each member has copied the heir, or when for absenceLasts none has been able to.
//
// It does not end early. A member is able to copy if its disk works and it has a link to the heir. It knows both at
// first hand, and neither depends on who votes, or on a page that a slow link holds up. One bad moment, such as a
// restart, a slow flush or a link that is being dialled, ends nothing. Nor does a report that is late: a member whose
// link is up counts as able until it says otherwise.
//
// It does not wait for ever. A member that is able to copy needs nobody but the heir, whether it votes or not. An heir
// that cannot serve it is named as silent or faulty, and can be replaced. If no member reaches the leaving node, its disk is as good
// as lost already, and the members count as unable.

const (
	// absenceLasts is how long a removal waits for members that cannot copy. It must end with a minority down.
	absenceLasts = 5 * time.Second
	// longestLook is the most that one look at the members adds to their absence. This node may have stood still since the last.
	longestLook = 2 * time.Second
)

// leaversOf returns the leaving nodes that may have voted in a group. No map shows whether a removed newcomer has.
func leaversOf(layout *topology.Map, group uint32) []uint32 {
	return slices.DeleteFunc(layout.Formers(group), func(id uint32) bool { return !isLeaving(layout, id) })
}

func isLeaving(layout *topology.Map, id uint32) bool {
	n, _ := layout.Node(id)
	return n.Leaving
}

// handsOverForGood reports whether a seat that a leaving node may have held passes to one that stays.
func handsOverForGood(layout *topology.Map, group uint32, seat topology.Seat) bool {
	return seat.Moving() && !isLeaving(layout, seat.Node) && len(leaversOf(layout, group)) > 0
}

// lagging returns the names of the members that are not known to have the decisions of the leaving nodes, and
// whether any of them is able to copy.
func (c *Changer) lagging(ctx context.Context, layout *topology.Map) (names []string, able bool) {
	leavers, holders := map[uint32]bool{}, map[uint32]bool{}
	for group, seats := range layout.Groups {
		if slices.ContainsFunc(seats, func(seat topology.Seat) bool { return handsOverForGood(layout, uint32(group), seat) }) {
			for _, id := range leaversOf(layout, uint32(group)) {
				leavers[id] = true
			}
			for _, seat := range seats {
				holders[seat.Node] = true
			}
		}
	}
	asked := slices.Sorted(maps.Keys(holders))
	reports := c.lagReports(ctx, asked...)
	leaverIsUp := false
	for _, id := range asked {
		leaverIsUp = leaverIsUp || reports[id].reachesLeaver
		if rep := reports[id]; rep.version < layout.Version || rep.lacks {
			names = append(names, c.maps.NameOf(id))
			able = able || (rep.reachesHeir || rep.late) && !rep.faulty
		}
	}
	slices.Sort(names)
	return names, able && (leaverIsUp || len(c.lagReports(ctx, slices.Sorted(maps.Keys(leavers))...)) > 0)
}

// lagReport is what a node says to a removal, or why it says nothing though it is in reach.
type lagReport struct {
	late bool // its link is up, and its answer has not come

	version       uint32 // of the map that the rest goes by
	lacks         bool   // it may lack a decision of a leaving node
	reachesHeir   bool   // it has a link to an heir that it has yet to copy
	reachesLeaver bool   // it has a link to a leaving node
	faulty        bool   // its disk is full or has hung, or its store is closed
}

func (c *Changer) answerLagging([]byte) ([]byte, error) {
	layout := c.maps.Map()
	rep := lagReport{version: layout.Version, lacks: !c.replicas.HasStore(), faulty: c.replicas.Abstains(c.mesh.ID)}
	rep.reachesLeaver = slices.ContainsFunc(layout.Nodes, func(other topology.Node) bool { return other.Leaving && c.maps.Reaches(other.ID) })
	for id, seats := range layout.Groups {
		if !slices.ContainsFunc(seats, func(seat topology.Seat) bool { return seat.Node == c.mesh.ID }) {
			continue
		}
		for _, heir := range c.uncopiedHeirs(layout, uint32(id)) {
			rep.lacks, rep.reachesHeir = true, rep.reachesHeir || c.maps.Reaches(heir)
		}
	}
	if rep.lacks {
		c.replicas.WakeRepair()
	}
	b := wire.AppendBool(wire.AppendUint(nil, uint64(rep.version)), rep.lacks)
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(b, rep.reachesHeir), rep.reachesLeaver), rep.faulty), nil
}

// lagReports returns the reports of those of the nodes that are in reach.
func (c *Changer) lagReports(ctx context.Context, nodes ...uint32) map[uint32]lagReport {
	c.maps.Announce(nodes...)
	reports := map[uint32]lagReport{}
	for _, got := range c.mesh.RPC.AskEach(ctx, nodes, topicLagging, nil) {
		r := wire.NewReader(got.Body)
		rep := lagReport{version: r.Uint32(), lacks: r.Bool(), reachesHeir: r.Bool(), reachesLeaver: r.Bool(), faulty: r.Bool()}
		switch {
		case got.Err == nil && r.Finish() == nil:
			reports[got.From] = rep
		case !errors.Is(got.Err, mesh.ErrSilent):
			reports[got.From] = lagReport{} // it is up, but starting
		case c.mesh.Peers.Connected(got.From):
			reports[got.From] = lagReport{late: true, faulty: c.replicas.Abstains(got.From)}
		}
	}
	return reports
}

// uncopiedHeirs returns the heirs of leaving nodes whose decisions the disk may lack. That is all of them until the
// group's replica runs, which is some time after the node has learned a map that seats it.
func (c *Changer) uncopiedHeirs(layout *topology.Map, id uint32) (heirs []uint32) {
	for i, seat := range layout.Groups[id] {
		if handsOverForGood(layout, id, seat) && !c.replicas.HasCopied(id, paxos.Seat(i), seat.Term) {
			heirs = append(heirs, seat.Node)
		}
	}
	return heirs
}

// absence is how long an heir has found all the members that lag to be unable to copy.
type absence struct {
	version uint32
	looked  time.Time
	lasted  time.Duration
}

// seenAt adds one more look that has found them so.
func (a absence) seenAt(version uint32, now time.Time) absence {
	if a.version != version {
		return absence{version, now, 0}
	}
	return absence{version, now, a.lasted + min(now.Sub(a.looked), longestLook)}
}

// tryEndChange proposes the next version if all of this one's hand-overs have ended. It takes the absence that
// its last call has returned.
func (c *Changer) tryEndChange(ctx context.Context, layout *topology.Map, absent absence) absence {
	if c.seatingReport().seated < len(layout.Arrivals()[c.mesh.ID]) {
		return absence{}
	}
	progress, able := c.progress(ctx, layout)
	if progress.Seated < progress.Seats || able {
		return absence{}
	}
	if len(progress.Lagging) > 0 {
		if _, err := c.maps.LatestMap(ctx); err != nil {
			return absence{} // it may be this node that is cut off
		}
		if absent = absent.seenAt(layout.Version, time.Now()); absent.lasted < absenceLasts {
			return absent
		}
		c.mesh.Log.Warn("ending a removal without members that cannot copy the leaving node's last decisions", "members", progress.Lagging)
	}
	if err := c.maps.ProposeMap(ctx, layout.EndMoves()); err != nil && ctx.Err() == nil {
		c.mesh.Log.Warn("cannot end the change of members yet", "error", err)
	}
	return absence{}
}

// TryEnd ends the change under way if that is due. One goroutine calls it, for as long as seats are being handed to this node.
func (c *Changer) TryEnd(ctx context.Context, layout *topology.Map) {
	c.absent = c.tryEndChange(ctx, layout, c.absent)
}

// Lacks reports whether a node says that it may lack a decision of a leaving node.
func (c *Changer) Lacks(ctx context.Context, id uint32) bool { return c.lagReports(ctx, id)[id].lacks }
