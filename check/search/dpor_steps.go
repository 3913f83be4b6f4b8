package search

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
)

// A macro-step is any sequence of steps that one node takes with the messages that
// it has now, ending at the first step that the monitor sees. This file finds
// where all of a node's macro-steps lead.

// nodeOutput is all that the rest of the system can tell of a node's past: every
// message that it has sent, and the event that ended its latest macro-step.
type nodeOutput struct {
	sent  messageSet
	event *dporEvent
	hash  setHash
}

// covers reports whether o offers the others all that other does.
func (o *nodeOutput) covers(other *nodeOutput) bool {
	return o == other || o.event == other.event && other.sent.Within(o.sent)
}

// dporPoint is a state of a node, with what the node spent to get there.
type dporPoint struct {
	state *dporState
	spent cost
}

// macroEnd is where a macro-step ends.
type macroEnd struct {
	dporPoint
	output *nodeOutput
	// asleep is set if this end is in the sleep set: another branch of the search explores it.
	asleep bool
	// outdone is set if an end that dominates this one was found later.
	outdone bool
	// from and via are the last step of the macro-step, or nil if it had none.
	from *macroEnd
	via  *dporEdge
}

// macroSteps is the search for the ends of one node's macro-steps.
type macroSteps struct {
	*dpor
	inbox messageSet
	limit cost

	ends    []*macroEnd
	byState map[*dporState][]*macroEnd
	outputs map[setHash]*nodeOutput
	// panic is a step that panics, if any was met.
	panic *macroEnd
}

// findMacroSteps extends the ends in the sleep set first. An end that is awake and reaches the same state is
// then seen to be covered.
func (s *dpor) findMacroSteps(at *position, inbox messageSet, limit cost) *macroSteps {
	b := &macroSteps{dpor: s, inbox: inbox, limit: limit, byState: map[*dporState][]*macroEnd{}, outputs: map[setHash]*nodeOutput{}}
	for _, g := range at.asleep {
		b.addGroup(g, at, true)
	}
	b.extend(0)
	sleeping := len(b.ends)
	b.addGroup(at.awake, at, false)
	b.extend(sleeping)
	return b
}

func (b *macroSteps) addGroup(g *stateGroup, at *position, asleep bool) {
	out := b.output(g.output.sent, at.pending(g))
	for _, l := range g.points {
		if l.spent.Within(b.limit) {
			b.add(macroEnd{dporPoint: l, output: out, asleep: asleep})
		}
	}
}

// extend takes every step from the ends from the first onwards, breadth first.
func (b *macroSteps) extend(first int) {
	for i := first; i < len(b.ends) && b.panic == nil && !b.stopped.Load(); i++ {
		from := b.ends[i]
		if from.outdone || from.output.event != nil && !from.asleep {
			continue
		}
		if !from.asleep {
			b.noteCuts(from.state)
		}
		for _, e := range b.graph.edges(from.state, b.inbox) {
			if e.enabled(b.inbox) {
				b.take(from, e)
			}
		}
	}
}

func (b *macroSteps) take(from *macroEnd, e *dporEdge) {
	next := macroEnd{dporPoint: dporPoint{e.to, from.spent + e.Budget.One()}, output: from.output, asleep: from.asleep, from: from, via: e}
	affordable := next.spent.Within(b.limit)
	if !from.asleep {
		b.note(e, affordable)
	}
	switch {
	case !affordable, e.event != nil && from.output.event != nil:
	case e.panic != nil:
		if !from.asleep {
			b.panic = new(next)
		}
	case e.event != nil:
		next.output = b.output(from.output.sent.Union(e.sent), e.event)
		b.add(next)
	case !e.sent.Within(from.output.sent):
		next.output = b.output(from.output.sent.Union(e.sent), from.output.event)
		fallthrough
	default:
		b.add(next)
	}
}

// add keeps next, unless some end is at least as good.
func (b *macroSteps) add(next macroEnd) {
	rivals := b.byState[next.state]
	for _, rival := range rivals {
		if b.outdoes(rival, &next) {
			return
		}
	}
	added := new(next)
	rivals = slices.DeleteFunc(rivals, func(rival *macroEnd) bool {
		rival.outdone = b.outdoes(added, rival)
		return rival.outdone
	})
	b.byState[next.state], b.ends = append(rivals, added), append(b.ends, added)
}

