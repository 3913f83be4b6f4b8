package search

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
)

// The stateless search is dynamic partial-order reduction with source sets and sleep sets
// (Abdulla et al., 2014). It stores no state of the system that it has left. What it does
// remember is the result of each handler call and, in a cache of fixed size, each node's choices and outlooks.
//
// Its unit is the macro-step: all that one node does before it hears anything new. Those that
// send the same messages are one branch, however they differ inside the node (dpor_steps.go).
// This file walks the tree and detects races, and dpor_outlook.go ends runs early.
// journal/stateless-search.md argues why no outcome is lost.

const (
	// maxNodes is the width of a mask with a bit for each node, here and in sampling.
	maxNodes = 64
	// cachedStates bounds the cache of choices, to about a gigabyte.
	cachedStates = 30_000_000
)

type dpor struct {
	sys     *check.System
	without Reductions
	limit   cost
	graph   *dporGraph
	began   time.Time

	cache     sync.Map // hash of a node's situation to *choices or *outlook
	cacheSize atomic.Int64

	stop    context.CancelCauseFunc
	stopped atomic.Bool
	idle    atomic.Int64 // cores

	reached, cut       sync.Map // sets of names
	runs, mostInFlight atomic.Int64
}

// Stateless is the [Method] of dynamic partial-order reduction. Of its reductions, only outlooks
// share an idea with [Merge], so it is a second opinion on that.
func Stateless(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	return supervise(ctx, sys, opts, searchStatelessly)
}

