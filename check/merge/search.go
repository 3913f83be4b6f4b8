package merge

import (
	"context"
	"iter"
	"maps"
	"slices"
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
	// wrong holds the guesses that earlier attempts found to be so.
	wrong map[guess]bool

	*store
	boxes boxSet
	// expanded is the number of boxes that have been dealt with, as [proof.Proof]
	// describes for first, next and kinds.
	expanded    atomic.Int64
	first, next table.Rows[uint32]
	kinds       table.Rows[proof.Kind]
	families    table.Index[uint64, family]
	// flows have yet to reach the full inboxes.
	flows *table.Rows[flow]
	// unreached lists the goals that no box of an earlier level has reached.
	unreached []string

	mu       sync.Mutex
	reached  map[string]bool
	cut      map[string]bool
	mistakes map[guess]bool
	bad      *badStep
	proof    *proof.Proof
}

// store holds what is known of single nodes. Most of it outlasts an attempt.
type store struct {
	places table.Index[string, place]
	cores  table.Index[string, core]
	views  table.Index[[2]uint32, view] // by core and muted
	muteds table.Index[string, []local.Output]
	voices table.Index[string, voice]
	// walked counts the states visited in ordinary views, and sealing those in seals.
	walked, sealing atomic.Int64
}

// badStep is an exit that breaks a promise.
type badStep struct {
	move
	violation *check.Violation
}

// move is an exit of one node from a box, by its index among the view's exits.
type move struct {
	box         uint32
	node, index int
}

func newSearch(ctx context.Context, graph *local.Graph, opts Options, wrong map[guess]bool, known *store) *search {
	s := &search{ctx: ctx, opts: opts, graph: graph, wrong: wrong, store: known, flows: new(table.Rows[flow]),
		reached: map[string]bool{}, cut: map[string]bool{}, mistakes: map[guess]bool{}}
	s.boxes.Width = len(graph.System.Nodes) + 1
	return s
}

// again returns the next attempt, which makes none of this one's mistakes. It
// keeps the summaries that they had no part in, which saves most of the walks.
func (s *search) again() *search {
	for id := range uint32(s.views.Len()) {
		v, c := s.views.At(id), s.coreOf(id)
		mistaken := func(message *local.OutputInfo) bool { return s.mistakes[guess{message, c.open}] }
		if v.summary != nil && !c.open && (slices.ContainsFunc(v.unasked, mistaken) ||
			slices.ContainsFunc(c.inbox, func(in local.Input) bool { return mistaken(s.message(c.node, in)) })) {
			v.once, v.summary = sync.Once{}, nil
		}
		v.viewLinks = viewLinks{}
	}
	for id := range uint32(s.cores.Len()) {
		s.cores.At(id).coreLinks = coreLinks{}
	}
	maps.Copy(s.wrong, s.mistakes)
	return newSearch(s.ctx, s.graph, s.opts, s.wrong, s.store)
}

// stopped must end every loop over views: those summarised from then on lack steps,
// and can lead back to earlier ones.
func (s *search) stopped() bool { return s.ctx.Err() != nil }

func (s *search) uses(r Reductions) bool { return s.opts.Without&r == 0 }

// advance expands the boxes that are known but not expanded. Going by levels
// keeps traces short.
func (s *search) advance() {
	start, end := int(s.expanded.Load()), s.boxes.Len()
	s.first.Add(end - start)
	s.kinds.Add(end - start)
	if s.uses(Covers) {
		s.cover(start, end)
	}
	s.unreached = s.graph.System.NewReport("", s.reached, nil).Missed
	ctx, found := context.WithCancel(s.ctx)
	defer found()
	table.Parallel(ctx, s.opts.Workers, start, end, func() func(uint32) {
		e := s.newExpander()
		return func(id uint32) {
			if bad := e.expand(id); bad != nil && !s.stopped() {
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
		if *s.kinds.At(id) != proof.Expanded {
			return
		}
		b := box(s.boxes.Row(id))
		for node, left := range s.left(b, make([]local.Spent, 0, 8)) {
			for index, x := range s.views.At(b[node]).exits {
				if x.spent.Within(left) && !yield(move{id, node, index}) {
					return
				}
			}
		}
	}
}
