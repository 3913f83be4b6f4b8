// Package exhaust visits the states of a small system one by one, and plays every
// [check.Ending] from each. It is the complete search for progress.
//
// The other complete searches are faster because they never look at most states,
// which suits safety alone. This one leaves out only a state whose nodes and monitor
// are those of another that has sent at least as much and spent no more: that other
// can do all that it can, and its endings are the same.
//
// On any network but the default it keeps the links as queues, where the other searches
// number the messages. So it alone finishes a protocol that sends for ever, as a token ring does.
package exhaust

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/table"
	"github.com/verdict-project/verdict/check/internal/watch"
)

type search struct {
	sys   *check.System
	graph *local.Graph
	began time.Time
	stop  context.CancelCauseFunc

	// known holds, for each state of the nodes and the monitor, the worlds that no other covers.
	known table.Index[string, peers]
	// played holds, for each ending, the states of its nodes from which it was played.
	played []table.Index[string, struct{}]

	states, expanded, endings atomic.Int64
	reached, cut              sync.Map // sets of names

	mu           sync.Mutex
	next         []*world
	mostInFlight int
}

// Search explores sys breadth first until it has covered every state, found a
// violation, or ctx has ended. Its error wraps [check.ErrInvalid] if sys breaks a rule.
func Search(ctx context.Context, sys *check.System, opts check.Options) (check.Report, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	graph, err := local.NewQueued(sys, stop)
	if err != nil {
		return check.Report{}, err
	}
	s := &search{sys: sys, graph: graph, began: time.Now(), stop: stop}
	s.played = make([]table.Index[string, struct{}], len(sys.Endings))
	ctx, stopWatching := watch.Start(ctx, opts, s.report)
	defer stopWatching()

	for s.add(firstWorld(len(sys.Nodes))); len(s.next) > 0 && ctx.Err() == nil; {
		level := s.next
		s.next = nil
		table.Parallel(ctx, opts.Workers, 0, len(level), func() func(uint32) {
			return func(i uint32) { s.expand(level[i]) }
		})
	}

	return watch.Conclude(ctx, s.report())
}

// playEndings plays those that have not been played from the same states of their nodes.
func (s *search) playEndings(w *world) {
	for i, ending := range s.sys.Endings {
		states := w.states
		if ending.Nodes != nil {
			states = make([]local.State, len(ending.Nodes))
			for j, id := range ending.Nodes {
				states[j] = w.states[id]
			}
		}
		first := false
		if s.played[i].Intern(string(local.AppendKey(nil, states)), func(uint32, *struct{}) { first = true }); !first {
			continue
		}
		s.endings.Add(1)
		nodes := make([]check.Node, len(w.states))
		for _, state := range states {
			nodes[s.graph.Node(state)] = s.graph.Rebuild(state)
		}
		if violation := ending.Play(check.Resume(nodes), func(string) {}); violation != nil {
			// With the monitor watching, the same ending may break another promise first.
			violation.Steps = append(w.steps(s.graph), ending.Step())
			s.stop(cmp.Or(s.sys.Try(violation.Steps), violation))
		}
	}
}

func (s *search) note(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *search) report() check.Report {
	name := "every state"
	if len(s.sys.Endings) > 0 {
		name += fmt.Sprintf(", and from each all %d endings", len(s.sys.Endings))
	}
	r := s.sys.NewReport(name, table.Names(&s.reached), table.Names(&s.cut))
	s.note(func() { r.MostInFlight = s.mostInFlight })
	r.Reductions = []string{"covers: a state is left out if one with equal nodes has sent at least as much and spent no more"}
	expanded := s.expanded.Load()
	r.States, r.Endings = s.states.Load(), s.endings.Load()
	r.Frontier, r.Elapsed = r.States-expanded, time.Since(s.began)
	r.LocalStates, r.HandlerCalls = s.graph.States(), s.graph.Calls()
	return r
}
