package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/check"
	"github.com/verdict-project/verdict/check/internal/local"
	"github.com/verdict-project/verdict/check/internal/snapshot"
)

// Sampling works as a coverage-guided fuzzer does. Most runs do not start from the beginning,
// but from a state in the corpus: one with a feature that an earlier run found and few have
// met since. A bug that needs several rare things in a row then costs their sum, not their
// product. States in which a lemma is broken come before all others. sample_run.go plays one
// run, and journal/finding-deep-bugs.md compares this with PCT and other schedulers.

// mostSampledStates is the number of remembered local states at which the search
// forgets everything and starts afresh, to stay within a few gigabytes.
const mostSampledStates = 3_000_000

type sampler struct {
	sys     *check.System
	seed    uint64
	workers int
	began   time.Time

	graph        *local.Graph
	signatures   *signatures
	abstractions *abstractions
	corpus       *corpus

	mu     sync.Mutex
	totals runTotals
	// firstBreach is the earliest run to break a lemma. It changes only between generations, so runners read it without mu.
	firstBreach *check.Violation
}

// runTotals is what the report says of some runs.
type runTotals struct {
	runs, handlerCalls int64
	mostInFlight       int
	reached, cut       map[string]bool
}

func newRunTotals() runTotals { return runTotals{reached: map[string]bool{}, cut: map[string]bool{}} }

// Sample is the [Method] that tries random schedules, until one breaks a promise or opts.Runs
// have been tried. A broken lemma does not end it, but shows in [Options.Progress] from then on.
// Its best outcome is [check.Sampled].
func Sample(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	return supervise(ctx, sys, opts, searchBySampling)
}

func searchBySampling(ctx context.Context, sys *check.System, opts Options) (check.Report, error) {
	if opts.Certificate != nil {
		return check.Report{}, errCertificate
	}
	if len(sys.Nodes) > maxNodes || len(sys.Argument.Lemmas) > maxLemmas {
		return check.Report{}, fmt.Errorf("sampling takes at most %d nodes and %d lemmas", maxNodes, maxLemmas)
	}
	s := &sampler{sys: sys, seed: opts.Seed, workers: cmp.Or(opts.Workers, runtime.GOMAXPROCS(0)), began: time.Now(), totals: newRunTotals()}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	ctx, stop := watch(ctx, opts, s.report)
	defer stop()

	var violation *check.Violation
	for next, last := int64(0), cmp.Or(opts.Runs, math.MaxInt64); next < last && violation == nil && ctx.Err() == nil; {
		if s.graph == nil || s.graph.States() > mostSampledStates {
			graph, err := local.New(sys, fail)
			if err != nil {
				return check.Report{}, err
			}
			s.graph, s.signatures, s.abstractions, s.corpus = graph, &signatures{graph: graph}, &abstractions{graph: graph}, newCorpus(len(sys.Nodes))
		}
		size := min(s.corpus.generationSize(), last-next)
		violation = s.generation(ctx, next, size)
		next += size
	}
	if cause := context.Cause(ctx); errors.Is(cause, check.ErrInvalid) {
		return check.Report{}, cause
	}
	report := s.report()
	if violation != nil {
		report.Outcome, report.Violation = check.Violated, violation
	} else if report.Runs < opts.Runs {
		report.Stopped = whyStopped(ctx)
	}
	return report, nil
}

// generation plays the runs numbered from first, and returns the violation of
// the lowest that has one. The corpus changes only between generations, so no
// run depends on the timing of another.
func (s *sampler) generation(ctx context.Context, first, size int64) *check.Violation {
	results := make([]runResult, size)
	calls := s.graph.Calls()
	var next atomic.Int64
	var violated atomic.Bool
	var workers sync.WaitGroup
	for range s.workers {
		workers.Go(func() {
			p := newRunner(s)
			for !violated.Load() && ctx.Err() == nil {
				i := next.Add(1) - 1
				if i >= size {
					break
				}
				if results[i] = p.play(first + i); results[i].violation != nil {
					violated.Store(true)
				}
			}
			s.add(p.tally)
		})
	}
	workers.Wait()
	s.add(runTotals{handlerCalls: s.graph.Calls() - calls})
	for _, r := range results {
		if r.violation != nil {
			return r.violation
		}
		if r.breach != nil {
			s.mu.Lock()
			s.firstBreach = cmp.Or(s.firstBreach, r.breach)
			s.mu.Unlock()
		}
		for _, f := range r.candidates {
			s.corpus.file(f)
		}
	}
	return nil
}

