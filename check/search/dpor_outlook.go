package search

import (
	"slices"

	"github.com/verdict-project/verdict/check/internal/local"
)

// A run of the stateless search ends as soon as nothing bad can follow, whichever replies make up the quorums
// that are still open. To see that, each node is let send all that it might, and is given all that the others might.
// The orders and subsets of those replies are then never tried.
//
// This holds beside sleep sets, since it speaks of all runs from the global state, whether they are asleep or not.

// outlook is all that one node might yet do, from a group of states and with a given inbox.
type outlook struct {
	sent   messageSet
	events []local.Output
	goals  []string
	wants  wants
	// grim is set if the node might panic, or if the outlook was given up. The other fields are then incomplete.
	grim bool
}

// isHarmless reports whether no run from w can break a promise, or reach a goal that is still sought.
func (s *dpor) isHarmless(w *dporWorld) bool {
	var sent messageSet
	inboxes, outlooks := make([]setHash, len(w.nodes)), make([]*outlook, len(w.nodes))
	for id, p := range w.nodes {
		sent.AddAll(p.awake.output.sent)
		inboxes[id] = p.inbox
	}
	var events []local.Output
	for round := 0; slices.Contains(outlooks, nil); round++ {
		for id := len(w.nodes) - 1; id >= 0; id-- { // proposers usually have the lowest ids, and the most states
			if outlooks[id] != nil {
				continue
			}
			o := s.outlookOf(w, id, sent, inboxes[id])
			if o.grim || round == mostRounds || slices.ContainsFunc(o.goals, s.isSought) {
				return false
			}
			if known := len(events); o.events != nil {
				if events = sortedSet(append(events, o.events...)); len(events) > known && !safeInAnyOrder(s.graph.Graph, w.judgement.monitor, events) {
					return false
				}
			}
			outlooks[id] = o
			for fresh := range o.sent.Minus(sent).All() {
				m := s.graph.message(fresh)
				inboxes[m.Message.To], outlooks[m.Message.To] = inboxes[m.Message.To].plus(setHashOf(m.Hash)), nil
			}
			sent.AddAll(o.sent)
		}
	}
	s.noteShortfalls(w, outlooks)
	return true
}

// noteShortfalls records the budgets of which the nodes together might want more than is left. Each outlook
// was allowed all of that, so none of them need have been cut short itself.
func (s *dpor) noteShortfalls(w *dporWorld, outlooks []*outlook) {
	for b, name := range s.graph.Budgets {
		wanted := 0
		for id, o := range outlooks {
			wanted += max(0, int(o.wants[b])-w.nodes[id].awake.paid.Of(local.Budget(b)))
		}
		if wanted > w.left.Of(local.Budget(b)) {
			local.AddName(&s.cut, name)
		}
	}
}

func (s *dpor) isSought(goal string) bool {
	_, reached := s.reached.Load(goal)
	return !reached && slices.Contains(s.sys.Goals, goal)
}

// outlookOf returns that of a node, given all that might be sent, and the hash of its own share of that.
func (s *dpor) outlookOf(w *dporWorld, node int, sent messageSet, inbox setHash) *outlook {
	group, limit := w.nodes[node].awake, w.allowance(node)
	key := outlookKey(group.hash.then(inbox).then(setHash{uint64(limit)}))
	if cached, ok := s.cache.Load(key); ok {
		return cached.(*outlook)
	}
	var inputs local.Bits
	for id := range s.graph.addressedTo(node, sent).All() {
		inputs.Add(uint32(s.graph.message(id).Input))
	}
	o := s.lookOut(group, inputs, limit)
	s.remember(key, o, outlookRoom)
	return o
}

// outlookRoom is about how many states would fill the memory that an outlook takes in the cache.
const outlookRoom = 8

// outlookKey keeps outlooks apart from choices in the cache.
type outlookKey setHash

// lookOut gives up on a node that might begin something new, or might make two broadcasts. The others would
// then outbid each other without end, or go through many states that no run has.
func (s *dpor) lookOut(group *stateGroup, inbox local.Bits, limit cost) *outlook {
	const mostStates = 1 << 13 // a node that is sent contradictions may have no end of them
	var states local.Set
	for _, p := range group.points {
		if p.spent.Within(limit) {
			states.Add(local.Point{State: p.state.id, Spent: p.spent})
		}
	}
	o, broadcasts := new(outlook), 0
	var says local.ByEffect[bool]
	for at := 0; at < len(states.Points); at++ {
		from := states.Points[at]
		edges, offered := s.graph.Edges(from.State, inbox, from.Spent)
		o.wants.note(offered, from.Spent)
		for _, e := range edges {
			to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
			if e.Delivery && !inbox.Has(uint32(e.Input)) || !to.Spent.Within(limit) {
				continue
			}
			news, fresh := says.At(e.Effect)
			if fresh {
				messages := o.add(s.graph, e.Effect, group.output.sent)
				if *news = messages > 0; messages > 1 && !s.graph.shows(e.Effect) {
					broadcasts++
				}
			}
			if o.grim || *news && e.Budget != local.Free || broadcasts > 1 || at == mostStates || s.stopped.Load() {
				return &outlook{grim: true}
			}
			states.Add(to)
		}
	}
	return o
}

// add enters an effect in the outlook, and returns how many of its messages have not been sent already.
func (o *outlook) add(g *dporGraph, effect local.Effect, already messageSet) (messages int) {
	for _, id := range g.Outputs(effect) {
		switch info := g.Output(id); info.Kind {
		case local.Message:
			if !already.Has(uint32(id)) {
				o.sent.Add(uint32(id))
				messages++
			}
		case local.Events:
			o.events = append(o.events, id)
		case local.Goal:
			if !slices.Contains(o.goals, info.Goal) {
				o.goals = append(o.goals, info.Goal)
			}
		case local.Panic:
			o.grim = true
		}
	}
	return messages
}

func (g *dporGraph) shows(effect local.Effect) bool {
	return slices.ContainsFunc(g.Outputs(effect), func(o local.Output) bool { return g.Output(o).Kind == local.Events })
}
