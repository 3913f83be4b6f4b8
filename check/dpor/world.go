package dpor

import "slices"

// world is a point in a run. It lives only while the search is below it.
type world struct {
	nodes     []place
	judgement judgement
	left      cost

	parent *world
	mover  int // the node whose burst led here from parent
}

type place struct {
	*position
	inbox hash // of all that has been sent to the node
	// due is set if the node may have a burst that it did not have before.
	due bool
}

func (s *search) firstWorld() *world {
	w := &world{left: s.limit}
	for id := range s.sys.Nodes {
		g := &group{output: &output{}}
		g.takeFrom([]point{{state: s.graph.start(id)}})
		w.nodes = append(w.nodes, place{position: newPosition(g, nil, nil), due: true})
	}
	return w
}

// after returns the world in which a node's burst has taken it to a position.
func (s *search) after(w *world, mover int, to *position) *world {
	event := to.awake.output.event
	next := &world{
		nodes:     slices.Clone(w.nodes),
		judgement: s.graph.judge(w.judgement, event),
		left:      w.allowance(mover) - to.awake.paid,
		parent:    w,
		mover:     mover,
	}
	next.nodes[mover].position, next.nodes[mover].due = to, event != nil
	for id := range to.fresh.All() {
		m := s.graph.message(id)
		receiver := &next.nodes[m.Message.To]
		receiver.inbox = receiver.inbox.plus(hashOf(m.Hash))
		receiver.due = receiver.due || s.graph.reacts(receiver.awake, set{}.With(id))
	}
	for id := range next.nodes {
		if event != nil && id != mover {
			s.wake(&next.nodes[id], w.judgement, event)
		}
	}
	return next
}

// wake takes out of a node's sleep set the bursts whose event would have meant
// something else had it come after the given one.
func (s *search) wake(p *place, before judgement, event *event) {
	conflicts := func(g *group) bool {
		pending := p.pending(g)
		return pending != nil && !s.graph.commute(before, pending, event)
	}
	if slices.ContainsFunc(p.asleep, conflicts) {
		p.position, p.due = newPosition(p.awake, slices.DeleteFunc(slices.Clone(p.asleep), conflicts), nil), true
	}
}

// allowance is the most that a node can have spent, given what the others have.
func (w *world) allowance(node int) cost { return w.left + w.nodes[node].awake.paid }

// inbox returns all that has been sent to a node.
func (s *search) inbox(w *world, node int) (inbox set) {
	for _, p := range w.nodes {
		inbox = inbox.Union(s.graph.addressedTo(node, p.awake.output.sent))
	}
	return inbox
}

func (g *graph) addressedTo(node int, messages set) set {
	mine := make(set, len(messages))
	for id := range messages.All() {
		if g.message(id).Message.To == node {
			mine.Add(id)
		}
	}
	return mine
}

// nextMover returns a node that is due, or -1 if the run is over.
func (w *world) nextMover() int {
	return slices.IndexFunc(w.nodes, func(p place) bool { return p.due })
}

// repeats reports whether the run has been in this very world before. Only a
// node that shows the monitor one event over and over can bring that about.
func (w *world) repeats() bool {
	same := func(a, b place) bool { return a.hash == b.hash && a.due == b.due }
	for past := w; past.parent != nil && !past.sentAny(); past = past.parent {
		if past.parent.judgement == w.judgement && slices.EqualFunc(past.parent.nodes, w.nodes, same) {
			return true
		}
	}
	return false
}

func (w *world) sentAny() bool { return !w.nodes[w.mover].fresh.Within(nil) }
