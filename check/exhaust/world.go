package exhaust

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
)

// world is a state of the whole system.
type world struct {
	states  []local.State
	monitor local.Monitor
	spent   local.Spent
	// inboxes holds all that was ever sent to each node. Worlds share them.
	inboxes []table.Bits
	// queue takes the place of inboxes on any network but the default. It has what is
	// in flight, sorted by link, and then by age if the links are ordered.
	queue   []local.Output
	covered atomic.Bool

	// path leads here from parent.
	parent *world
	path   []local.Move
}

func firstWorld(nodes int) *world {
	w := &world{inboxes: make([]table.Bits, nodes)}
	for id := range nodes {
		w.states = append(w.states, local.State(id))
	}
	return w
}

func (w *world) steps(graph *local.Graph) []check.Step {
	if w == nil {
		return nil
	}
	return append(w.parent.steps(graph), graph.Steps(w.path)...)
}

// covers reports whether w can do all that other can, given equal nodes and monitors.
func (w *world) covers(other *world) bool {
	return w.spent.Within(other.spent) && slices.EqualFunc(other.inboxes, w.inboxes, table.Bits.Within)
}

// peers are worlds with equal nodes and monitors.
type peers struct {
	mu     sync.Mutex
	worlds []*world
}

// admit adds w unless another covers it, and drops those that it covers.
func (p *peers) admit(w *world) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.ContainsFunc(p.worlds, func(other *world) bool { return other.covers(w) }) {
		return false
	}
	p.worlds = append(slices.DeleteFunc(p.worlds, func(other *world) bool {
		other.covered.Store(w.covers(other))
		return other.covered.Load()
	}), w)
	return true
}

// add queues w if it is news.
func (s *search) add(w *world) {
	s.saturate(w)
	key := local.AppendKey(local.AppendKey(nil, w.states), []local.Monitor{w.monitor})
	if !s.known.At(s.known.Intern(string(local.AppendKey(key, w.queue)), func(uint32, *peers) {})).admit(w) {
		return
	}
	inFlight := len(w.queue)
	for _, inbox := range w.inboxes {
		for range inbox.All() {
			inFlight++
		}
	}
	s.states.Add(1)
	s.note(func() { s.next, s.mostInFlight = append(s.next, w), max(s.mostInFlight, inFlight) })
}

func (s *search) expand(w *world) {
	defer s.expanded.Add(1)
	if w.covered.Load() {
		return
	}
	s.playEndings(w)
	for node := range w.states {
		for e := range s.enabled(w, node) {
			if s.onlySends(w, node, e) {
				continue // saturate has taken it
			}
			if next := w.child(); s.take(next, node, e) {
				s.add(next)
			}
		}
	}
	for i := range w.queue {
		s.deliver(w, i)
	}
}

func (w *world) child() *world {
	return &world{states: slices.Clone(w.states), monitor: w.monitor, spent: w.spent, inboxes: slices.Clone(w.inboxes), queue: w.queue, parent: w}
}

// deliver adds the world in which the ith message of the queue has arrived, if it can.
func (s *search) deliver(w *world, i int) {
	message, first := s.graph.Output(w.queue[i]), i
	for s.sys.Network.Ordered() && first > 0 && s.compareLinks(w.queue[first-1], w.queue[i]) == 0 {
		first--
	}
	if s.sys.Network == check.FIFO && first < i || slices.Contains(w.queue[:i], w.queue[i]) {
		return // it must wait, or an older copy can stand for it
	}
	node, next := message.Message.To, w.child()
	next.queue = slices.Concat(w.queue[:first], w.queue[i+1:])
	edge := local.Edge{To: w.states[node], Input: message.Input, Budget: local.Free} // unless it does anything
	edges, _ := s.graph.Edges(w.states[node], table.BitsOf([]local.Input{message.Input}), w.spent)
	if j := slices.IndexFunc(edges, func(e local.Edge) bool { return e.Input == message.Input }); j >= 0 {
		edge = edges[j]
	} else if s.sys.Network != check.FIFO {
		return // it may as well stay in flight, since nothing waits behind it
	}
	if s.take(next, node, edge) {
		s.add(next)
	}
}

