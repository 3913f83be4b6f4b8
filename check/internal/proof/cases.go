package proof

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// A proof by cases trusts three rules, and nothing else:
//
//   - Every run is in some abstract state (this file). An abstract state allows far more than
//     can happen, so one may seem to lead to a violation: an alarm. The runs that would are
//     the first case.
//   - The runs of a case either send a message or do not (cases_paths.go).
//   - A case in which some node has no path has no run (cases_paths.go).
//
// A proof refutes every alarm by splitting it until no case has a run. Which splits to make
// is the search's problem, and nothing here depends on its choice.

// CasesMagic begins a certificate. The rest is [Cases] as JSON, in a gzip stream.
const CasesMagic = "verdict proof by cases, version 1\n"

// Cases says how to refute each alarm of a system. It holds no state, only the
// hashes of outputs, so whoever checks it has to run their own handlers.
type Cases struct {
	System string `json:"system"`
	// Alarms are known by [AbstractState.AlarmName].
	Alarms map[string]*Split `json:"alarms"`
}

// Split refutes a case. A nil Split claims that the case has no run as it is.
type Split struct {
	// Message is the hash of a message.
	Message []byte `json:"message"`
	Having  *Split `json:"having,omitempty"`
	Lacking *Split `json:"lacking,omitempty"`
}

// ErrUnproved is wrapped by the error for a proof that does not hold.
var ErrUnproved = errors.New("a violation is not ruled out")

// Check returns nil only if no run of the abstraction's system breaks a promise.
func (p *Cases) Check(ctx context.Context, s *Abstraction) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	return s.Run(ctx, 0, func(o *AbstractState) {
		for node, name := range s.Graph.System.Nodes {
			alarms := o.Alarms(s.Graph, node)
			if alarms != nil && !p.Alarms[o.AlarmName(s.Graph, node)].refutes(ctx, o.Ending(ctx, s.Graph, node, alarms)) {
				fail(fmt.Errorf("%w at %s, %s", ErrUnproved, name, o.Describe(s.Graph)))
			}
		}
	})
}

func (s *Split) refutes(ctx context.Context, c *Case) bool {
	if c == nil {
		return true
	}
	if s == nil || len(s.Message) != len(snapshot.Hash{}) || ctx.Err() != nil {
		return false
	}
	message, known := c.Graph.FindOutput(snapshot.Hash(s.Message))
	return known && c.Graph.Output(message).Kind == local.Message &&
		s.Having.refutes(ctx, c.Having(message)) && s.Lacking.refutes(ctx, c.Lacking(message))
}

// Write writes the proof as a certificate.
func (p *Cases) Write(to io.Writer) error {
	if _, err := io.WriteString(to, CasesMagic); err != nil {
		return err
	}
	zipped := gzip.NewWriter(to)
	return errors.Join(json.NewEncoder(zipped).Encode(p), zipped.Close())
}

// ReadCases reads a certificate that is known to begin with CasesMagic.
func ReadCases(from *bufio.Reader) (*Cases, error) {
	if _, err := from.Discard(len(CasesMagic)); err != nil {
		return nil, err
	}
	zipped, err := gzip.NewReader(from)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(zipped) // to its end, where the checksum is
	if err != nil {
		return nil, err
	}
	p := new(Cases)
	return p, json.Unmarshal(body, p)
}

// AbstractState stands for all runs that have produced the same leading outputs (see [check.System.Leads]), in
// any order, and have changed the monitor's state by the same sequence of events. It over-approximates
// everything else: it has the outputs that any of those runs might have produced, and for each node separately
// the states that it might be in.
type AbstractState struct {
	// Leads is the leading outputs, sorted by content. Turns is the events that changed the monitor, in order.
	Leads, Turns []local.Output
	Monitor      local.Monitor
	// Might has every output of those runs, and Limits the most that each node has spent.
	Might  local.Bits
	Limits []local.Spent
	// Next has, for each node, the effects that a further step might have.
	Next []local.Bits
	// Cut has a bit for each budget whose limit might prevent a further step.
	Cut uint16

	// roots holds, for each node, lists of points in which a run enters the abstract state.
	roots [][][]local.Point
}

// AlarmName identifies, in any process, an alarm at a node in this abstract state.
func (o *AbstractState) AlarmName(g *local.Graph, node int) string {
	var hashes [2][]snapshot.Hash
	for i, outputs := range [][]local.Output{o.Leads, o.Turns} {
		for _, output := range outputs {
			hashes[i] = append(hashes[i], g.Output(output).Hash)
		}
	}
	return fmt.Sprintf("%x/%d", snapshot.Sum(&hashes), node)
}

