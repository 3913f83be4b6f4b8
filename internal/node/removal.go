package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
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
func (n *Node) lagging(ctx context.Context, layout *topology.Map) (names []string, able bool) {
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
	reports := n.lagReports(ctx, asked...)
	leaverIsUp := false
	for _, id := range asked {
		leaverIsUp = leaverIsUp || reports[id].reachesLeaver
		if rep := reports[id]; rep.version < layout.Version || rep.lacks {
			names = append(names, n.nameOf(id))
			able = able || (rep.reachesHeir || rep.late) && !rep.faulty
		}
	}
	slices.Sort(names)
	return names, able && (leaverIsUp || len(n.lagReports(ctx, slices.Sorted(maps.Keys(leavers))...)) > 0)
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

func (n *Node) answerLagging([]byte) ([]byte, error) {
	layout, h := n.Map(), n.replicas.host.Load()
	rep := lagReport{version: layout.Version, lacks: h == nil, faulty: n.abstains(n.id)}
	rep.reachesLeaver = slices.ContainsFunc(layout.Nodes, func(other topology.Node) bool { return other.Leaving && n.reaches(other.ID) })
	for id, seats := range layout.Groups {
		if !slices.ContainsFunc(seats, func(seat topology.Seat) bool { return seat.Node == n.id }) {
			continue
		}
		for _, heir := range uncopiedHeirs(layout, uint32(id), h.group(uint32(id))) {
			rep.lacks, rep.reachesHeir = true, rep.reachesHeir || n.reaches(heir)
		}
	}
	if h != nil && rep.lacks {
		h.repair.wake()
	}
	b := wire.AppendBool(wire.AppendUint(nil, uint64(rep.version)), rep.lacks)
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(b, rep.reachesHeir), rep.reachesLeaver), rep.faulty), nil
}

// lagReports returns the reports of those of the nodes that are in reach.
func (n *Node) lagReports(ctx context.Context, nodes ...uint32) map[uint32]lagReport {
	n.announce(nodes...)
	reports := map[uint32]lagReport{}
	for _, got := range n.rpc.askEach(ctx, nodes, topicLagging, nil) {
		r := wire.NewReader(got.body)
		rep := lagReport{version: r.Uint32(), lacks: r.Bool(), reachesHeir: r.Bool(), reachesLeaver: r.Bool(), faulty: r.Bool()}
		switch {
		case got.err == nil && r.Finish() == nil:
			reports[got.from] = rep
		case !errors.Is(got.err, errSilent):
			reports[got.from] = lagReport{} // it is up, but starting
		case n.peers.Connected(got.from):
			reports[got.from] = lagReport{late: true, faulty: n.abstains(got.from)}
		}
	}
	return reports
}

// uncopiedHeirs returns the heirs of leaving nodes whose decisions the disk may lack. That is all of them until the
// group's replica runs, which is some time after the node has learned a map that seats it.
func uncopiedHeirs(layout *topology.Map, id uint32, g *group) (heirs []uint32) {
	for i, seat := range layout.Groups[id] {
		if handsOverForGood(layout, id, seat) && !g.hasCopied(paxos.Seat(i), seat.Term) {
			heirs = append(heirs, seat.Node)
		}
	}
	return heirs
}

// hasCopied reports whether the replica needs nothing more from the heir of a seat. For a voter a majority does as
// well as the heir. One that does not vote may have forgotten, and so is no part of a majority.
func (g *group) hasCopied(moved paxos.Seat, term uint32) bool {
	if !g.enter() {
		return false
	}
	defer g.mu.Unlock()
	header := g.replica.Header()
	if moved == header.Seat || g.replica.Retired() {
		return true
	}
	g.noteHandOver(&header.Epoch, time.Now())
	recent := func(_ paxos.Seat, at time.Time) bool { return !at.IsZero() && !at.Before(g.copying.handedOver) }
	copied := recent(moved, g.syncedWith(moved)) || g.replica.Voting() && g.syncedWithMajority(recent)
	return copied && header.Epoch[moved].Term >= term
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
func (n *Node) tryEndChange(ctx context.Context, layout *topology.Map, absent absence) absence {
	if n.seatingReport().seated < len(layout.Arrivals()[n.id]) {
		return absence{}
	}
	progress, able := n.progress(ctx, layout)
	if progress.Seated < progress.Seats || able {
		return absence{}
	}
	if len(progress.Lagging) > 0 {
		if _, err := n.LatestMap(ctx); err != nil {
			return absence{} // it may be this node that is cut off
		}
		if absent = absent.seenAt(layout.Version, time.Now()); absent.lasted < absenceLasts {
			return absent
		}
		n.log.Warn("ending a removal without members that cannot copy the leaving node's last decisions", "members", progress.Lagging)
	}
	if err := n.proposeMap(ctx, layout.EndMoves()); err != nil && ctx.Err() == nil {
		n.log.Warn("cannot end the change of members yet", "error", err)
	}
	return absence{}
}