func (s *search) enqueue(w *world, message local.Output) {
	i := slices.IndexFunc(w.queue, func(o local.Output) bool {
		order := s.compareLinks(o, message)
		return order > 0 || order == 0 && !s.sys.Network.Ordered() && o > message
	})
	if i < 0 {
		i = len(w.queue)
	}
	w.queue = slices.Concat(w.queue[:i], []local.Output{message}, w.queue[i:])
}

func (s *search) compareLinks(a, b local.Output) int {
	x, y := &s.graph.Output(a).Message, &s.graph.Output(b).Message
	return cmp.Or(cmp.Compare(x.From, y.From), cmp.Compare(x.To, y.To))
}

// saturate takes every step that only adds messages, since the world after one
// covers the world before it.
func (s *search) saturate(w *world) {
	for before := -1; before < len(w.path); {
		before = len(w.path)
		for node := range w.states {
			for e := range s.enabled(w, node) {
				if s.onlySends(w, node, e) && slices.ContainsFunc(s.graph.Outputs(e.Effect), func(o local.Output) bool { return s.isNews(w, o) }) {
					s.take(w, node, e)
				}
			}
		}
	}
}

func (s *search) onlySends(w *world, node int, e local.Edge) bool {
	return s.sys.Network == check.Duplicating && e.To == w.states[node] && e.Budget == local.Free && !slices.ContainsFunc(s.graph.Outputs(e.Effect), func(o local.Output) bool {
		kind := s.graph.Output(o).Kind
		return kind == local.Events || kind == local.Panic
	})
}

// isNews reports whether o is a message that w lacks, or a goal that no world has reached.
func (s *search) isNews(w *world, o local.Output) (news bool) {
	switch info := s.graph.Output(o); info.Kind {
	case local.Message:
		news = !w.inboxes[info.Message.To].Has(uint32(info.Input))
	case local.Goal:
		_, reached := s.reached.Load(info.Goal)
		news = !reached
	}
	return news
}

// enabled yields the steps that a node can take in w.
func (s *search) enabled(w *world, node int) func(yield func(local.Edge) bool) {
	return func(yield func(local.Edge) bool) {
		affords := func(b local.Budget) bool { return (w.spent + b.One()).Within(s.graph.Limit) }
		edges, offered := s.graph.Edges(w.states[node], w.inboxes[node], w.spent)
		for b, name := range s.graph.Budgets {
			if offered&(1<<b) != 0 && !affords(local.Budget(b)) {
				table.AddName(&s.cut, name)
			}
		}
		for _, e := range edges {
			if (!e.Delivery || w.inboxes[node].Has(uint32(e.Input))) && affords(e.Budget) && !yield(e) {
				return
			}
		}
	}
}

// take changes w by one step, and reports false if that breaks a promise.
func (s *search) take(w *world, node int, e local.Edge) bool {
	w.states[node], w.spent = e.To, w.spent+e.Budget.One()
	w.path = append(w.path, local.Move{Node: int32(node), Input: e.Input})
	for _, o := range s.graph.Outputs(e.Effect) {
		var broken *check.Violation
		switch info := s.graph.Output(o); {
		case info.Kind == local.Goal:
			table.AddName(&s.reached, info.Goal)
		case info.Kind == local.Message && s.sys.Network != check.Duplicating:
			s.enqueue(w, o)
		case s.isNews(w, o):
			inbox := &w.inboxes[info.Message.To]
			*inbox = slices.Clone(*inbox)
			inbox.Add(uint32(info.Input))
		default:
			w.monitor, broken = s.graph.Judge(w.monitor, o)
		}
		if broken != nil {
			s.stop(broken.After(w.steps(s.graph)))
			return false
		}
	}
	return true
}
