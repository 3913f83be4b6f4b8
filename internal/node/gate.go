package node

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/node/host"
	"github.com/verdict-project/verdict/internal/node/mesh"
)

// A gate is the window and the line of one destination: the nodes of a group, the one among them that is asked first, and
// whether the value is large. Calls that can be slow for different reasons thus never wait for each other.
//
// The window follows the delay of the links' echoes. An echo needs no disk, and the distance is taken off, and so are the stalls of
// lost packets (peer/stalls.go). What is left is the queue for processors and links. The window grows while the delay is under a quarter of queueTarget, as it must on slow disks or over long
// links. Above queueTarget it shrinks, down to the calls that the gate has lately ended in a leastWork. So it does when another
// node refuses its calls.
//
// The delay is a majority's. One node's may be a fault of its link, which fewer calls would not mend. Its calls then take
// longer than leastWork, so a window that followed it would shrink until it refused calls that the others could serve.
//
// An echo does not show a disk whose throughput is the limit. Each flush would take longer than the last, until no call was in time.
// So the proposals at work also have no more bytes than leastBytes and those that were answered in about the last bytesSpan.
const (
	queueTarget = 100 * time.Millisecond
	leastWork   = 200 * time.Millisecond
	// firstWindow is open while the delay is short, whether or not it is used, but not just after an outage. leastWindow is always open.
	firstWindow = 128
	leastWindow = 8
	// paceSpan is about how far back the pace of a gate is measured.
	paceSpan = 250 * time.Millisecond
	// leastBytes lets thousands of small proposals wait for a disk that has just become slow. With bytesSpan, a flush takes about half a second.
	leastBytes = 512 << 10
	bytesSpan  = 500 * time.Millisecond
)

type gate struct {
	set   *set
	first uint32
	large bool

	// These are guarded by the admission's lock.
	line   line
	weight int     // of the calls at work
	window int     // no call is let in while they weigh so much
	ended  int     // the weight of those that were answered since the last resize
	pace   float64 // the same in a second, of late
	active bool
	// bytes is the size of the proposals at work, and bytesEnded that of those which were answered. It fades.
	bytes, bytesEnded int

	// fullUntil is the instant until which the first node counts as overloaded: it has refused a call, or is this one and has a line.
	fullUntil atomic.Int64
	// servedAt is when the first node last answered a call that took a majority, and servedUpTo when the latest of those was sent.
	servedAt, servedUpTo atomic.Int64
	// cutOff is set while calls wait for this node's replicas, and those are cut off.
	cutOff atomic.Bool
}

func (g *gate) leave(v vacated) {
	if g.weight, g.bytes = g.weight-v.weight, g.bytes-v.bytes; v.answered {
		g.ended, g.bytesEnded = g.ended+v.weight, g.bytesEnded+v.bytes
	}
}

// rests reports whether the gate has had no calls for a while, and is as it began.
func (g *gate) rests(n *Node) bool {
	g.active = g.weight > 0 || !g.line.empty() || g.pace >= 1 || g.window != firstWindow && n.mesh.Ctx.Err() == nil
	return !g.active
}

func (g *gate) isFull(now instant) bool { return now < instant(g.fullUntil.Load()) }
func (g *gate) noteFull(now instant)    { g.fullUntil.Store(int64(now + mesh.Patience)) }

// resize sets the window. span is the time since it last did.
func (g *gate) resize(n *Node, now instant, span time.Duration) {
	g.pace += (float64(g.ended)/span.Seconds() - g.pace) * min(float64(span)/float64(paceSpan), 1)
	g.ended, g.bytesEnded = 0, int(float64(g.bytesEnded)*math.Exp(-float64(span)/float64(bytesSpan)))
	unused := float64(firstWindow)
	if span > host.RoundLasts || !g.set.hasMajority(n) {
		unused = leastWindow // this node or its majority has stood still, and a backlog is about to come
	}
	g.cutOff.Store(g.first == n.mesh.ID && g.weight > 0 && n.mesh.IsCutOff(g.set.nodes[:g.set.size]))
	if float64(g.window) == unused && 2*g.weight < g.window {
		return // nothing is held back, and nothing would be
	}
	delay := n.mesh.MajorityDelay(g.set.nodes[:g.set.size])
	if g.first != n.mesh.ID && g.isFull(now) {
		delay = 2 * queueTarget
	} else if g.first == n.mesh.ID && g.line.stands(now) {
		g.noteFull(now)
	}
	late := float64(delay) / float64(queueTarget)
	growth := max(1.5-2*late, min(1.5-late/2, 1), 0.5)
	window := min(float64(g.window)*growth, max(float64(g.weight)*growth, unused))
	g.window = max(int(math.Ceil(window)), int(g.pace*leastWork.Seconds()), leastWindow)
}

// set is the gates of the groups that have the same nodes.
type set struct {
	nodes [paxos.MaxSeats]uint32 // in order
	size  int
	// gates is by node, and then for small and large values. The last is this node's, should it hold no seat.
	gates [paxos.MaxSeats + 1][2]gate
	// refusedAt is when another node's replica last refused a call, or 0 if one has reached a majority since.
	refusedAt atomic.Int64
	// So many calls have come in an outage since passingSince: see call.isDoomed.
	passed, passingSince atomic.Int64
}

func (s *set) hasMajority(n *Node) bool {
	up := 0
	for _, id := range s.nodes[:s.size] {
		if id == n.mesh.ID || n.mesh.Up(id) {
			up++
		}
	}
	return up >= paxos.Majority(s.size)
}

// gate returns that of the calls which ask a node first. Any node without a seat stands for this one.
func (s *set) gate(first uint32, large bool) *gate {
	i := slices.Index(s.nodes[:s.size], first)
	if i < 0 {
		i = paxos.MaxSeats
	}
	if large {
		return &s.gates[i][1]
	}
	return &s.gates[i][0]
}

// sets has the set of each group of a map.
type sets struct {
	layout  *topology.Map
	byGroup []*set
}

// setOf returns the set of a group. A new map keeps the sets that it shares with the last.
func (n *Node) setOf(layout *topology.Map, group uint32) *set {
	old := n.admission.sets.Load()
	if old.layout == layout {
		return old.byGroup[group]
	}
	byNodes, next := map[[paxos.MaxSeats]uint32]*set{}, &sets{layout: layout}
	for _, s := range old.byGroup {
		byNodes[s.nodes] = s
	}
	for _, seats := range layout.Groups {
		var nodes [paxos.MaxSeats]uint32
		for i, seat := range seats {
			nodes[i] = seat.Node
		}
		if slices.Sort(nodes[:len(seats)]); byNodes[nodes] == nil {
			byNodes[nodes] = n.newSet(nodes, len(seats))
		}
		next.byGroup = append(next.byGroup, byNodes[nodes])
	}
	n.admission.sets.CompareAndSwap(old, next)
	return next.byGroup[group]
}

func (n *Node) newSet(nodes [paxos.MaxSeats]uint32, size int) *set {
	s := &set{nodes: nodes, size: size}
	for _, first := range append(nodes[:size:size], n.mesh.ID) {
		for _, large := range [...]bool{false, true} {
			g := s.gate(first, large)
			g.set, g.first, g.large, g.window = s, first, large, firstWindow
		}
	}
	return s
}