func searchStatelessly(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	if len(sys.Endings) > 0 {
		return check.Report{}, errEndings
	}
	if opts.Certificate != nil {
		return check.Report{}, errCertificate
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s, err := newDPOR(sys, opts, cancel)
	if err != nil {
		return check.Report{}, err
	}
	ctx, stopWatching := watch(ctx, opts, s.figures)
	defer stopWatching()
	defer context.AfterFunc(ctx, func() { s.stopped.Store(true) })()

	s.work(s.firstWorld())

	return conclude(ctx, s.figures())
}

func newDPOR(sys *check.System, opts Options, cancel context.CancelCauseFunc) (*dpor, error) {
	if len(sys.Nodes) > maxNodes {
		return nil, fmt.Errorf("the stateless search takes at most %d nodes", maxNodes)
	}
	s := &dpor{sys: sys, without: opts.Without, began: time.Now()}
	s.stop = func(cause error) { cancel(cause); s.stopped.Store(true) }
	handlers, err := local.New(sys, s.stop)
	if err != nil {
		return nil, err
	}
	s.graph, s.limit = &dporGraph{Graph: handlers}, handlers.Limit
	s.idle.Store(int64(cmp.Or(opts.Workers, runtime.GOMAXPROCS(0)) - 1))
	return s, nil
}

// choices returns the positions to which the mover's next macro-step can take it.
func (s *dpor) choices(w *dporWorld, mover int) *choices {
	at := w.nodes[mover]
	key := at.hash.then(at.inbox).then(setHash{uint64(w.allowance(mover))})
	if cached, ok := s.cache.Load(key); ok {
		return cached.(*choices)
	}
	b := s.macroStepsOf(w, mover)
	if b.panic != nil {
		s.report(w, b.panic)
	}
	c := b.choices(at.position)
	s.remember(key, c, len(b.ends))
	return c
}

// remember puts a value in the cache, where it takes about the room of so many states.
func (s *dpor) remember(key, value any, states int) {
	if s.cacheSize.Add(int64(states)) > cachedStates {
		s.cacheSize.Store(0)
		s.cache.Clear()
	}
	s.cache.Store(key, value)
}

func (s *dpor) macroStepsOf(w *dporWorld, node int) *macroSteps {
	return s.findMacroSteps(w.nodes[node].position, s.inbox(w, node), w.allowance(node))
}

// note records, for the report, a step that a run took or could not afford.
func (s *dpor) note(e *dporEdge, affordable bool) {
	if !affordable {
		local.AddName(&s.cut, s.graph.Budgets[e.Budget])
		return
	}
	for _, goal := range e.goals {
		local.AddName(&s.reached, goal)
	}
}

// noteCuts records the budgets of zero that an action in a state would spend. Such actions have no edge.
func (s *dpor) noteCuts(at *dporState) {
	_, offered := s.graph.Edges(at.id, nil, 0)
	for b, name := range s.graph.Budgets {
		if offered&(1<<b) != 0 && s.limit.Of(local.Budget(b)) == 0 {
			local.AddName(&s.cut, name)
		}
	}
}

func (s *dpor) figures() check.Report {
	r := s.sys.NewReport("stateless DPOR, by re-execution", local.Names(&s.reached), local.Names(&s.cut))
	r.Reductions = []string{"macro-steps: a node's steps between two arrivals are one step, and those that send the same are one branch"}
	for i, name := range []string{
		"source sets: a macro-step is cut short only where a later step races with it",
		"sleep sets: what a longer macro-step has covered is not explored again",
		"dominance: of two macro-steps to one state, only the one that sent more is kept",
		"outlooks: a run ends once it is safe even when every node says all that it might",
	} {
		if s.without&(SourceSets<<i) == 0 {
			r.Reductions = append(r.Reductions, name)
		}
	}
	r.Runs, r.MostInFlight, r.Elapsed = s.runs.Load(), int(s.mostInFlight.Load()), time.Since(s.began)
	r.HandlerCalls, r.LocalStates = s.graph.Calls(), s.graph.States()
	return r
}

// subtree sums up the runs below a global state, for finding races.
type subtree struct {
	sent messageSet
	// moved and showed hold a bit for each node that had a macro-step, or an event.
	moved, showed uint64
	// open is set if some run was cut short, so that the other fields may be incomplete.
	open bool
}

func (f *subtree) add(other subtree) {
	f.sent = f.sent.Union(other.sent)
	f.moved |= other.moved
	f.showed |= other.showed
	f.open = f.open || other.open
}

// branch is a child of a global state in the search tree.
type branch struct {
	*dporWorld
	future subtree
}

// explore visits all runs from w that no sleep set covers.
//
// Macro-steps of different nodes commute, so it is enough to branch on those of one
// node. Its source set starts as that node's longest macro-steps. A shorter one,
// which leaves room for a message that has yet to be sent, joins it only if the
// runs below the longest ones show a race.
func (wk *dporWorker) explore(w *dporWorld) (f subtree) {
	if w.judgement.broken {
		wk.report(w, nil)
	}
	if wk.stopped.Load() || w.repeats() {
		return subtree{open: true}
	}
	mover := w.nextMover()
	if mover < 0 {
		wk.endRun(w)
		return f
	}
	if wk.without&Outlooks == 0 && wk.isHarmless(w) {
		wk.endRun(w)
		return subtree{open: true}
	}
	choices := wk.choices(w, mover)
	if len(choices.longest) == 0 {
		wk.endRun(w)
	}
	longest := wk.branches(w, mover, choices.longest)
	wk.exploreAll(longest)
	shorter := slices.DeleteFunc(wk.branches(w, mover, choices.shorter), func(short branch) bool {
		return wk.without&SourceSets == 0 && slices.ContainsFunc(longest, func(long branch) bool { return wk.standsFor(long, short.dporWorld) })
	})
	wk.exploreAll(shorter)

	f.moved = 1 << mover
	for _, branches := range [][]branch{longest, shorter} {
		for _, b := range branches {
			f.add(b.future)
			f.sent = f.sent.Union(b.nodes[mover].fresh)
			if b.nodes[mover].awake.output.event != nil {
				f.showed |= 1 << mover
			}
		}
	}
	return f
}

func (s *dpor) branches(w *dporWorld, mover int, positions []*position) []branch {
	branches := make([]branch, len(positions))
	for i, to := range positions {
		branches[i].dporWorld = s.after(w, mover, to)
	}
	return branches
}

// standsFor reports whether the runs below long, which have been explored, show
// that no race needs the shorter macro-step that leads to short.
//
// As long as the mover takes no further step in short, the other nodes can do only what they can do in long,
// where it has sent more. So it is enough that the mover would react to none of the messages that they sent
// below long.
func (s *dpor) standsFor(long branch, short *dporWorld) bool {
	mover, f := short.mover, long.future
	early, late := short.nodes[mover], long.nodes[mover]
	if early.due || f.open || !early.awake.precedes(late.awake) || !late.awake.paid.Within(early.awake.paid) {
		return false
	}
	for id, p := range long.nodes {
		// A sleep set may have hidden some of what this node can send.
		if len(p.asleep) > 0 && f.moved&(1<<id) != 0 {
			return false
		}
	}
	othersShowed := f.showed&^(1<<mover) != 0
	if othersShowed && slices.ContainsFunc(early.asleep, func(g *stateGroup) bool { return early.pending(g) != nil }) {
		return false
	}
	return !s.graph.reacts(early.awake, s.graph.addressedTo(mover, f.sent))
}

// dporWorker explores part of the tree. Whenever a core is idle, it hands over its
// oldest branch not yet begun, which is likely to be the largest. The tree does
// not depend on who explores what.
type dporWorker struct {
	*dpor
	stack []*siblings
	runs  int64 // not yet added to the search's count
}

type siblings struct {
	waiting []branch
	shared  *sync.WaitGroup // for those that were handed over
}

// exploreAll fills in the future of each branch.
func (wk *dporWorker) exploreAll(branches []branch) {
	mine := &siblings{waiting: branches}
	wk.stack = append(wk.stack, mine)
	for len(mine.waiting) > 0 {
		b := mine.next()
		if wk.idle.Load() > 0 {
			wk.share()
		}
		b.future = wk.explore(b.dporWorld)
	}
	wk.stack = wk.stack[:len(wk.stack)-1]
	if mine.shared != nil {
		wk.idle.Add(1)
		mine.shared.Wait()
		wk.idle.Add(-1)
	}
}

func (s *siblings) next() *branch {
	b := &s.waiting[0]
	s.waiting = s.waiting[1:]
	return b
}

func (wk *dporWorker) share() {
	for _, level := range wk.stack {
		for len(level.waiting) > 0 {
			if wk.idle.Add(-1) < 0 {
				wk.idle.Add(1)
				return
			}
			if level.shared == nil {
				level.shared = new(sync.WaitGroup)
			}
			b := level.next()
			level.shared.Go(func() {
				b.future = wk.dpor.work(b.dporWorld)
				wk.idle.Add(1)
			})
		}
	}
}

func (s *dpor) work(w *dporWorld) subtree {
	wk := &dporWorker{dpor: s}
	f := wk.explore(w)
	s.runs.Add(wk.runs)
	return f
}

func (wk *dporWorker) endRun(w *dporWorld) {
	if wk.runs++; wk.runs == 1024 {
		wk.dpor.runs.Add(wk.runs)
		wk.runs = 0
	}
	var sent int64
	for _, p := range w.nodes {
		for _, word := range p.awake.output.sent {
			sent += int64(bits.OnesCount64(word))
		}
	}
	for most := wk.mostInFlight.Load(); sent > most && !wk.mostInFlight.CompareAndSwap(most, sent); {
		most = wk.mostInFlight.Load()
	}
}

// report ends the search with the violation in w or, if panic is set, in the
// macro-step that follows w. The violation is the one that a plain run then meets.
func (s *dpor) report(w *dporWorld, panic *macroEnd) {
	if s.stopped.Load() {
		return
	}
	steps := s.unfold(w, panic)
	if violation := s.sys.Try(steps); violation != nil {
		s.stop(violation)
		return
	}
	s.stop(fmt.Errorf("a violation did not happen again when its %d steps were repeated: %w", len(steps), check.ErrNondeterministic))
}

// unfold expands the macro-steps that lead to w into single steps. A macro-step ends in a group of states, so
// it works backwards, and picks from each group the state in which the node's next macro-step began.
func (s *dpor) unfold(w *dporWorld, panic *macroEnd) []check.Step {
	var steps []check.Step
	wanted := make([]dporPoint, len(w.nodes))
	for id, p := range w.nodes {
		cheapest := slices.IndexFunc(p.awake.points, func(l dporPoint) bool { return l.spent == p.awake.paid })
		wanted[id] = p.awake.points[cheapest]
	}
	retrace := func(e *macroEnd) {
		for ; e.from != nil; e = e.from {
			steps = append(steps, s.graph.StepOf(e.from.state.node, e.via.Input))
		}
		wanted[e.state.node] = e.dporPoint
	}
	if panic != nil {
		retrace(panic)
	}
	for ; w.parent != nil; w = w.parent {
		output := w.nodes[w.mover].awake.output
		for _, e := range s.macroStepsOf(w.parent, w.mover).ends {
			if !e.asleep && e.dporPoint == wanted[w.mover] && e.output.hash == output.hash {
				retrace(e)
				break
			}
		}
	}
	slices.Reverse(steps)
	return steps
}

// dporWorld is a point in a run. It lives only while the search is below it.
type dporWorld struct {
	nodes     []nodePosition
	judgement judgement
	left      cost

	parent *dporWorld
	mover  int // the node whose macro-step led here from parent
}

type nodePosition struct {
	*position
	inbox setHash // of all that has been sent to the node
	// due is set if the node may have a macro-step that it did not have before.
	due bool
}

func (s *dpor) firstWorld() *dporWorld {
	w := &dporWorld{left: s.limit}
	for id := range s.sys.Nodes {
		g := &stateGroup{output: &nodeOutput{}}
		g.takeFrom([]dporPoint{{state: s.graph.start(id)}})
		w.nodes = append(w.nodes, nodePosition{position: newPosition(g, nil, nil), due: true})
	}
	return w
}

// after returns the global state in which a node's macro-step has taken it to a position.
func (s *dpor) after(w *dporWorld, mover int, to *position) *dporWorld {
	event := to.awake.output.event
	next := &dporWorld{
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
		receiver.inbox = receiver.inbox.plus(setHashOf(m.Hash))
		receiver.due = receiver.due || s.graph.reacts(receiver.awake, messageSet{}.With(id))
	}
	for id := range next.nodes {
		if event != nil && id != mover {
			s.wake(&next.nodes[id], w.judgement, event)
		}
	}
	return next
}

// wake removes from a node's sleep set the macro-steps whose event does not commute with the given one.
func (s *dpor) wake(p *nodePosition, before judgement, event *dporEvent) {
	conflicts := func(g *stateGroup) bool {
		pending := p.pending(g)
		return pending != nil && !s.graph.commute(before, pending, event)
	}
	if slices.ContainsFunc(p.asleep, conflicts) {
		p.position, p.due = newPosition(p.awake, slices.DeleteFunc(slices.Clone(p.asleep), conflicts), nil), true
	}
}

// allowance is the most that a node can have spent, given what the others have.
func (w *dporWorld) allowance(node int) cost { return w.left + w.nodes[node].awake.paid }

// inbox returns all that has been sent to a node.
func (s *dpor) inbox(w *dporWorld, node int) (inbox messageSet) {
	for _, p := range w.nodes {
		inbox = inbox.Union(s.graph.addressedTo(node, p.awake.output.sent))
	}
	return inbox
}

func (g *dporGraph) addressedTo(node int, messages messageSet) messageSet {
	mine := make(messageSet, len(messages))
	for id := range messages.All() {
		if g.message(id).Message.To == node {
			mine.Add(id)
		}
	}
	return mine
}

// nextMover returns a node that is due, or -1 if the run is over.
func (w *dporWorld) nextMover() int {
	return slices.IndexFunc(w.nodes, func(p nodePosition) bool { return p.due })
}

// repeats reports whether the run has been in this very global state before. Only a
// node that shows the monitor one event over and over can bring that about.
func (w *dporWorld) repeats() bool {
	same := func(a, b nodePosition) bool { return a.hash == b.hash && a.due == b.due }
	for past := w; past.parent != nil && !past.sentAny(); past = past.parent {
		if past.parent.judgement == w.judgement && slices.EqualFunc(past.parent.nodes, w.nodes, same) {
			return true
		}
	}
	return false
}

func (w *dporWorld) sentAny() bool { return !w.nodes[w.mover].fresh.Within(nil) }
