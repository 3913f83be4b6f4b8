package history

import (
	"cmp"
	"slices"
	"time"
)

// Promise is something that Verdict says of itself, and that a run can refute.
type Promise string

// The promises that Check judges from the record of requests.
const (
	OneDecision  Promise = "every answer for a slot is the same value"
	Proposed     Promise = "the decided value was proposed for that slot"
	OneWinner    Promise = "exactly one proposal wins, and is told so for ever"
	Linearizable Promise = "answers are linearizable, undecided included"
	WellFormed   Promise = "every answer is one that the contract allows"
	Progress     Promise = "a majority up for 5 s answers within 2 s"
	Prompt       Promise = "a node answers or refuses within 2 s"
	NoGuess      Promise = "a minority refuses rather than guesses"
)

// The promises that are judged only for slots that were sealed or retired, or were said to be.
const (
	Final   Promise = "nothing more is decided, or called undecided, once it is closed"
	Ordered Promise = "a slot is sealed or retired only on an order, and never early"
)

// Fed is judged only if a consumer has followed the feed.
const Fed Promise = "the feed has every decision, and only those, by when it says"

// Two deadlines that Verdict is known to miss. They are counted apart, so that a known miss cannot hide a new one.
const (
	// ImpairedProgress is Progress where only an impaired majority owes the answer: see Reach.Impaired.
	ImpairedProgress Promise = "an impaired majority up for 5 s answers within 2 s"
	ProxyPrompt      Promise = "the proxy answers or refuses within 2 s"
)

// AboutTime reports whether a promise is a deadline, so that its breach is neither a wrong answer nor a loss.
func (p Promise) AboutTime() bool {
	return slices.Contains([]Promise{Progress, ImpairedProgress, Prompt, ProxyPrompt, Recovers, Readiness}, p)
}

// The promises that take more than the record, and that whoever runs the
// cluster judges.
const (
	Durable  Promise = "every confirmed decision is read back from every node"
	Recovers Promise = "a node catches up and votes again unaided"
	StaysUp  Promise = "no node exits unless it is told to"
)

// The promises that are judged only on a cluster that somebody else runs.
const (
	Readiness Promise = "a node is ready once it must vote, and not in a minority"
	Exported  Promise = "an export holds, once, all that was told before it"
)

// The rules that the promises rest on, and that only the simulator can see from inside the nodes.
const (
	FlushedFirst Promise = "no promise or vote leaves before it is durable"
	Remembers    Promise = "nothing that was flushed is forgotten"
	Chosen       Promise = "a ballot has one value, and a decision the votes of a majority"
	CopiesAll    Promise = "a replica that has caught up holds every earlier decision"
	Converges    Promise = "in the end all the copies of a group agree"
	Subsides     Promise = "an overload ends with its cause"
)

// Promises lists those that every run judges, in the order of a report.
var Promises = []Promise{
	OneDecision, Proposed, OneWinner, Linearizable, WellFormed, Durable,
	Progress, Prompt, NoGuess, Recovers, StaysUp,
}

// Breach is one case of a broken promise.
type Breach struct {
	At   time.Duration `json:"at_ns"`
	Slot string        `json:"slot,omitempty"`
	What string        `json:"what"`
	// InDoubt says that the recorder may be to blame: it stalled then, or did not send the request.
	InDoubt bool `json:"in_doubt,omitempty"`
	// Unsent says that no stall explains it, and it is in doubt only because the request was not sent.
	Unsent bool `json:"unsent,omitempty"`
}

// Finding is what a run shows about one promise. A promise that was never
// tested is not thereby kept, so a report gives both counts.
type Finding struct {
	Tested   int      `json:"tested"`
	Broken   int      `json:"broken"`
	InDoubt  int      `json:"in_doubt,omitempty"` // how many of the breaches are
	Unsent   int      `json:"unsent,omitempty"`   // and how many of those
	Earliest []Breach `json:"earliest,omitempty"`
	// Slowest, for Progress, is the longest that any answer was owed. What it lacks of Patience is the run's margin.
	Slowest time.Duration `json:"slowest_ns,omitempty"`
	// SlowestRequest describes the request that waited so long.
	SlowestRequest string `json:"slowest_request,omitempty"`
}

const breachesKept = 3

// Findings holds a Finding for each promise. It is not safe for concurrent use.
type Findings map[Promise]*Finding

// NewFindings returns Findings in which nothing has been tested yet.
func NewFindings() Findings {
	f := Findings{}
	for _, p := range Promises {
		f[p] = &Finding{}
	}
	return f
}

// Kept counts one test that a promise passed.
func (f Findings) Kept(p Promise) { f.of(p).Tested++ }

func (f Findings) of(p Promise) *Finding {
	if f[p] == nil {
		f[p] = &Finding{}
	}
	return f[p]
}

// Judged returns the promises that f has, in the order of a report.
func (f Findings) Judged() []Promise {
	all := append(slices.Clone(Promises), Final, Ordered, Fed, ImpairedProgress, ProxyPrompt, Readiness, Exported, FlushedFirst, Remembers, Chosen, CopiesAll, Converges, Subsides)
	return slices.DeleteFunc(all, func(p Promise) bool { return f[p] == nil })
}

// Broke counts one test that a promise failed.
func (f Findings) Broke(p Promise, b Breach) {
	one := &Finding{Tested: 1, Broken: 1, Earliest: []Breach{b}}
	if b.InDoubt {
		one.InDoubt = 1
	}
	if b.Unsent {
		one.Unsent = 1
	}
	f.of(p).add(one)
}

// Add folds other into f.
func (f Findings) Add(other Findings) {
	for p, finding := range other {
		f.of(p).add(finding)
	}
}

// Broken returns the promises that were broken.
func (f Findings) Broken() []Promise {
	return slices.DeleteFunc(f.Judged(), func(p Promise) bool { return f[p].Broken == 0 })
}

// SurelyBroken returns those of them that have a breach which is not in doubt.
func (f Findings) SurelyBroken() []Promise {
	return slices.DeleteFunc(f.Judged(), func(p Promise) bool { return f[p].Broken == f[p].InDoubt })
}

func (f *Finding) add(other *Finding) {
	f.Tested += other.Tested
	f.Broken += other.Broken
	f.InDoubt += other.InDoubt
	f.Unsent += other.Unsent
	if other.Slowest > f.Slowest {
		f.Slowest, f.SlowestRequest = other.Slowest, other.SlowestRequest
	}
	f.Earliest = append(f.Earliest, other.Earliest...)
	slices.SortStableFunc(f.Earliest, func(a, b Breach) int { return cmp.Compare(a.At, b.At) })
	f.Earliest = f.Earliest[:min(len(f.Earliest), breachesKept)]
}
