package load

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/verdict-project/verdict/internal/lab/history"
	"github.com/verdict-project/verdict/internal/lab/workload"
)

// Aftermath is how long the effect of a fault is watched.
const Aftermath = 5 * time.Second

// outcome is a finished request. Its times count from the start of the run.
type outcome struct {
	request      *workload.Request
	answer       Answer
	begun, ended time.Duration
	deciding     bool // a proposal, begun before anyone was told the decision
	first        bool // its answer was the first to tell the decision
	spared       bool // no fault strikes a node of its group
	wrong        error
}

// score counts outcomes: over the whole run, and after each fault.
type score struct {
	// arrivals are the requests that wait to be counted, the newest first.
	arrivals atomic.Pointer[arrival]

	mu            sync.Mutex
	whole         *tally
	faults        []*watchedFault
	regions       []*tally
	spared        *tally // see Report.Spared
	phases        []*phase
	majorities    majorities
	late, failed  int
	backlog       time.Duration
	lateness      *histogram
	wrong, missed Problems
}

type watchedFault struct {
	workload.Fault
	affects func(slot string) bool
	*tally
}

func newScore(w *workload.Workload, timeout time.Duration) *score {
	s := &score{whole: newTally(0, timeout), spared: newTally(0, timeout), majorities: newMajorities(), lateness: newHistogram(3)}
	for range w.Regions {
		s.regions = append(s.regions, newTally(0, timeout))
	}
	if len(w.Phases) > 1 {
		s.phases = newPhases(w)
	}
	return s
}

func (s *score) setOutage(outage bool, at time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.majorities.set(outage, at)
}

// watch starts counting the requests that a fault may affect.
func (s *score) watch(f workload.Fault, affects func(slot string) bool) {
	watched := &watchedFault{f, affects, newTally(f.At(), s.whole.timeout)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults = append(s.faults, watched)
}

// awaitDecision notes the start of a proposal on a slot not known to be decided.
func (s *score) awaitDecision(r *workload.Request) {
	s.arrive(&arrival{outcome: outcome{request: r}, starts: true})
}

func (s *score) add(o outcome) {
	s.addProblems(o.answer, o.wrong)
	s.arrive(&arrival{outcome: o})
}

// arrival is the start or the end of a request.
type arrival struct {
	outcome
	starts bool
	next   *arrival
}

// arrive has the first of some arrivals wait for the lock, and count all that have come by then, in order. With thousands of
// clients waiting for the lock themselves, the load on many cores was less than on few.
func (s *score) arrive(a *arrival) {
	before := s.arrivals.Load()
	for a.next = before; !s.arrivals.CompareAndSwap(before, a); a.next = before {
		before = s.arrivals.Load()
	}
	if before != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var oldest *arrival
	for a := s.arrivals.Swap(nil); a != nil; {
		a.next, oldest, a = oldest, a, a.next
	}
	for a := oldest; a != nil; a = a.next {
		if a.starts {
			s.countStart(a.request)
		} else {
			s.countEnd(a.outcome)
		}
	}
}

func (s *score) countStart(r *workload.Request) {
	s.whole.stall.await(r.At)
	for _, f := range s.faults {
		if r.At < f.At()+Aftermath && f.affects(r.Slot) {
			f.stall.await(r.At)
		}
	}
}

func (s *score) countEnd(o outcome) {
	s.lateness.add(o.begun - o.request.At)
	s.whole.add(o)
	s.whole.stall.observe(o)
	if o.spared {
		s.spared.add(o)
	}
	if s.regions != nil {
		s.regions[o.request.Region].add(o)
	}
	if o.request.Kind != workload.Read && s.majorities.late(o) {
		s.late++
		if s.majorities.failed(o) {
			s.failed++
		}
	}
	s.backlog = max(s.backlog, s.majorities.backlog(o))
	for _, p := range s.phases {
		p.add(o, s.whole.timeout)
	}
	for _, f := range s.faults {
		// What was in flight when the fault struck counts too: it suffers most.
		counts := o.ended >= f.At() && o.request.At < f.At()+Aftermath
		if (counts || f.stall.waiting) && f.affects(o.request.Slot) {
			if f.stall.observe(o); counts {
				f.add(o)
			}
		}
	}
}

func (s *score) addProblems(a Answer, wrong error) {
	if wrong == nil && !a.Outcome.missed() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if wrong != nil {
		s.wrong.add(wrong)
	} else {
		s.missed.add(a.Err)
	}
}

func (s *score) progress(elapsed time.Duration) Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Progress{
		Elapsed: elapsed, Requests: int(s.lateness.hdr.TotalCount()), Decisions: s.whole.decisions,
		Missed: s.missed.Count, Wrong: s.wrong.Count,
	}
}

