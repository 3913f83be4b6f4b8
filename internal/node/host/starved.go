package host

import (
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

// A node is starved if it keeps waiting for its processor while others of its groups are down, so that the majorities need its vote.
// Every decision then waits for it. A vote in a run takes a fraction of what a home, a comparison or a handshake takes, so the node
// steps aside although it cannot be spared, and only votes:
//
//   - The sound survivors pass it over at once, together with the dead (standins.go). One of them is enough.
//   - It copies slowly, and is copied only if no other will do (package copying).
//   - It shakes few hands (package edge), and the other nodes tell their Go clients not to dial it.
//
// Relieved of that work it may look well, so that is no reason to come back soon. journal/a-slow-node-only-votes.md has the measurements.

const (
	// A sound node waits for its processor at most 1/soundFrom as long as this one, and stays sound until it waits as long.
	soundFrom = 3
	// A node stays starved for starvedLasts after it was last slow. While it is needed and the homes have time to spare, it gains
	// nothing by coming back, and waits for starvedAtMost.
	starvedLasts, starvedAtMost = pauseSpan, time.Minute
	// peakSpan is how many naps the peak of its waits fades over.
	peakSpan = 512
	// starvedIsBelieved replaces conditionLasts. Such a node may be late with its word, and a crowd must not come back to it then.
	starvedIsBelieved = 3 * time.Second
)

// starvation is what a node remembers of being starved.
type starvation struct {
	peak    time.Duration // of its waits, or 0 if it is not starved
	slowAt  time.Time
	soundAt time.Time // when its homes last waited less than that
}

// update takes in the node's lateness, and whether that makes it slow. It reports whether the node is starved.
func (s *starvation) update(h *host, isSlow bool, waits, paused time.Duration, now time.Time) bool {
	sound := health{condition: strained, waits: waits / soundFrom, paused: anyPauses}
	if !isSlow && paused >= pausesFrom && waits >= slowFrom { // it is prompt between its pauses, and so may the others be
		isSlow, sound.paused = true, paused/soundFrom
	}
	if isSlow {
		s.slowAt = now
	}
	if s.peak == 0 {
		if isSlow && waits >= slowFrom && h.node.Map().Level >= topology.StarvedLevel && h.isNeeded() && h.hasHomes(sound) {
			s.peak, s.soundAt = waits, now
		}
		return s.peak > 0
	}
	s.peak = max(s.peak-s.peak/peakSpan, waits, slowFrom)
	if h.hasHomes(health{condition: strained, waits: s.peak, paused: anyPauses}) {
		s.soundAt = now
	} else if now.Sub(s.soundAt) >= slowLasts || !h.hasHomes(health{condition: strained, waits: time.Hour, paused: anyPauses}) {
		s.peak = 0
	}
	if quiet := now.Sub(s.slowAt); quiet >= starvedAtMost ||
		quiet >= starvedLasts && !(h.isNeeded() && h.hasHomes(health{condition: prompt, waits: s.peak, paused: anyPauses})) {
		s.peak = 0
	}
	return s.peak > 0
}

// isNeeded reports whether a group of the node's lacks a voter, and cannot do without this one either. With all voters in reach,
// many slow ones are rather a plain overload, in which each has to carry its share.
func (h *host) isNeeded() bool {
	isWhole := func(seats []topology.Seat) bool {
		return !slices.ContainsFunc(seats, func(s topology.Seat) bool { return s.Node != h.node.ID && !h.isOtherVoter(s.Node) })
	}
	return !h.inEveryGroup(isWhole) && !h.canBeSpared(health{condition: prompt, paused: anyPauses})
}

// hasHomes reports whether each of the node's groups has another voter that is no worse in any respect. Distance counts as waiting, so
// that a little lateness does not send a region's calls to another. Suspicion does not count, since this node reads its echoes late.
func (h *host) hasHomes(worst health) bool {
	n := h.node
	return h.inEveryGroup(func(seats []topology.Seat) bool {
		return slices.ContainsFunc(seats, func(s topology.Seat) bool {
			said := n.conditions.of(s.Node)
			return s.Node != n.ID && n.Up(s.Node) && !n.replicas.Abstains(s.Node) && said.condition <= worst.condition &&
				said.paused <= worst.paused && said.waits+n.Links.RoundTrip(s.Node)/(2*soundFrom) <= worst.waits
		})
	})
}

// IsStarved reports whether a node, which may be this one, only votes. Such a node is also aside.
func (rs *Replicas) IsStarved(id uint32) bool {
	if id != rs.node.ID {
		return rs.node.conditions.of(id).starved
	}
	h := rs.host.Load()
	return h != nil && h.starved.Load()
}

// starvedOthers is the other nodes that are starved, kept in the forms in which each call needs them.
type starvedOthers struct {
	ids       []uint32
	addresses []string
}

// StarvedAddresses returns those of the other nodes that are starved, or nil. The pointer changes only when they do.
func (rs *Replicas) StarvedAddresses() *[]string {
	if others := rs.node.starvedOthers.Load(); others != nil {
		return &others.addresses
	}
	return nil
}

// listStarved brings starvedOthers up to date.
func (n *machine) listStarved() {
	var ids []uint32
	for id := range *n.conditions.said.Load() {
		if n.replicas.IsStarved(id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	if before := n.starvedOthers.Load(); ids == nil && before != nil {
		n.starvedOthers.Store(nil)
	} else if ids != nil && (before == nil || !slices.Equal(ids, before.ids)) {
		others := &starvedOthers{ids: ids}
		for _, id := range ids {
			node, _ := n.Map().Node(id)
			others.addresses = append(others.addresses, node.Address)
		}
		n.starvedOthers.Store(others)
	}
}

// hasStarvedHolder reports whether another holder of the group is starved.
func (g *group) hasStarvedHolder() bool {
	others := g.node.starvedOthers.Load()
	return others != nil && slices.ContainsFunc(others.ids, func(id uint32) bool { return g.replica.Epoch().SeatsOf(id) != 0 })
}
