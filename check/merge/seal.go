package merge

import (
	"math"
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// seal tries to show at once that nothing bad can follow from a box. It lets each
// node say all that it might, without being held to any of it, and shows the
// monitor all events in every order. That is far more than can really happen, so
// if it breaks no promise, the box needs no successors; e.to is then the seal.
// If it does, nothing is concluded.
//
// In a protocol that decides something, this ends the search wherever only one
// outcome is left, which is nearly everywhere.
func (e *expander) seal(from box) bool {
	if !e.uses(Seals) || !e.uses(Fold) || e.sealCredit() < 0 {
		return false
	}
	lefts := e.left(from, make([]local.Spent, 0, 8))
	for node, left := range lefts {
		if e.views.At(from[node]).mayBegin(left) {
			return false
		}
		e.inboxes[node] = append(e.inboxes[node][:0], e.coreOf(from[node]).inbox...)
		e.to[node] = unsaid
	}
	e.events = e.events[:0]
	for round := 0; slices.Contains(e.to.views(), unsaid); round++ {
		// Where few nodes lead, they mostly come first, and have the largest views.
		for node, left := range slices.Backward(lefts) {
			if e.to[node] == unsaid && (round == mostRounds || !e.sayAll(from, node, left)) {
				return false
			}
		}
	}
	for node, view := range e.to.views() {
		own, open := e.views.At(from[node]).core, e.views.At(view).core
		e.cores.At(own).seals.Get(open, func() struct{} { return e.link(own, open) })
	}
	return true
}

const (
	// unsaid stands for the view of a node that has more to say.
	unsaid = math.MaxUint32
	// mostRounds ends a conversation that, with nobody held to anything, is endless.
	mostRounds = 12
)

// sealCredit returns how many more states the seals may visit. A node that is held to
// nothing can have far more states than in any run, or no end of them, so seals get only a
// multiple of the work that the search does anyway. Verdict's own take under twice as much.
func (s *search) sealCredit() int64 {
	const grant, multiple = 1 << 10, 4
	return grant + multiple*s.walked.Load() - s.sealing.Load()
}

// sayAll sends all that a node might, and reports whether the seal may still hold.
func (e *expander) sayAll(from box, node int, left local.Spent) bool {
	open := func(limit local.Spent) uint32 {
		return e.resolve(e.intern(e.newCore(e.coreOf(from[node]).place, e.inboxes[node], true, limit), nil))
	}
	// One view serves whatever the others have spent, unless the node would then
	// say what it cannot afford.
	if len(e.views.At(from[node]).initiatives) > 0 || !e.views.At(open(e.graph.Limit)).dearest.Within(left) {
		e.to[node] = open(left)
	} else {
		e.to[node] = open(e.graph.Limit)
	}
	// A node that might announce either of two things would split the others. That
	// rarely ends well, and takes them through states that no run has.
	if v := e.views.At(e.to[node]); v.announcements > 1 || v.abandoned {
		return false
	}
	v, known := e.views.At(e.to[node]), len(e.events)
	if v.mayBegin(left) || !e.harmless(e.to[node], left) {
		return false
	}
	for _, o := range v.heard {
		info := e.graph.Output(o)
		if to := info.Message.To; info.Kind == local.Message && !slices.Contains(e.inboxes[to], info.Input) && !e.isNoise(info, true) {
			e.inboxes[to], e.to[to] = append(e.inboxes[to], info.Input), unsaid
		} else if info.Kind != local.Message && !slices.Contains(e.events, o) {
			e.events = append(e.events, o)
		}
	}
	return len(e.events) == known || e.safeInAnyOrder(from.monitor(), e.events)
}

// mayBegin reports whether a node can still begin something. No seal is tried
// then: nodes that are held to nothing would outbid each other without end.
func (s *summary) mayBegin(left local.Spent) bool {
	return slices.ContainsFunc(s.initiatives, func(spent local.Spent) bool { return spent.Within(left) })
}

// harmless reports whether a view in a seal hides no goal that is still sought.
func (e *expander) harmless(view uint32, left local.Spent) bool {
	return len(e.unreached) == 0 || !slices.ContainsFunc(e.views.At(view).goals, func(goal costed) bool {
		return goal.spent.Within(left) && slices.Contains(e.unreached, e.graph.Output(goal.output).Goal)
	})
}

// safeInAnyOrder reports whether the monitor accepts any sequence of the events.
func (s *search) safeInAnyOrder(start local.Monitor, events []local.Output) bool {
	const patience = 64 // a monitor that counts has no end of states
	monitors := append(make([]local.Monitor, 0, 8), start)
	for at := 0; at < len(monitors); at++ {
		for _, o := range events {
			next, violation := s.graph.Judge(monitors[at], o)
			if violation != nil || len(monitors) > patience {
				return false
			}
			if !slices.Contains(monitors, next) {
				monitors = append(monitors, next)
			}
		}
	}
	return true
}
