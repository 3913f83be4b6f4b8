// Package deduce holds the rules of a proof by cases, and is all that such a
// proof trusts. There are three:
//
//   - Every run follows some outline (outline.go). An outline allows far more
//     than can happen, so one may seem to end in a violation: an alarm. The runs
//     that would are the first case (ending.go).
//   - The runs of a case either have an output or lack it (case.go).
//   - A case in which some node has no path has no run (narrow.go).
//
// A proof refutes every alarm by splitting it until no case has a run. Which
// splits to make is the search's problem, and nothing here depends on its choice.
package deduce

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
	"github.com/verdict-project/verdict/check/internal/table"
)

// Outline stands for the runs that have made certain leading outputs, in any order,
// and moved the monitor by certain events, in one order. Of all other outputs it
// knows only which might have been made, and of each node which states it might
// be in, whatever the others have done.
type Outline struct {
	// Leads is sorted by content.
	Leads, Turns []local.Output
	Monitor      local.Monitor
	// Might has every output of those runs, and Limits the most that each node has spent.
	Might  table.Bits
	Limits []local.Spent
	// Next has, for each node, the effects that a further step might have.
	Next []table.Bits
	// Cut has a bit for each budget that might stop a further step.
	Cut uint16

	// roots holds, for each node, lists of points in which a run enters the outline.
	roots [][][]local.Point
}

// AlarmName identifies, in any process, an alarm at a node in this outline.
func (o *Outline) AlarmName(g *local.Graph, node int) string {
	var hashes [2][]snapshot.Hash
	for i, outputs := range [][]local.Output{o.Leads, o.Turns} {
		for _, output := range outputs {
			hashes[i] = append(hashes[i], g.Output(output).Hash)
		}
	}
	return fmt.Sprintf("%x/%d", snapshot.Sum(&hashes), node)
}

// Describe tells the outline to a person.
func (o *Outline) Describe(g *local.Graph) string {
	var leads, turns []string
	for _, output := range o.Leads {
		info := g.Output(output)
		leads = append(leads, g.System.Nodes[g.Maker(output)]+": "+cmp.Or(info.Mark, info.Message.Delivery().Message))
	}
	for _, output := range o.Turns {
		turns = append(turns, fmt.Sprintf("%s: %+v", g.System.Nodes[g.Maker(output)], g.Output(output).Events))
	}
	slices.Sort(leads)
	return fmt.Sprintf("after the leads %q and the events %q", slices.Compact(leads), turns)
}

// rank rises with every step from one outline to another.
func (o *Outline) rank() int { return len(o.Leads) + len(o.Turns) }

// ErrEndless is the error for a system whose outlines might have no end.
var ErrEndless = errors.New("the monitor returns to an earlier state, or has too many, which a proof by cases cannot follow")

func (o *Outline) isEndless(g *local.Graph) bool {
	const mostTurns = 64 // well within an [Arc.Turn]
	var earlier local.Monitor
	for _, turn := range o.Turns {
		if earlier == o.Monitor {
			return true
		}
		earlier, _ = g.Judge(earlier, turn)
	}
	return len(o.Turns) > mostTurns
}

// Survey finds all the outlines of a system.
type Survey struct {
	Graph *local.Graph
	// Found counts the outlines that are known, and Visited those that are done with.
	Found, Visited atomic.Int64

	mu      sync.Mutex
	waiting map[int]map[string]*Outline // by rank and key
}

// Run shows visit each outline, from many goroutines, until ctx ends. Each run of
// the system that has broken no promise is in one of them.
//
// That is by induction. A step keeps a run in its outline, which is closed under
// such steps, or takes it to one of a higher rank, among whose roots it then is.
func (s *Survey) Run(ctx context.Context, workers int, visit func(*Outline)) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s.waiting = map[int]map[string]*Outline{}
	var starts [][]local.Point
	for node := range s.Graph.System.Nodes {
		starts = append(starts, []local.Point{{State: local.State(node)}})
	}
	s.enter(&Outline{}, starts)
	idle := make(chan *filler, cmp.Or(workers, runtime.GOMAXPROCS(0)))
	for range cap(idle) {
		idle <- &filler{Survey: s, leads: map[local.Effect][]local.Output{}}
	}
	// A rank must be filled before the next begins, but need not have been visited.
	var filling, visiting sync.WaitGroup
	for ; len(s.waiting) > 0 && ctx.Err() == nil; filling.Wait() {
		for _, o := range s.takeLowest() {
			if o.isEndless(s.Graph) {
				stop(ErrEndless)
			}
			f := <-idle
			if ctx.Err() != nil {
				break
			}
			filling.Add(1)
			visiting.Go(func() {
				filled := f.begin(o) && f.fill(ctx)
				if filling.Done(); filled {
					visit(o)
				}
				s.Visited.Add(1)
				idle <- f
			})
		}
	}
	visiting.Wait()
	return context.Cause(ctx)
}

// takeLowest removes the waiting outlines of the lowest rank.
func (s *Survey) takeLowest() map[string]*Outline {
	rank := slices.Min(slices.Collect(maps.Keys(s.waiting)))
	defer delete(s.waiting, rank)
	return s.waiting[rank]
}

// enter adds a way into the outline that has o's leads and turns.
func (s *Survey) enter(o *Outline, roots [][]local.Point) {
	key := string(local.AppendKey(local.AppendKey(nil, o.Leads), o.Turns))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[o.rank()] == nil {
		s.waiting[o.rank()] = map[string]*Outline{}
	}
	known := cmp.Or(s.waiting[o.rank()][key], o)
	if known == o {
		s.waiting[o.rank()][key], o.roots = o, make([][][]local.Point, len(roots))
		s.Found.Add(1)
	}
	known.Might.AddAll(o.Might)
	for node, points := range roots {
		known.roots[node] = append(known.roots[node], points)
	}
}

// limits returns what each node can have spent, given the least that each has, or
// nil if that is already too much.
func limits(g *local.Graph, least []local.Spent) (most []local.Spent) {
	left := g.Limit
	for _, spent := range least {
		if !spent.Within(left) {
			return nil
		}
		left -= spent
	}
	for _, spent := range least {
		most = append(most, left+spent)
	}
	return most
}

// inbox returns those of some outputs that are messages to a node.
func inbox(g *local.Graph, outputs table.Bits, node int) (inputs table.Bits) {
	for o := range outputs.All() {
		if info := g.Output(local.Output(o)); info.Kind == local.Message && info.Message.To == node {
			inputs.Add(uint32(info.Input))
		}
	}
	return inputs
}

// follow returns where an edge leads, and whether it can be taken.
func follow(from local.Point, e local.Edge, inbox table.Bits, limit local.Spent) (local.Point, bool) {
	to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
	return to, (!e.Delivery || inbox.Has(uint32(e.Input))) && to.Spent.Within(limit)
}