// report is for when nothing more is being added.
func (s *score) report(elapsed time.Duration) *Report {
	r := &Report{Seconds: elapsed.Seconds(), Figures: s.whole.figures(elapsed), Timeline: s.whole.timeline()}
	r.DecisionsPerSecond = float64(r.Decisions) / r.Seconds
	r.Failed = s.failed
	r.Late, r.Backlog, r.Generator.Lateness = s.late, s.backlog.Seconds(), s.lateness.waits()
	if len(s.spared.seconds) > 0 {
		r.Spared = &RegionReport{"groups without a fault", s.spared.figures(elapsed), s.spared.timeline()}
	}
	for _, p := range s.phases {
		r.Phases = append(r.Phases, p.report())
	}
	for _, f := range s.faults {
		r.Faults = append(r.Faults, FaultReport{f.Fault, f.figures(elapsed)})
	}
	return r
}

// tally counts some of a run's requests.
type tally struct {
	from, timeout    time.Duration
	proposals, reads *histogram
	seconds          []*histogram // of proposals, by planned start
	decisions        int
	stall            stall
}

func newTally(from, timeout time.Duration) *tally {
	return &tally{from: from, timeout: timeout, proposals: newHistogram(3), reads: newHistogram(3)}
}

func (t *tally) add(o outcome) {
	if o.first {
		t.decisions++
	}
	if o.request.Kind == workload.Read {
		t.reads.addOutcome(o, t.timeout)
		return
	}
	t.proposals.addOutcome(o, t.timeout)
	second := int(max(0, o.request.At-t.from) / time.Second)
	for len(t.seconds) <= second {
		t.seconds = append(t.seconds, newHistogram(2))
	}
	t.seconds[second].addOutcome(o, t.timeout)
}

func (t *tally) timeline() []Second {
	timeline := make([]Second, len(t.seconds))
	for i, h := range t.seconds {
		timeline[i] = Second{t.from.Seconds() + float64(i), h.waits()}
	}
	return timeline
}

func (t *tally) figures(end time.Duration) Figures {
	t.stall.finish(end)
	f := Figures{
		Decisions: t.decisions, Proposals: t.proposals.waits(), Reads: t.reads.waits(),
		LongestStall: millis(t.stall.longest),
	}
	for _, second := range t.timeline() {
		if second.Proposals.P99 > f.WorstSecond.Proposals.P99 {
			f.WorstSecond = second
		}
	}
	return f
}

// stall finds the longest time with no decision: from the planned start of a proposal on an undecided slot
// until any such proposal is answered. Time in which nobody was proposing does not count.
type stall struct {
	waiting        bool
	since, longest time.Duration
}

func (s *stall) await(from time.Duration) {
	if !s.waiting {
		s.waiting, s.since = true, max(s.since, from)
	}
}

func (s *stall) observe(o outcome) {
	if o.deciding && o.answer.Outcome.told() {
		// The proposal may have been waiting since before the last decision.
		s.await(o.request.At)
		s.finish(o.ended)
	}
}

func (s *stall) finish(at time.Duration) {
	if s.waiting {
		s.waiting, s.longest, s.since = false, max(s.longest, at-s.since), max(s.since, at)
	}
}

// histogram counts waits, to the microsecond.
type histogram struct {
	hdr    *hdrhistogram.Histogram
	missed int
}

const longestWait = time.Hour

func newHistogram(digits int) *histogram {
	return &histogram{hdr: hdrhistogram.New(1, longestWait.Microseconds(), digits)}
}

func (h *histogram) add(wait time.Duration) {
	_ = h.hdr.RecordValue(min(max(wait, 0), longestWait).Microseconds()) // within its range
}

