package search

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
)

// The other complete searches are faster because they never look at most states, which
// suits safety alone. The exhaustive search leaves out only a state whose nodes and monitor
// are those of another that has sent at least as much and spent no more: that other can do
// all that it can, and its endings are the same.
//
// On any network but the default it keeps the links as queues, where the other searches
// number the messages. So it alone finishes a protocol that sends for ever, as a token ring does.

type enumerator struct {
	sys   *check.System
	graph *local.Graph
	began time.Time
	stop  context.CancelCauseFunc

	// known holds, for each state of the nodes and the monitor, the states that no other covers.
	known local.Index[string, equalNodes]
	// played holds, for each ending, the states of its nodes and the monitor from which it was played.
	played []local.Index[string, struct{}]

	states, expanded, endings atomic.Int64
	reached, cut              sync.Map // sets of names

	mu           sync.Mutex
	next         []*globalState
	mostInFlight int
}

// Exhaustive is the [Method] that visits states one by one, breadth first, and plays every
// [check.Ending] from each.
func Exhaustive(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	return supervise(ctx, sys, opts, searchExhaustively)
}

func searchExhaustively(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	if opts.Certificate != nil {
		return check.Report{}, errCertificate
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	graph, err := local.NewQueued(sys, stop)
	if err != nil {
		return check.Report{}, err
	}
	s := &enumerator{sys: sys, graph: graph, began: time.Now(), stop: stop}
	s.played = make([]local.Index[string, struct{}], len(sys.Endings))
	ctx, stopWatching := watch(ctx, opts, s.report)
	defer stopWatching()

	for s.add(firstGlobalState(len(sys.Nodes))); len(s.next) > 0 && ctx.Err() == nil; {
		level := s.next
		s.next = nil
		local.Parallel(ctx, opts.Workers, 0, len(level), func() func(uint32) {
			return func(i uint32) { s.expand(level[i]) }
		})
	}

	return conclude(ctx, s.report())
}

// playEndings plays those that have not been played from the same states of their nodes and the monitor.
func (s *enumerator) playEndings(w *globalState) {
	for i, ending := range s.sys.Endings {
		states := w.states
		if ending.Nodes != nil {
			states = make([]local.State, len(ending.Nodes))
			for j, id := range ending.Nodes {
				states[j] = w.states[id]
			}
		}
		first, key := false, local.AppendKey(local.AppendKey(nil, states), []local.Monitor{w.monitor})
		if s.played[i].Intern(string(key), func(uint32, *struct{}) { first = true }); !first {
			continue
		}
		s.endings.Add(1)
		if violation := s.sys.Try(append(w.steps(s.graph), ending.Step())); violation != nil {
			s.stop(violation)
		}
	}
}

func (s *enumerator) note(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *enumerator) report() check.Report {
	name := "every state"
	if len(s.sys.Endings) > 0 {
		name += fmt.Sprintf(", and from each all %d endings", len(s.sys.Endings))
	}
	r := s.sys.NewReport(name, local.Names(&s.reached), local.Names(&s.cut))
	s.note(func() { r.MostInFlight = s.mostInFlight })
	r.Reductions = []string{"covers: a state is left out if one with equal nodes has sent at least as much and spent no more"}
	expanded := s.expanded.Load()
	r.States, r.Endings = s.states.Load(), s.endings.Load()
	r.Frontier, r.Elapsed = r.States-expanded, time.Since(s.began)
	r.LocalStates, r.HandlerCalls = s.graph.States(), s.graph.Calls()
	return r
}

// globalState is a state of the whole system.
type globalState struct {
	states  []local.State
	monitor local.Monitor
	spent   local.Spent
	// inboxes holds all that was ever sent to each node. States share them.
	inboxes []local.Bits
	// queue takes the place of inboxes on any network but the default. It has what is
	// in flight, sorted by link, and then by age if the links are ordered.
	queue   []local.Output
	covered atomic.Bool

	// path leads here from parent.
	parent *globalState
	path   []local.Move
}

func firstGlobalState(nodes int) *globalState {
	w := &globalState{inboxes: make([]local.Bits, nodes)}
	for id := range nodes {
		w.states = append(w.states, local.State(id))
	}
	return w
}

func (w *globalState) steps(graph *local.Graph) []check.Step {
	if w == nil {
		return nil
	}
	return append(w.parent.steps(graph), graph.Steps(w.path)...)
}

// covers reports whether w can do all that other can, given equal nodes and monitors.
func (w *globalState) covers(other *globalState) bool {
	return w.spent.Within(other.spent) && slices.EqualFunc(other.inboxes, w.inboxes, local.Bits.Within)
}

// equalNodes are states with equal nodes and monitors.
type equalNodes struct {
	mu     sync.Mutex
	states []*globalState
}

// admit adds w unless another covers it, and drops those that it covers.
func (p *equalNodes) admit(w *globalState) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.ContainsFunc(p.states, func(other *globalState) bool { return other.covers(w) }) {
		return false
	}
	p.states = append(slices.DeleteFunc(p.states, func(other *globalState) bool {
		other.covered.Store(w.covers(other))
		return other.covered.Load()
	}), w)
	return true
}

