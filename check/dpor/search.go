// Package dpor searches every run of a system by dynamic partial-order
// reduction, with source sets and sleep sets.
//
// It is stateless: it stores no state of the system that it has left, and never
// copies a node, but re-executes its steps. What it does remember is the result
// of each handler call, and, in a cache of fixed size, each node's choices.
//
// The unit of the search is not a step but a burst: all that one node does
// before it hears anything new. Bursts that send the same messages are one
// branch, however they differ inside the node. burst.go finds them, position.go
// holds the sleep sets, and explore.go walks the tree and detects races.
// journal/stateless-search.md argues why no outcome is lost.
package dpor

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
	"github.com/verdict-project/verdict/check/internal/watch"
)

// Options are the settings of a search. The zero value is fine.
type Options struct {
	check.Options
	// Without turns reductions off, to test or measure them.
	Without Reductions
}

// Reductions is a set of the reductions that can be turned off.
type Reductions uint8

const (
	// SourceSets cuts a burst short only where a later step races with it.
	SourceSets Reductions = 1 << iota
	// SleepSets leaves out what an earlier, longer burst has covered.
	SleepSets
	// Dominance leaves out a burst if another ends in the same state having sent more.
	Dominance

	// AllReductions is all of the above.
	AllReductions = SourceSets | SleepSets | Dominance
)

const (
	maxNodes = 64
	// cachedStates bounds the cache of choices, to about a gigabyte.
	cachedStates = 30_000_000
)

type search struct {
	sys     *check.System
	without Reductions
	limit   cost
	graph   *graph
	began   time.Time

	cache     sync.Map // hash of a node's situation to *choices
	cacheSize atomic.Int64

	stop    context.CancelCauseFunc
	stopped atomic.Bool
	idle    atomic.Int64 // cores

	reached, cut       sync.Map // sets of names
	runs, mostInFlight atomic.Int64
}

// Search explores sys until it has covered every run, found a violation, or ctx
// has ended. Its error wraps [check.ErrInvalid] if sys breaks a rule.
func Search(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s, err := newSearch(sys, opts, cancel)
	if err != nil {
		return check.Report{}, err
	}
	ctx, stopWatching := watch.Start(ctx, opts.Options, s.figures)
	defer stopWatching()
	defer context.AfterFunc(ctx, func() { s.stopped.Store(true) })()

	s.work(s.firstWorld())

	return watch.Conclude(ctx, s.figures())
}

func newSearch(sys *check.System, opts Options, cancel context.CancelCauseFunc) (*search, error) {
	if len(sys.Nodes) > maxNodes {
		return nil, fmt.Errorf("the stateless search takes at most %d nodes", maxNodes)
	}
	s := &search{sys: sys, without: opts.Without, began: time.Now()}
	s.stop = func(cause error) { cancel(cause); s.stopped.Store(true) }
	handlers, err := local.New(sys, s.stop)
	if err != nil {
		return nil, err
	}
	s.graph, s.limit = &graph{Graph: handlers}, handlers.Limit
	s.idle.Store(int64(cmp.Or(opts.Workers, runtime.GOMAXPROCS(0)) - 1))
	return s, nil
}

// choices returns the positions to which the mover's next burst can take it.
func (s *search) choices(w *world, mover int) *choices {
	at := w.nodes[mover]
	key := at.hash.then(at.inbox).then(hash{uint64(w.allowance(mover))})
	if cached, ok := s.cache.Load(key); ok {
		return cached.(*choices)
	}
	b := s.burstsOf(w, mover)
	if b.panic != nil {
		s.report(w, b.panic)
	}
	c := b.choices(at.position)
	if s.cacheSize.Add(int64(len(b.ends))) > cachedStates {
		s.cacheSize.Store(0)
		s.cache.Clear()
	}
	s.cache.Store(key, c)
	return c
}

func (s *search) burstsOf(w *world, node int) *bursts {
	return s.findBursts(w.nodes[node].position, s.inbox(w, node), w.allowance(node))
}

// note records, for the report, a step that a run took or could not afford.
func (s *search) note(e *edge, affordable bool) {
	if !affordable {
		table.AddName(&s.cut, s.graph.Budgets[e.Budget])
		return
	}
	for _, goal := range e.goals {
		table.AddName(&s.reached, goal)
	}
}

// noteCuts records the budgets of zero that an action in a state would spend. Such actions have no edge.
func (s *search) noteCuts(at *state) {
	_, offered := s.graph.Edges(at.id, nil, 0)
	for b, name := range s.graph.Budgets {
		if offered&(1<<b) != 0 && s.limit.Of(local.Budget(b)) == 0 {
			table.AddName(&s.cut, name)
		}
	}
}

func (s *search) figures() check.Report {
	r := s.sys.NewReport("stateless DPOR, by re-execution", table.Names(&s.reached), table.Names(&s.cut))
	r.Reductions = []string{"bursts: a node's steps between two arrivals are one step, and those that send the same are one branch"}
	for i, name := range []string{
		"source sets: a burst is cut short only where a later step races with it",
		"sleep sets: what a longer burst has covered is not explored again",
		"dominance: of two bursts to one state, only the one that sent more is kept",
	} {
		if s.without&(1<<i) == 0 {
			r.Reductions = append(r.Reductions, name)
		}
	}
	r.Runs, r.MostInFlight, r.Elapsed = s.runs.Load(), int(s.mostInFlight.Load()), time.Since(s.began)
	r.HandlerCalls, r.LocalStates = s.graph.Calls(), s.graph.States()
	return r
}