// addOutcome counts a miss as a wait of the whole timeout, so that a system
// cannot look fast by refusing fast.
func (h *histogram) addOutcome(o outcome, timeout time.Duration) {
	wait := o.ended - o.request.At
	if o.answer.Outcome.missed() {
		h.missed++
		wait = max(wait, timeout)
	}
	h.add(wait)
}

func (h *histogram) waits() Waits {
	at := func(percentile float64) Millis {
		return millis(time.Duration(h.hdr.ValueAtPercentile(percentile)) * time.Microsecond)
	}
	return Waits{Count: int(h.hdr.TotalCount()), Missed: h.missed, P50: at(50), P90: at(90), P99: at(99), P999: at(99.9), Max: at(100)}
}

const (
	// A cluster is back to normal once no recoveryStep remains in which more than
	// one proposal in a hundred is missed or waits longer than normalWait.
	recoveryStep = 100 * time.Millisecond
	normalWait   = 100 * time.Millisecond
)

// phase counts the proposals of one phase of a workload.
type phase struct {
	from, to  time.Duration
	rate      float64
	decisions int        // told during the phase, whenever they were proposed
	proposals *histogram // planned for the phase
	steps     []struct{ all, slow int }
}

func newPhases(w *workload.Workload) (phases []*phase) {
	var from time.Duration
	for _, p := range w.Phases {
		length := time.Duration(p.Seconds * float64(time.Second))
		next := &phase{from: from, to: from + length, rate: p.Rate, proposals: newHistogram(3)}
		next.steps = make([]struct{ all, slow int }, length/recoveryStep+1)
		phases, from = append(phases, next), next.to
	}
	return phases
}

func (p *phase) add(o outcome, timeout time.Duration) {
	if o.first && p.from <= o.ended && o.ended < p.to {
		p.decisions++
	}
	if at := o.request.At; o.request.Kind != workload.Read && p.from <= at && at < p.to {
		p.proposals.addOutcome(o, timeout)
		step := &p.steps[(at-p.from)/recoveryStep]
		if step.all++; o.answer.Outcome.missed() || o.ended-at > normalWait {
			step.slow++
		}
	}
}

func (p *phase) report() PhaseReport {
	r := PhaseReport{AtSeconds: p.from.Seconds(), Offered: p.rate, Proposals: p.proposals.waits()}
	r.Decided = float64(p.decisions) / (p.to - p.from).Seconds()
	for i, step := range p.steps {
		if step.slow*100 > step.all {
			r.NormalAfter = min(time.Duration(i+1)*recoveryStep, p.to-p.from).Seconds()
		}
	}
	return r
}

const forever = time.Duration(math.MaxInt64 / 2)

// majorities lists the stretches of a run in which every group had a majority.
// The last one lasts for ever, unless an outage is under way.
type majorities []history.Span

func newMajorities() majorities { return majorities{{From: -history.Settling, To: forever}} }

// set records whether there is an outage from the given time on.
func (m *majorities) set(outage bool, at time.Duration) {
	switch last := &(*m)[len(*m)-1]; {
	case outage && last.To == forever:
		last.To = at
	case !outage && last.To != forever:
		*m = append(*m, history.Span{From: at, To: forever})
	}
}

// late reports whether a proposal broke promise 4 as its caller saw it, from its
// planned start and across all its attempts.
func (m majorities) late(o outcome) bool {
	return slices.ContainsFunc(m, func(up history.Span) bool {
		settled := up.From + history.Settling
		due := max(o.request.At, settled) + history.Patience
		if o.ended < settled || min(o.ended, due) > up.To {
			return false
		}
		return o.ended > due || o.request.At >= settled && o.answer.Outcome.missed()
	})
}

// failed reports whether a request was refused or given up, though a settled majority was up from its start to its end.
func (m majorities) failed(o outcome) bool {
	return o.answer.Outcome.missed() && slices.ContainsFunc(m, func(up history.Span) bool {
		return o.request.At >= up.From+history.Settling && o.ended <= up.To
	})
}

// backlog returns how long after an outage a proposal ended, if it took so long that only the outage can excuse it.
func (m majorities) backlog(o outcome) time.Duration {
	up := m[len(m)-1]
	if len(m) == 1 || up.To != forever || o.request.Kind == workload.Read || o.ended-o.request.At <= history.Patience {
		return 0
	}
	return o.ended - up.From
}
