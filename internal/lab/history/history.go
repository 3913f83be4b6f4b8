// Package history records what clients sent and got back, and checks that
// record against Verdict's promises. It knows nothing of how Verdict works.
package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// AnyNode stands for the node of a request made through the Go client or the
// proxy, which pick nodes themselves and retry until their deadline.
const AnyNode = -1

// Proxy is the Client of a request made through the proxy, which must answer or refuse as promptly as a node.
const Proxy = "proxy"

// Outcome is how a request ended.
type Outcome uint8

const (
	// NoAnswer: the caller gave up. A proposal that ends so stays open for ever:
	// it may win at any later time.
	NoAnswer Outcome = iota
	// Refused: unavailable. A proposal stays open here too.
	Refused
	// Shed: overloaded. It is judged like any other refusal.
	Shed
	// Won: the proposal is the one decided.
	Won
	// Decided: the caller was told a value, and has not won.
	Decided
	// Undecided: a read was told that there is no decision.
	Undecided
	// Garbled: the answer was none that the contract allows for this request.
	Garbled
	// Unsent: the load had no connection left. Where an answer was owed, it is a breach in doubt.
	Unsent
	// Disconnected: the connection was refused or broke. A proposal stays open here too.
	Disconnected
	// Sealed: the caller was told that the slot was never decided, and never will be.
	Sealed
	// Retired: the caller was told that the slot is no longer known. It may have been decided.
	Retired
)

func (o Outcome) String() string {
	return [...]string{"no answer", "refused", "shed", "won", "decided", "undecided", "garbled", "not sent", "disconnected", "sealed", "retired"}[o]
}

