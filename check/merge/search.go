package merge

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/proof"
	"github.com/verdict-project/verdict/check/internal/table"
)

// search is one attempt, under one set of guesses, to find all reachable boxes.
type search struct {
	ctx   context.Context
	opts  Options
	graph *local.Graph
	// kept holds the outputs that earlier attempts wrongly set aside.
	kept map[*local.OutputInfo]bool

	cores table.Index[string, core]
	views table.Index[string, view]
	boxes boxSet
	// expanded is the number of boxes whose successors are known. Those of box i
	// are listed in next from first[i] on, by node and then by affordable exit.
	expanded    atomic.Int64
	first, next table.Rows[uint32]

	mu       sync.Mutex
	reached  map[string]bool
	cut      map[string]bool
	mistakes map[*local.OutputInfo]bool
	bad      *badStep
	proof    *proof.Proof
}

// badStep is an exit that breaks a promise.
type badStep struct {
	move
	violation *check.Violation
}

// move is an exit of one node from a box.
type move struct {
	box  uint32
	node int
	exit exit
}

func newSearch(ctx context.Context, graph *local.Graph, opts Options, kept map[*local.OutputInfo]bool) *search {
	s := &search{ctx: ctx, opts: opts, graph: graph, kept: kept,
		reached: map[string]bool{}, cut: map[string]bool{}, mistakes: map[*local.OutputInfo]bool{}}
	s.boxes.Width = len(graph.System.Nodes) + 1
	return s
}

func (s *search) uses(r Reductions) bool { return s.opts.Without&r == 0 }

func (s *search) start() {
	b := make(box, s.boxes.Width)
	for node := range b.views() {
		b[node] = s.intern(s.newCore([]local.State{local.State(node)}, 0, nil), nil)
	}
	s.settle(b, nil)
	s.boxes.intern(b)
}

// advance expands the boxes that are known but not expanded. Going by levels
// keeps traces short.
func (s *search) advance() {
	start, end := int(s.expanded.Load()), s.boxes.Len()
	s.first.Add(end - start)
	ctx, found := context.WithCancel(s.ctx)
	defer found()
	table.Parallel(ctx, s.opts.Workers, start, end, func() func(uint32) {
		e := expander{search: s, to: make(box, s.boxes.Width)}
		return func(id uint32) {
			if bad := e.expand(id); bad != nil {
				s.note(func() { s.bad = bad })
				found()
			}
		}
	})
	if ctx.Err() == nil {
		s.expanded.Store(int64(end))
	}
}

func (s *search) note(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *search) coreOf(view uint32) *core { return s.cores.At(s.views.At(view).core) }

// left returns what the budgets allow each node of a box to have spent.
func (s *search) left(b box, buffer []local.Spent) []local.Spent {
	left := s.graph.Limit
	for _, v := range b.views() {
		spent := s.coreOf(v).spent
		left, buffer = left-spent, append(buffer, spent)
	}
	for node := range buffer {
		buffer[node] += left
	}
	return buffer
}

// moves yields the exits from a box that the budgets allow.
func (s *search) moves(id uint32) iter.Seq[move] {
	return func(yield func(move) bool) {
		b := box(s.boxes.Row(id))
		for node, left := range s.left(b, make([]local.Spent, 0, 8)) {
			for _, x := range s.views.At(b[node]).exits {
				if x.spent.Within(left) && !yield(move{id, node, x}) {
					return
				}
			}
		}
	}
}

// expander is one worker's scratch space.
type expander struct {
	*search
	to         box
	successors []uint32
	// The goals and cuts that this worker has already noted.
	goals, cuts table.Bits
}

func (e *expander) expand(id uint32) *badStep {
	from := box(e.boxes.Row(id))
	e.tally(from)
	e.successors = e.successors[:0]
	for m := range e.moves(id) {
		if violation := e.take(from, m); violation != nil {
			return &badStep{m, violation}
		}
		e.successors = append(e.successors, e.boxes.intern(e.to))
	}
	first := e.next.Add(len(e.successors))
	*e.first.At(id) = first
	for i, successor := range e.successors {
		*e.next.At(first + uint32(i)) = successor
	}
	return nil
}

// take sets e.to to the box that a move leads to.
func (e *expander) take(from box, m move) *check.Violation {
	copy(e.to, from)
	e.to[m.node] = e.resolve(m.exit.to)
	monitor := &e.to[len(e.to)-1]
	for _, o := range e.graph.Outputs(m.exit.effect) {
		if info := e.graph.Output(o); info.Kind == local.Message {
			e.to[info.Message.To] = e.receive(e.to[info.Message.To], info)
		} else if next, violation := e.graph.Judge(local.Monitor(*monitor), o); violation != nil {
			return violation
		} else {
			*monitor = uint32(next)
		}
	}
	e.settle(e.to, from)
	return nil
}

// settle makes a box canonical, by muting every output that is not news in it.
func (s *search) settle(b, from box) {
	monitor := local.Monitor(b[len(b)-1])
	isNews := func(o local.Output) bool {
		info := s.graph.Output(o)
		if info.Kind == local.Message {
			return s.arrive(s.views.At(b[info.Message.To]).core, info).news
		}
		next, violation := s.graph.Judge(monitor, o)
		return next != monitor || violation != nil || s.kept[info]
	}
	for node, left := range s.left(b, make([]local.Spent, 0, 8)) {
		b[node] = s.hush(b[node], left, isNews)
		if from == nil || from[len(b)-1] == uint32(monitor) {
			continue
		}
		// An event was muted on the guess that the monitor would never care.
		for _, o := range s.views.At(b[node]).muted {
			if info := s.graph.Output(o); info.Kind == local.Events && isNews(o) {
				s.note(func() { s.mistakes[info] = true })
			}
		}
	}
}

// tally notes the views that a box uses, the noise that is sent in it, the goals
// that it reaches, and the budgets that cut it short.
func (e *expander) tally(b box) {
	for node, left := range e.left(b, make([]local.Spent, 0, 8)) {
		v := e.views.At(b[node])
		if !v.used.Load() {
			v.used.Store(true)
		}
		for _, message := range v.noise {
			e.arrive(e.views.At(b[message.Message.To]).core, message)
		}
		for _, goal := range v.goals {
			if goal.spent.Within(left) && !e.goals.Has(uint32(goal.output)) {
				e.goals.Add(uint32(goal.output))
				e.note(func() { e.reached[e.graph.Output(goal.output).Goal] = true })
			}
		}
		for i, name := range e.graph.Budgets {
			if int(v.wants[i]) > left.Of(local.Budget(i)) && !e.cuts.Has(uint32(i)) {
				e.cuts.Add(uint32(i))
				e.note(func() { e.cut[name] = true })
			}
		}
	}
}