// add queues w, unless a known state covers it.
func (s *enumerator) add(w *globalState) {
	s.saturate(w)
	key := local.AppendKey(local.AppendKey(nil, w.states), []local.Monitor{w.monitor})
	if !s.known.At(s.known.Intern(string(local.AppendKey(key, w.queue)), func(uint32, *equalNodes) {})).admit(w) {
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

func (s *enumerator) expand(w *globalState) {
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

func (w *globalState) child() *globalState {
	return &globalState{states: slices.Clone(w.states), monitor: w.monitor, spent: w.spent, inboxes: slices.Clone(w.inboxes), queue: w.queue, parent: w}
}

// deliver adds the state in which the ith message of the queue has arrived, if it can.
func (s *enumerator) deliver(w *globalState, i int) {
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
	edges, _ := s.graph.Edges(w.states[node], local.BitsOf([]local.Input{message.Input}), w.spent)
	if j := slices.IndexFunc(edges, func(e local.Edge) bool { return e.Input == message.Input }); j >= 0 {
		edge = edges[j]
	} else if s.sys.Network != check.FIFO {
		return // it may as well stay in flight, since nothing waits behind it
	}
	if s.take(next, node, edge) {
		s.add(next)
	}
}

func (s *enumerator) enqueue(w *globalState, message local.Output) {
	i := slices.IndexFunc(w.queue, func(o local.Output) bool {
		order := s.compareLinks(o, message)
		return order > 0 || order == 0 && !s.sys.Network.Ordered() && o > message
	})
	if i < 0 {
		i = len(w.queue)
	}
	w.queue = slices.Concat(w.queue[:i], []local.Output{message}, w.queue[i:])
}

func (s *enumerator) compareLinks(a, b local.Output) int {
	x, y := &s.graph.Output(a).Message, &s.graph.Output(b).Message
	return cmp.Or(cmp.Compare(x.From, y.From), cmp.Compare(x.To, y.To))
}

// saturate takes every step that only adds messages, since the state after one
// covers the state before it.
func (s *enumerator) saturate(w *globalState) {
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

func (s *enumerator) onlySends(w *globalState, node int, e local.Edge) bool {
	return s.sys.Network == check.Duplicating && e.To == w.states[node] && e.Budget == local.Free && !slices.ContainsFunc(s.graph.Outputs(e.Effect), func(o local.Output) bool {
		kind := s.graph.Output(o).Kind
		return kind == local.Events || kind == local.Panic
	})
}

// isNews reports whether o is a message that w lacks, or a goal that no state has reached.
func (s *enumerator) isNews(w *globalState, o local.Output) (news bool) {
	switch info := s.graph.Output(o); info.Kind {
	case local.Message:
		news = !w.inboxes[info.Message.To].Has(uint32(info.Input))
	case local.Goal:
		_, reached := s.reached.Load(info.Goal)
		news = !reached
	case local.Events, local.Panic:
	}
	return news
}

// enabled yields the steps that a node can take in w.
func (s *enumerator) enabled(w *globalState, node int) func(yield func(local.Edge) bool) {
	return func(yield func(local.Edge) bool) {
		affords := func(b local.Budget) bool { return (w.spent + b.One()).Within(s.graph.Limit) }
		edges, offered := s.graph.Edges(w.states[node], w.inboxes[node], w.spent)
		for b, name := range s.graph.Budgets {
			if offered&(1<<b) != 0 && !affords(local.Budget(b)) {
				local.AddName(&s.cut, name)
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
func (s *enumerator) take(w *globalState, node int, e local.Edge) bool {
	w.states[node], w.spent = e.To, w.spent+e.Budget.One()
	w.path = append(w.path, local.Move{Node: int32(node), Input: e.Input})
	for _, o := range s.graph.Outputs(e.Effect) {
		var broken *check.Violation
		switch info := s.graph.Output(o); {
		case info.Kind == local.Goal:
			local.AddName(&s.reached, info.Goal)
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