// MarshalText writes an outcome's name.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText reads what MarshalText writes.
func (o *Outcome) UnmarshalText(text []byte) error {
	for *o = range Retired + 1 {
		if o.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("%q is no outcome", text)
}

// Request is one request and its answer, as the caller saw them.
type Request struct {
	Node       int
	Client     string // the kind of client that sent it
	Slot       string
	Propose    bool
	Key        string        // of a proposal; without one it is a proposal of its own
	Value      []byte        // of a proposal
	Wait       time.Duration // of a read
	Start, End time.Time
	Outcome    Outcome
	Answer     []byte // the decided value, if one was told
	Error      string `json:",omitempty"` // the reason, if there was no answer
}

// op is a compact form of a Request, so that tens of millions fit in memory.
type op struct {
	start, end time.Duration
	proposal   proposal // zero for a read
	answer     digest
	waitMillis int32
	node       int16
	outcome    Outcome
	proxied    bool
}

// proposal is what wins a slot. Retries share one.
type proposal struct{ key, value digest }

// digest stands for some bytes, and is never zero.
type digest uint64

func digestOf(b []byte) digest { return digest(xxhash.Sum64(b) | 1) }

func (d digest) String() string { return fmt.Sprintf("#%06x", uint64(d)>>40) }

func (o op) proposes() bool      { return o.proposal != proposal{} }
func (o op) told() bool          { return o.outcome == Won || o.outcome == Decided }
func (o op) gone() bool          { return o.outcome == Sealed || o.outcome == Retired }
func (o op) answered() bool      { return o.told() || o.gone() || o.outcome == Undecided }
func (o op) refused() bool       { return o.outcome == Refused || o.outcome == Shed }
func (o op) wait() time.Duration { return time.Duration(o.waitMillis) * time.Millisecond }

func (o op) String() string {
	what, answer := "read", o.outcome.String()
	if o.proposes() {
		what = fmt.Sprintf("propose %v with key %v", o.proposal.value, o.proposal.key)
	}
	if o.told() {
		answer += " " + o.answer.String()
	}
	who := asked(int(o.node))
	if o.proxied {
		who = "the proxy"
	}
	return fmt.Sprintf("%9.4fs to %9.4fs  %-13s  %s: %s", o.start.Seconds(), o.end.Seconds(), who, what, answer)
}

func asked(node int) string {
	if node == AnyNode {
		return "the Go client"
	}
	return fmt.Sprint("node ", node)
}

// History is the record of one run. Add, Close, Agrees and Missed are safe for concurrent
// use. The other methods are for when nothing more is being added.
type History struct {
	origin time.Time

	mu       sync.RWMutex
	slots    map[string][]op
	suspects []op   // that Missed has yet to judge
	keyless  digest // the last key made up; these are even, so unlike any other
	closings []*closing
}

// New returns an empty History, whose times count from origin.
func New(origin time.Time) *History {
	return &History{origin: origin, slots: map[string][]op{}}
}

// Add records a request that has ended.
func (h *History) Add(r Request) {
	o := op{
		start: r.Start.Sub(h.origin), end: r.End.Sub(h.origin),
		waitMillis: int32(r.Wait.Milliseconds()), node: int16(r.Node), outcome: r.Outcome, proxied: r.Client == Proxy,
	}
	if r.Propose {
		o.proposal = proposal{digestOf([]byte(r.Key)), digestOf(r.Value)}
	}
	if o.told() {
		o.answer = digestOf(r.Answer)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if r.Propose && r.Key == "" {
		h.keyless += 1<<40 + 2 // the high bits are the ones printed
		o.proposal.key = h.keyless
	}
	h.slots[r.Slot] = append(h.slots[r.Slot], o)
	if o.suspect() {
		h.suspects = append(h.suspects, o)
	}
}

// Confirmed returns the slots of which some client was told a decision.
func (h *History) Confirmed() []string {
	var slots []string
	for slot, ops := range h.slots {
		if slices.ContainsFunc(ops, op.told) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// LastUndecided returns, by node, when the last request began that it answered with "undecided", which takes a majority.
func (h *History) LastUndecided() map[int]time.Duration {
	last := map[int]time.Duration{}
	for _, ops := range h.slots {
		for _, o := range ops {
			if o.outcome == Undecided {
				last[int(o.node)] = max(last[int(o.node)], o.start)
			}
		}
	}
	return last
}

// Split divides the record by a number that each slot is given.
func (h *History) Split(number func(slot string) int) map[int]*History {
	parts := map[int]*History{}
	for slot, ops := range h.slots {
		n := number(slot)
		if parts[n] == nil {
			parts[n] = New(h.origin)
			parts[n].closings = h.closings
		}
		parts[n].slots[slot] = ops
	}
	return parts
}

// Agrees reports whether value is what the slot's clients were first told.
func (h *History) Agrees(slot string, value []byte) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	first, ok := firstTold(h.slots[slot])
	return ok && first.answer == digestOf(value)
}

func firstTold(ops []op) (first op, ok bool) {
	for _, o := range ops {
		if o.told() && (!ok || o.end < first.end) {
			first, ok = o, true
		}
	}
	return first, ok
}

// story prints a slot's requests in the order of their starts.
func story(ops []op) string {
	const most = 24
	ops = slices.SortedFunc(slices.Values(ops), func(a, b op) int { return cmp.Compare(a.start, b.start) })
	var lines []string
	for i, o := range ops {
		if i < most/2 || i >= len(ops)-most/2 {
			lines = append(lines, o.String())
		} else if i == most/2 {
			lines = append(lines, fmt.Sprintf("... and %d more", len(ops)-most))
		}
	}
	return strings.Join(lines, "\n")
}

// Interval sums up the proposals that began in one stretch of a run.
type Interval struct {
	Answered   int `json:"answered"`
	Unanswered int `json:"unanswered"`
	// The waits of those answered.
	Median  time.Duration `json:"p50_ns"`
	P99     time.Duration `json:"p99_ns"`
	P999    time.Duration `json:"p99_9_ns"`
	Longest time.Duration `json:"max_ns"`
}

// Waits divides the run up to end into count equal intervals.
func (h *History) Waits(end time.Duration, count int) []Interval {
	tallies := make([]tally, count)
	h.eachProposal(Span{0, end}, func(o op) { tallies[o.start*time.Duration(count)/end].add(o) })
	intervals := make([]Interval, count)
	for i, t := range tallies {
		intervals[i] = t.interval()
	}
	return intervals
}

// WaitsIn sums up the proposals of some records that began in span, at a node that counts.
func WaitsIn(span Span, records []*History, counts func(node int) bool) Interval {
	var t tally
	for _, h := range records {
		h.eachProposal(span, func(o op) {
			if counts(int(o.node)) {
				t.add(o)
			}
		})
	}
	return t.interval()
}

func (h *History) eachProposal(began Span, visit func(op)) {
	for _, ops := range h.slots {
		for _, o := range ops {
			if o.proposes() && began.From <= o.start && o.start < began.To {
				visit(o)
			}
		}
	}
}

type tally struct {
	waits      []time.Duration
	unanswered int
}

func (t *tally) add(o op) {
	if o.answered() {
		t.waits = append(t.waits, o.end-o.start)
	} else {
		t.unanswered++
	}
}

func (t tally) interval() Interval {
	w, n := t.waits, len(t.waits)
	if n == 0 {
		return Interval{Unanswered: t.unanswered}
	}
	slices.Sort(w)
	return Interval{n, t.unanswered, w[n/2], w[n*99/100], w[n*999/1000], w[n-1]}
}