func (s *sampler) add(t runTotals) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.totals.runs += t.runs
	s.totals.handlerCalls += t.handlerCalls
	s.totals.mostInFlight = max(s.totals.mostInFlight, t.mostInFlight)
	maps.Copy(s.totals.reached, t.reached)
	maps.Copy(s.totals.cut, t.cut)
}

func (s *sampler) report() check.Report {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.totals
	r := s.sys.NewReport(fmt.Sprintf("sampling of random schedules, seed %d", s.seed), t.reached, t.cut)
	r.Bounds = append(r.Bounds, fmt.Sprintf("at most %d steps in a run", maxSteps))
	r.Outcome, r.Elapsed = check.Sampled, time.Since(s.began)
	r.Runs, r.HandlerCalls, r.MostInFlight = t.runs, t.handlerCalls, t.mostInFlight
	if s.firstBreach != nil {
		r.Outcome, r.Violation = check.Doubtful, s.firstBreach
	}
	return r
}

// runState is a point in a run, from which another run can go on.
type runState struct {
	states  []local.State
	monitor local.Monitor
	spent   local.Spent
	broken  lemmaSet
	// sent holds every message once, and pending those that are on their way.
	sent, pending []local.Output
	// lost holds those that this run has dropped, and that the next need not.
	lost []local.Output
	path []local.Move
}

// set makes w a copy of other, in w's own storage, with nothing lost.
func (w *runState) set(other *runState) {
	*w = runState{
		states: append(w.states[:0], other.states...), monitor: other.monitor, spent: other.spent, broken: other.broken,
		sent: append(w.sent[:0], other.sent...), lost: w.lost[:0],
		pending: append(append(w.pending[:0], other.pending...), other.lost...),
		path:    append(w.path[:0], other.path...),
	}
}

// featureKind is a way to sum up a state in one hash. There are several, since each is blind to some bugs.
type featureKind uint8

const (
	// byNodes: what the nodes are like and what kinds of message they have sent,
	// whichever node is which.
	byNodes featureKind = iota
	// byStep: which node just took what kind of step, and sent what kinds of message.
	byStep
	// byEffect: exactly what the last step sent and showed.
	byEffect
)

// bucket is the part of a feature that says how far the run has come.
type bucket struct {
	kind    featureKind
	monitor local.Monitor
	spent   local.Spent
	broken  lemmaSet
}

// feature is a rough summary of a state. States with equal features count as alike.
type feature struct {
	bucket
	hash uint64
}

func (s feature) key() uint64 {
	return mix(mix(s.hash, uint64(s.spent)), uint64(s.monitor)<<24|uint64(s.broken)<<8|uint64(s.kind))
}

// corpus keeps an entry for each feature met.
type corpus struct {
	start    runState
	byKey    map[uint64]*corpusEntry
	bucketOf map[bucket]int
	// tiers sorts the entries by their deepest broken lemma.
	tiers [maxLemmas + 1]tier
}

type tier struct {
	all     []*corpusEntry
	buckets [][]*corpusEntry
}

// corpusEntry holds one of the states that have a feature. A state with a shorter path always replaces it,
// since a short path involves few nodes. The shortest may lack what a bug needs, so now and then any other
// state replaces it too.
type corpusEntry struct {
	state  *runState
	steps  int   // to that state
	visits int64 // an estimate
}

// mostVisits caps an entry's count of visits, so that even the commonest feature has its state replaced now
// and then.
const mostVisits = 1 << 12

// candidate is a state that a run offers to the corpus.
type candidate struct {
	feature feature
	state   *runState
	// visits is how many visits the candidate counts for, or 0 if it is offered only because its path is
	// shorter.
	visits int64
}

func newCorpus(nodes int) *corpus {
	a := &corpus{byKey: map[uint64]*corpusEntry{}, bucketOf: map[bucket]int{}}
	for id := range nodes {
		a.start.states = append(a.start.states, local.State(id))
	}
	return a
}

func (a *corpus) generationSize() int64 { return int64(min(64+len(a.byKey)/2, 1<<15)) }

// consider returns a candidate if w should enter the corpus. A feature that has had n visits takes a new one
// with probability 1/n, and counts it as n. That samples its states about evenly, and estimates their number.
func (a *corpus) consider(s feature, w *runState, random *rand.Rand) (candidate, bool) {
	f := candidate{feature: s, visits: 1}
	if known := a.byKey[s.key()]; known != nil {
		if f.visits = known.visits; random.Int64N(known.visits) != 0 {
			f.visits = 0
		}
		if f.visits == 0 && len(w.path) >= known.steps {
			return f, false
		}
	}
	f.state = new(runState)
	f.state.set(w)
	return f, true
}

