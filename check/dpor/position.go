package dpor

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
)

// group is the states in which a node may be after the same output. Nothing
// else in the system can tell them apart, so the search does not branch on them.
type group struct {
	output *output
	points []point
	// paid is what the group is sure to have spent: one of its states spent
	// just that, and none less. A crash is thus charged only once it shows.
	paid   cost
	asleep bool
	hash   hash

	sensitive atomic.Pointer[sensitivity]
}

// position is a node's part of a run.
type position struct {
	awake *group
	// asleep is the sleep set: where the node would be had its bursts gone on
	// further. Other branches explore all that follows from there.
	asleep []*group
	// fresh is what the last burst sent that had not been sent before.
	fresh set
	hash  hash
}

func newPosition(awake *group, asleep []*group, fresh set) *position {
	var sleepers hash
	for _, g := range asleep {
		sleepers = sleepers.plus(g.hash)
	}
	return &position{awake: awake, asleep: asleep, fresh: fresh, hash: awake.hash.then(sleepers)}
}

// pending returns the event that g has produced but the monitor has not seen.
func (p *position) pending(g *group) *event {
	if p.awake.output.event != nil {
		return nil // all the groups share that event, and it has been shown
	}
	return g.output.event
}

// precedes reports whether a burst to g could be one to other that stopped early.
func (g *group) precedes(other *group) bool {
	a, b := g.output, other.output
	return a != b && (a.event == nil || a.event == b.event) && a.sent.Within(b.sent)
}

// choices are the positions to which a node's next burst can take it.
type choices struct {
	// longest are always explored, and shorter only when a race calls for them.
	longest, shorter []*position
}

func (b *bursts) choices(at *position) *choices {
	var c choices
	groups := b.groups()
	for _, g := range groups {
		if g.asleep {
			continue
		}
		var asleep []*group
		short := false
		for _, other := range groups {
			if g.precedes(other) || other.asleep && other.output == g.output {
				asleep = append(asleep, other)
				short = short || !other.asleep
			}
		}
		next := newPosition(g, asleep, g.output.sent.Minus(at.awake.output.sent))
		if short {
			c.shorter = append(c.shorter, next)
		} else {
			c.longest = append(c.longest, next)
		}
	}
	return &c
}

// groups sorts the ends by output, and those that are awake also by the least
// that they can be said to have spent.
func (b *bursts) groups() []*group {
	type key struct {
		output *output
		asleep bool
	}
	byOutput := map[key][]point{}
	for _, e := range b.ends {
		if k := (key{e.output, e.asleep}); !e.outdone {
			byOutput[k] = append(byOutput[k], e.point)
		}
	}
	var groups []*group
	for _, k := range slices.Collect(maps.Keys(byOutput)) {
		points := byOutput[k]
		for len(points) > 0 {
			g := &group{output: k.output, asleep: k.asleep}
			if !g.asleep {
				g.paid = slices.MinFunc(points, func(a, b point) int { return cmp.Compare(a.spent, b.spent) }).spent
			}
			points = g.takeFrom(points)
			groups = append(groups, g)
		}
	}
	slices.SortFunc(groups, func(a, b *group) int { return cmp.Compare(a.hash[0], b.hash[0]) })
	return groups
}

// takeFrom fills the group with those points that spent at least what it has
// paid, and returns the rest.
func (g *group) takeFrom(points []point) (rest []point) {
	for _, l := range points {
		if g.paid.Within(l.spent) {
			g.points = append(g.points, l)
			g.hash = g.hash.plus(l.state.hash.then(hash{uint64(l.spent)}))
		} else {
			rest = append(rest, l)
		}
	}
	g.hash = g.hash.then(g.output.hash)
	return rest
}

// sensitivity records which of the messages tried so far matter to a group.
type sensitivity struct{ tried, matter set }

// reacts reports whether any of the messages, which must be addressed to g's
// node, would do anything in any of its states.
func (gr *graph) reacts(g *group, messages set) bool {
	var known sensitivity
	if stored := g.sensitive.Load(); stored != nil {
		known = *stored
	}
	if !messages.Within(known.tried) {
		for _, l := range g.points {
			for _, e := range gr.edges(l.state, messages) {
				repeats := e.to == l.state && e.sent.Within(g.output.sent) && e.event == nil && e.goals == nil
				if e.Delivery && !repeats && !known.matter.Has(e.message) {
					known.matter = known.matter.With(e.message)
				}
			}
		}
		g.sensitive.Store(&sensitivity{known.tried.Union(messages), known.matter})
	}
	return messages.Meets(known.matter)
}