// Describe tells the abstract state to a person.
func (o *AbstractState) Describe(g *local.Graph) string {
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

// rank rises with every step from one abstract state to another.
func (o *AbstractState) rank() int { return len(o.Leads) + len(o.Turns) }

// ErrEndless is the error for a system whose abstract states might have no end.
var ErrEndless = errors.New("the monitor returns to an earlier state, or has too many, which a proof by cases cannot follow")

func (o *AbstractState) isEndless(g *local.Graph) bool {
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

// Abstraction finds all the abstract states of a system.
type Abstraction struct {
	Graph *local.Graph
	// Found counts the abstract states that are known, and Visited those that are done with.
	Found, Visited atomic.Int64

	mu      sync.Mutex
	waiting map[int]map[string]*AbstractState // by rank and key
}

// Run shows visit each abstract state, from many goroutines, until ctx ends. Each run of
// the system that has broken no promise is in one of them.
//
// That is by induction. A step keeps a run in its abstract state, which is closed under
// such steps, or takes it to one of a higher rank, among whose roots it then is.
func (s *Abstraction) Run(ctx context.Context, workers int, visit func(*AbstractState)) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s.waiting = map[int]map[string]*AbstractState{}
	var starts [][]local.Point
	for node := range s.Graph.System.Nodes {
		starts = append(starts, []local.Point{{State: local.State(node)}})
	}
	s.enter(&AbstractState{}, starts)
	idle := make(chan *filler, cmp.Or(workers, runtime.GOMAXPROCS(0)))
	for range cap(idle) {
		idle <- &filler{Abstraction: s, leads: map[local.Effect][]local.Output{}}
	}
	// All abstract states of one rank must be filled before the next rank begins. Calls of visit may still be
	// running then.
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

// takeLowest removes the waiting abstract states of the lowest rank.
func (s *Abstraction) takeLowest() map[string]*AbstractState {
	rank := slices.Min(slices.Collect(maps.Keys(s.waiting)))
	defer delete(s.waiting, rank)
	return s.waiting[rank]
}

// enter adds a way into the abstract state that has o's leads and turns.
func (s *Abstraction) enter(o *AbstractState, roots [][]local.Point) {
	key := string(local.AppendKey(local.AppendKey(nil, o.Leads), o.Turns))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[o.rank()] == nil {
		s.waiting[o.rank()] = map[string]*AbstractState{}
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
func inbox(g *local.Graph, outputs local.Bits, node int) (inputs local.Bits) {
	for o := range outputs.All() {
		if info := g.Output(local.Output(o)); info.Kind == local.Message && info.Message.To == node {
			inputs.Add(uint32(info.Input))
		}
	}
	return inputs
}

// follow returns where an edge leads, and whether it can be taken.
func follow(from local.Point, e local.Edge, inbox local.Bits, limit local.Spent) (local.Point, bool) {
	to := local.Point{State: e.To, Spent: from.Spent + e.Budget.One()}
	return to, (!e.Delivery || inbox.Has(uint32(e.Input))) && to.Spent.Within(limit)
}

// filler computes the closure of an abstract state: all that its nodes can reach by steps that do not leave
// it. Each worker has one.
type filler struct {
	*Abstraction
	*AbstractState
	views []abstractNode
	leads map[local.Effect][]local.Output
}

// abstractNode is the states that one node might be in.
type abstractNode struct {
	local.Set
	// inbox has been delivered in the first done points.
	inbox local.Bits
	done  int
	// exits holds the targets of the steps that leave the abstract state.
	exits map[local.Effect]*local.Set
}

// fill closes the abstract state and enters its successors, unless ctx ends first.
func (f *filler) fill(ctx context.Context) bool {
	for grew := true; grew; {
		grew = false
		for node := range f.views {
			grew = f.walk(ctx, node) || grew
		}
	}
	points := make([][]local.Point, len(f.views))
	for node := range f.views {
		points[node] = slices.Clone(f.views[node].Points)
	}
	for node := range f.views {
		for effect, targets := range f.views[node].exits {
			if next, broken := f.after(effect); !broken {
				roots := slices.Clone(points)
				roots[node] = targets.Points
				next.Might = slices.Clone(f.Might)
				next.Might.AddAll(local.BitsOf(f.Graph.Outputs(effect)))
				f.enter(next, roots)
			}
		}
	}
	return ctx.Err() == nil
}

// begin puts each node in its roots. It reports false if the budgets leave one none.
func (f *filler) begin(o *AbstractState) bool {
	roots := make([][]local.Point, len(o.roots))
	least := slices.Repeat([]local.Spent{f.Graph.Limit}, len(roots))
	for node, lists := range o.roots {
		roots[node] = slices.Concat(lists...)
		for _, p := range roots[node] {
			least[node] = least[node].Min(p.Spent)
		}
	}
	o.roots, o.Limits, o.Next = nil, limits(f.Graph, least), make([]local.Bits, len(roots))
	f.AbstractState, f.views = o, slices.Grow(f.views[:0], len(roots))[:len(roots)]
	for node, limit := range o.Limits {
		v := &f.views[node]
		v.Reset()
		v.inbox, v.done, v.exits = nil, 0, map[local.Effect]*local.Set{}
		for _, p := range roots[node] {
			if p.Spent.Within(limit) {
				v.Add(p)
			}
		}
		if len(v.Points) == 0 {
			return false
		}
	}
	return o.Limits != nil
}

// walk takes the steps of a node that it has not taken yet, and reports whether
// there may have been any.
func (f *filler) walk(ctx context.Context, node int) bool {
	v, now := &f.views[node], inbox(f.Graph, f.Might, node)
	if v.done > 0 && now.Within(v.inbox) {
		return false
	}
	for at := 0; at < len(v.Points) && ctx.Err() == nil; at++ {
		from := v.Points[at]
		edges, offered := f.Graph.Edges(from.State, now, from.Spent)
		f.Cut |= offered &^ local.Affordable(offered, from.Spent, f.Limits[node])
		for _, e := range edges {
			if at < v.done && (!e.Delivery || v.inbox.Has(uint32(e.Input))) {
				continue
			}
			if to, ok := follow(from, e, now, f.Limits[node]); ok {
				f.destination(node, e.Effect).Add(to)
			}
		}
	}
	v.inbox, v.done = now, len(v.Points)
	return true
}

// destination returns the set for the targets of a node's steps with an effect.
func (f *filler) destination(node int, effect local.Effect) *local.Set {
	v := &f.views[node]
	if !f.Next[node].Has(uint32(effect)) {
		f.Next[node].Add(uint32(effect))
		if next, broken := f.after(effect); broken || next.rank() > f.rank() {
			v.exits[effect] = new(local.Set)
		} else {
			f.Might.AddAll(local.BitsOf(f.Graph.Outputs(effect)))
		}
	}
	if effect != local.NoEffect && v.exits[effect] != nil {
		return v.exits[effect]
	}
	return &v.Set
}

// after returns the abstract state that an effect leads to, unless it breaks a promise.
func (f *filler) after(effect local.Effect) (next *AbstractState, broken bool) {
	next = &AbstractState{Leads: slices.Concat(f.Leads, f.leadsIn(effect)), Turns: f.Turns, Monitor: f.Monitor}
	slices.SortFunc(next.Leads, f.Graph.CompareOutputs)
	next.Leads = slices.Compact(next.Leads)
	for _, o := range f.Graph.Outputs(effect) {
		monitor, violation := f.Graph.Judge(next.Monitor, o)
		if violation != nil {
			return nil, true
		} else if monitor != next.Monitor {
			next.Monitor, next.Turns = monitor, append(slices.Clip(next.Turns), o)
		}
	}
	return next, false
}

// leadsIn returns the marks and leading messages of an effect. Unless the system says
// which lead, they are those whose body is sent more than once. Any choice is sound;
// what matters is to leave out replies, whose combinations make a search large.
func (f *filler) leadsIn(effect local.Effect) []local.Output {
	if leads, known := f.leads[effect]; known {
		return leads
	}
	outputs := f.Graph.Outputs(effect)
	isBroadcast := func(info *local.OutputInfo) bool {
		return info.Kind == local.Message && slices.ContainsFunc(outputs, func(o local.Output) bool {
			other := f.Graph.Output(o)
			return other != info && other.Kind == local.Message && snapshot.Sum(other.Message.Body) == snapshot.Sum(info.Message.Body)
		})
	}
	f.leads[effect] = slices.DeleteFunc(slices.Clone(outputs), func(o local.Output) bool {
		info := f.Graph.Output(o)
		return info.Mark == "" && !info.Leads && (f.Graph.System.Leads != nil || !isBroadcast(info))
	})
	return f.leads[effect]
}