// outdoes reports whether x dominates y, which is in the same state: all that can follow y can follow x.
// Delivery does not use a message up, so to have sent more rules nothing out.
func (b *macroSteps) outdoes(x, y *macroEnd) bool {
	switch {
	case !x.spent.Within(y.spent):
		return false
	case x.asleep != y.asleep:
		return b.without&SleepSets == 0 && x.output.covers(y.output)
	case b.without&Dominance != 0:
		return x.output == y.output
	}
	return x.output.covers(y.output)
}

// output returns the one value that stands for this output among these macro-steps.
func (b *macroSteps) output(sent messageSet, event *dporEvent) *nodeOutput {
	var h setHash
	for id := range sent.All() {
		h = h.plus(setHashOf(b.graph.message(id).Hash))
	}
	if event != nil {
		h = h.plus(event.hash)
	}
	if b.outputs[h] == nil {
		b.outputs[h] = &nodeOutput{sent, event, h}
	}
	return b.outputs[h]
}

// stateGroup is the states in which a node may be after the same output. Nothing
// else in the system can tell them apart, so the search does not branch on them.
type stateGroup struct {
	output *nodeOutput
	points []dporPoint
	// paid is the least that any state of the group has spent. So a crash is charged to the budget only once
	// it changes what the node outputs.
	paid   cost
	asleep bool
	hash   setHash

	sensitive atomic.Pointer[sensitivity]
}

// position is a node's part of a run.
type position struct {
	awake *stateGroup
	// asleep is the sleep set: where the node would be had its macro-steps gone on
	// further. Other branches explore all that follows from there.
	asleep []*stateGroup
	// fresh is what the last macro-step sent that had not been sent before.
	fresh messageSet
	hash  setHash
}

func newPosition(awake *stateGroup, asleep []*stateGroup, fresh messageSet) *position {
	var sleepers setHash
	for _, g := range asleep {
		sleepers = sleepers.plus(g.hash)
	}
	return &position{awake: awake, asleep: asleep, fresh: fresh, hash: awake.hash.then(sleepers)}
}

// pending returns the event that g has produced but the monitor has not seen.
func (p *position) pending(g *stateGroup) *dporEvent {
	if p.awake.output.event != nil {
		return nil // all the groups share that event, and it has been shown
	}
	return g.output.event
}

// precedes reports whether a macro-step to g could be one to other that stopped early.
func (g *stateGroup) precedes(other *stateGroup) bool {
	a, b := g.output, other.output
	return a != b && (a.event == nil || a.event == b.event) && a.sent.Within(b.sent)
}

// choices are the positions to which a node's next macro-step can take it.
type choices struct {
	// longest are always explored, and shorter only when a race calls for them.
	longest, shorter []*position
}

func (b *macroSteps) choices(at *position) *choices {
	var c choices
	groups := b.groups()
	for _, g := range groups {
		if g.asleep || b.stopped.Load() { // to compare every pair can take minutes
			continue
		}
		var asleep []*stateGroup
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
func (b *macroSteps) groups() []*stateGroup {
	type key struct {
		output *nodeOutput
		asleep bool
	}
	byOutput := map[key][]dporPoint{}
	for _, e := range b.ends {
		if k := (key{e.output, e.asleep}); !e.outdone {
			byOutput[k] = append(byOutput[k], e.dporPoint)
		}
	}
	var groups []*stateGroup
	for _, k := range slices.Collect(maps.Keys(byOutput)) {
		points := byOutput[k]
		for len(points) > 0 {
			g := &stateGroup{output: k.output, asleep: k.asleep}
			if !g.asleep {
				g.paid = slices.MinFunc(points, func(a, b dporPoint) int { return cmp.Compare(a.spent, b.spent) }).spent
			}
			points = g.takeFrom(points)
			groups = append(groups, g)
		}
	}
	slices.SortFunc(groups, func(a, b *stateGroup) int { return cmp.Compare(a.hash[0], b.hash[0]) })
	return groups
}

// takeFrom fills the group with those points that spent at least what it has
// paid, and returns the rest.
func (g *stateGroup) takeFrom(points []dporPoint) (rest []dporPoint) {
	for _, l := range points {
		if g.paid.Within(l.spent) {
			g.points = append(g.points, l)
			g.hash = g.hash.plus(l.state.hash.then(setHash{uint64(l.spent)}))
		} else {
			rest = append(rest, l)
		}
	}
	g.hash = g.hash.then(g.output.hash)
	return rest
}

// sensitivity records which of the messages tried so far matter to a group.
type sensitivity struct{ tried, matter messageSet }

// reacts reports whether any of the messages, which must be addressed to g's
// node, would do anything in any of its states.
func (gr *dporGraph) reacts(g *stateGroup, messages messageSet) bool {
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
