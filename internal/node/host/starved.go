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
//   - It shakes few Go clients' hands for as long as it is still slow (package edge), and the other nodes tell their Go clients not to dial it.
//
// Relieved of that work it may look well, so that is no reason to come back soon. journal/a-slow-node-only-votes.md has the measurements.

const (
	// A node that waits soundFrom times as long for its processor as another is clearly the slower. If that one is crowded, it takes
	// twice as much to step aside, since the waits on a crowded machine vary widely.
	soundFrom = 3
	// unsoundFor is for how long its homes must have been no better, less the time that they were, for a starved node to come back.
	unsoundFor = time.Second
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
	peak       time.Duration // of its waits, or 0 if it is not starved
	slowAt, at time.Time
	shortAt    time.Time     // as slowAt, but for the memory of its pauses
	unsound    time.Duration // see unsoundFor
}

// update takes in the node's own health, and whether it is slow. It reports whether the node is starved.
func (s *starvation) update(h *host, isSlow bool, own health, now time.Time) bool {
	if s.peak > 0 {
		if isSlow || own.crowded || own.paused >= pausesFrom {
			s.slowAt = now
		}
		if s.peak = max(s.peak-s.peak/peakSpan, own.waits, slowFrom); !s.lasts(h, own, now) {
			s.peak = 0
			h.node.Log.Info("this node no longer only votes")
		}
	} else if h.starves(isSlow, own) {
		*s = starvation{peak: max(own.waits, slowFrom), slowAt: now}
		h.node.Log.Info("this node keeps waiting for its processor and its vote is needed, so it only votes", "waits", own.waits, "crowded", own.crowded)
	}
	if s.at = now; isSlow || own.crowded || own.waits >= slowFrom {
		s.shortAt = now
	}
	return s.peak > 0
}

// isAcute reports whether the node is starved, and has just been slow or crowded.
func (s *starvation) isAcute(now time.Time) bool { return s.peak > 0 && now.Sub(s.shortAt) < slowLasts }

// starves reports whether a node that is not starved becomes so.
func (h *host) starves(isSlow bool, own health) bool {
	waitsLong := own.waits >= slowFrom
	standsStill := (waitsLong || own.crowded) && own.paused >= pausesFrom
	return (isSlow || standsStill) && h.node.Map().Level >= topology.StarvedLevel && h.isNeeded(h.isAbsent) && h.hasHomes(func(home health) bool {
		switch {
		case own.crowded && !home.crowded && home.waits <= own.waits:
			return true
		case !waitsLong || !isSlow && soundFrom*home.paused > own.paused: // the other may be prompt only between its own pauses
			return false
		}
		return soundFrom*home.waits <= own.waits && (!home.crowded || 2*soundFrom*home.waits <= own.waits)
	})
}

// lasts reports whether a node that is starved stays so.
func (s *starvation) lasts(h *host, own health, now time.Time) bool {
	isSound := func(home health) bool {
		return soundFrom*home.waits <= s.peak || !home.crowded && (own.crowded || home.waits <= s.peak)
	}
	if h.hasHomes(isSound) {
		s.unsound = max(s.unsound-now.Sub(s.at), 0)
	} else if s.unsound += now.Sub(s.at); s.unsound >= unsoundFor || !h.hasHomes(func(health) bool { return true }) {
		return false
	}
	quiet := now.Sub(s.slowAt)
	return quiet < starvedLasts || quiet < starvedAtMost && h.isNeeded(h.isShunned) && h.hasHomes(func(home health) bool { return home.condition == prompt })
}

// isNeeded reports whether a group of the node's lacks a node, and cannot do without this one too. While all vote, many slow ones
// are rather a plain overload, in which each has to carry its share. So one that is only aside keeps a node starved, but makes none so.
func (h *host) isNeeded(lacks func(node uint32) bool) bool {
	isWhole := func(seats []topology.Seat) bool {
		return !slices.ContainsFunc(seats, func(s topology.Seat) bool { return lacks(s.Node) })
	}
	return !h.inEveryGroup(isWhole) && !h.canBeSpared(health{condition: prompt, paused: anyPauses})
}

// isShunned reports whether a node is another one, which all callers pass by.
func (h *host) isShunned(id uint32) bool {
	return h.isAbsent(id) || id != h.node.ID && h.node.replicas.IsAside(id)
}

func (h *host) isAbsent(id uint32) bool { return id != h.node.ID && !h.isOtherVoter(id) }

// hasHomes reports whether each of the node's groups has another voter that takes calls, and is good enough. Distance counts as waiting, so
// that a little lateness does not send a region's calls to another. Suspicion does not count, since this node reads its echoes late.
func (h *host) hasHomes(willDo func(health) bool) bool {
	n := h.node
	return h.inEveryGroup(func(seats []topology.Seat) bool {
		return slices.ContainsFunc(seats, func(s topology.Seat) bool {
			if s.Node == n.ID || !n.Up(s.Node) || n.replicas.Abstains(s.Node) {
				return false
			}
			said := n.conditions.of(s.Node)
			said.waits += n.Links.RoundTrip(s.Node) / (2 * soundFrom)
			return said.condition != aside && willDo(said)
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

// IsAcutelyStarved reports whether this node is starved, and has no time for handshakes.
func (rs *Replicas) IsAcutelyStarved() bool {
	h := rs.host.Load()
	return h != nil && h.acutelyStarved.Load()
}

// starvedOthers is the neighbours that are starved, kept in the forms in which each call needs them. A client hears from a node only
// when it calls that, so the word of many outsiders would long outlast the truth.
type starvedOthers struct {
	ids       []uint32
	addresses []string
}

// StarvedAddresses returns those of the neighbours that are starved, or nil. The pointer changes only when they do.
// A node without a store names none, since only a host keeps the list up to date.
func (rs *Replicas) StarvedAddresses() *[]string {
	if others := rs.node.starvedOthers.Load(); others != nil && rs.host.Load() != nil {
		return &others.addresses
	}
	return nil
}

// listStarved brings starvedOthers up to date.
func (n *machine) listStarved() {
	var ids []uint32
	for id := range *n.conditions.said.Load() {
		if n.replicas.IsStarved(id) && slices.Contains(n.Neighbours(), id) {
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