func (a *corpus) file(f candidate) {
	l := a.byKey[f.feature.key()]
	if l == nil {
		l = &corpusEntry{}
		tier := &a.tiers[f.feature.broken.depth()]
		i, ok := a.bucketOf[f.feature.bucket]
		if !ok {
			i, a.bucketOf[f.feature.bucket], tier.buckets = len(tier.buckets), len(tier.buckets), append(tier.buckets, nil)
		}
		a.byKey[f.feature.key()], tier.all, tier.buckets[i] = l, append(tier.all, l), append(tier.buckets[i], l)
	}
	if f.visits > 0 || len(f.state.path) < l.steps {
		*l = corpusEntry{f.state, len(f.state.path), min(l.visits+f.visits, mostVisits)}
	}
}

// choose returns a state to go on from, or nil if there is none. It favours the
// deepest broken lemmas, but not only those, since one can be a dead end.
func (a *corpus) choose(random *rand.Rand) *runState {
	for depth := maxLemmas; depth > 0; depth-- {
		if tier := &a.tiers[depth]; len(tier.all) > 0 && random.IntN(3) > 0 {
			return tier.choose(random)
		}
	}
	return a.tiers[0].choose(random)
}

// choose returns one of the tier's states, or nil. Three times in four it first picks a bucket at random, or
// the many features late in a run would crowd out the few early ones. It prefers entries with few visits and a
// short path.
func (f *tier) choose(random *rand.Rand) *runState {
	among := f.all
	if len(among) == 0 {
		return nil
	}
	if random.IntN(4) > 0 {
		among = f.buckets[random.IntN(len(f.buckets))]
	}
	l, rival := among[random.IntN(len(among))], among[random.IntN(len(among))]
	if rival.visits < l.visits {
		l = rival
	}
	if rival := among[random.IntN(len(among))]; rival.steps < l.steps {
		l = rival
	}
	return l.state
}

// signatures hashes steps and states coarsely, so that similar ones have the same hash. It goes by their
// printed text, and never by their numbers in the graph, which depend on the timing of the workers.
type signatures struct {
	graph                   *local.Graph
	inputs, effects, states lazy[uint64]
}

// input identifies an action by its name, and a message by its kind.
func (t *signatures) input(node int, in local.Input) uint64 {
	return t.inputs.get(uint32(in)*uint32(len(t.graph.System.Nodes))+uint32(node), func() uint64 {
		action, message := t.graph.Input(node, in)
		if action != "" {
			return hashText(action)
		}
		return t.kind(message)
	})
}

var wordPattern = regexp.MustCompile(`\pL[\pL-]{2,}`)

// kind identifies a message by its type and its first word.
func (t *signatures) kind(message local.Output) uint64 {
	body := t.graph.Output(message).Message.Body
	return hashText(fmt.Sprintf("%T %s", body, wordPattern.FindString(fmt.Sprint(body))))
}

// effect identifies the kinds of message that a step sends, and the goals it reaches.
func (t *signatures) effect(e local.Effect) uint64 {
	return t.effects.get(uint32(e), func() (kinds uint64) {
		for _, o := range t.graph.Outputs(e) {
			kind := hashText(t.graph.Output(o).Goal)
			if t.graph.Output(o).Kind == local.Message {
				kind = t.kind(o)
			}
			kinds |= 1 << (kind % 63)
		}
		return kinds | 1<<63
	})
}

// state identifies a node by the words in which it prints, leaving out numbers.
func (t *signatures) state(s local.State) uint64 {
	return t.states.get(uint32(s), func() uint64 {
		text := t.graph.Describe(s, func(node check.Node) any { return snapshot.Text(node) }).(string)
		return hashText(strings.Join(wordPattern.FindAllString(text, -1), " "))
	})
}

// lazy is an array of values, each worked out when first asked for.
type lazy[T any] [1 << 16]atomic.Pointer[[1 << 12]atomic.Pointer[T]]

func (l *lazy[T]) get(i uint32, compute func() T) T {
	chunk := &l[i>>12]
	if chunk.Load() == nil {
		chunk.CompareAndSwap(nil, new([1 << 12]atomic.Pointer[T]))
	}
	slot := &chunk.Load()[i%(1<<12)]
	if slot.Load() == nil {
		value := compute()
		slot.Store(&value)
	}
	return *slot.Load()
}

func hashText(text string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(text))
	return mix(h.Sum64(), 0)
}

// mix returns a hash of two numbers.
func mix(a, b uint64) uint64 { return scramble(a + (b+1)*0x9e3779b97f4a7c15) }

// drawn is true with the given chance, and always gives the same result for the same salt and key.
func drawn(chance float64, salt, key uint64) bool {
	return float64(mix(salt, key)>>11) < chance*(1<<53)
}
