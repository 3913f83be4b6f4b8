package dpor

import "slices"

// A burst is any sequence of steps that one node takes with the messages that
// it has now, ending at the first step that the monitor sees. This file finds
// where all of a node's bursts lead.

// output is all that the rest of the system can tell of a node's past: every
// message that it has sent, and the event that ended its latest burst.
type output struct {
	sent  set
	event *event
	hash  hash
}

// covers reports whether o offers the others all that other does.
func (o *output) covers(other *output) bool {
	return o == other || o.event == other.event && other.sent.Within(o.sent)
}

// point is a state of a node, with what the node spent to get there.
type point struct {
	state *state
	spent cost
}

// end is where a burst ends.
type end struct {
	point
	output *output
	// asleep is set if another branch of the search has this end among its own.
	asleep bool
	// outdone is set if a better end was found later.
	outdone bool
	// from and via are the last step of the burst, or nil if it had none.
	from *end
	via  *edge
}

// bursts is the search for the ends of one node's bursts.
type bursts struct {
	*search
	inbox set
	limit cost

	ends    []*end
	byState map[*state][]*end
	outputs map[hash]*output
	// panic is a step that panics, if any was met.
	panic *end
}

// findBursts starts with the sleeping ends, so that whatever they lead to is
// known to be covered by the time that a waking end reaches it.
func (s *search) findBursts(at *position, inbox set, limit cost) *bursts {
	b := &bursts{search: s, inbox: inbox, limit: limit, byState: map[*state][]*end{}, outputs: map[hash]*output{}}
	for _, g := range at.asleep {
		b.addGroup(g, at, true)
	}
	b.extend(0)
	sleeping := len(b.ends)
	b.addGroup(at.awake, at, false)
	b.extend(sleeping)
	return b
}

func (b *bursts) addGroup(g *group, at *position, asleep bool) {
	out := b.output(g.output.sent, at.pending(g))
	for _, l := range g.points {
		if l.spent.Within(b.limit) {
			b.add(end{point: l, output: out, asleep: asleep})
		}
	}
}

// extend takes every step from the ends from the first onwards, breadth first.
func (b *bursts) extend(first int) {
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

func (b *bursts) take(from *end, e *edge) {
	next := end{point: point{e.to, from.spent + e.Budget.One()}, output: from.output, asleep: from.asleep, from: from, via: e}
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
func (b *bursts) add(next end) {
	rivals := b.byState[next.state]
	for _, rival := range rivals {
		if b.outdoes(rival, &next) {
			return
		}
	}
	added := new(next)
	rivals = slices.DeleteFunc(rivals, func(rival *end) bool {
		rival.outdone = b.outdoes(added, rival)
		return rival.outdone
	})
	b.byState[next.state], b.ends = append(rivals, added), append(b.ends, added)
}

// outdoes reports whether all that can follow y can follow x, in the same state.
// Messages are never used up, so to have sent more takes nothing away.
func (b *bursts) outdoes(x, y *end) bool {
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

// output returns the one value that stands for this output among these bursts.
func (b *bursts) output(sent set, event *event) *output {
	var h hash
	for id := range sent.All() {
		h = h.plus(hashOf(b.graph.message(id).Hash))
	}
	if event != nil {
		h = h.plus(event.hash)
	}
	if b.outputs[h] == nil {
		b.outputs[h] = &output{sent, event, h}
	}
	return b.outputs[h]
}
