// Package judge holds a record against Verdict's promises. A rule is judged
// by what clients saw and by the timeline of faults, never by what a node says of itself.
package judge

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/audit/record"
	"github.com/verdict-project/verdict/audit/timeline"
)

// Rule is one promise.
type Rule string

// The rules, in the order of the report.
const (
	Agreement   Rule = "every answer for a slot is the same value"
	Validity    Rule = "the decided value was proposed for that slot"
	OneWinner   Rule = "exactly one proposal wins, and wins again on a retry"
	Fresh       Rule = "undecided is never said once anyone was told"
	Kept        Rule = "every decision is read back from every node"
	Exported    Rule = "an export holds, once, all that was told before it"
	WellFormed  Rule = "every answer is one that the contract allows"
	NoGuess     Rule = "a minority refuses rather than guesses"
	Progress    Rule = "a majority that is up for 5 s answers within 2 s"
	Prompt      Rule = "a running node answers or refuses within 2 s"
	ReadyIsTrue Rule = "a node is ready once it must vote, and not in a minority"
	Sent        Rule = "the recorder sent every request"
)

// Rules lists them all.
var Rules = []Rule{Agreement, Validity, OneWinner, Fresh, Kept, Exported, WellFormed, NoGuess, Progress, Prompt, ReadyIsTrue, Sent}

// Report is the outcome of an audit.
type Report struct {
	Judged   map[Rule]int
	Breaches map[Rule][]*record.Entry

	statuses   map[string]map[record.Status]int // by door
	slots      map[string]*slot
	nodes      []string
	begin, end time.Duration
	faults     *timeline.Timeline
}

// Judge holds a record against every rule but that for exports.
func Judge(entries []*record.Entry, faults io.Reader) (r *Report, err error) {
	if len(entries) == 0 {
		return nil, errors.New("the record is empty")
	}
	r = index(entries)
	if r.faults, err = timeline.Load(faults, r.nodes, r.begin, r.end); err != nil {
		return nil, err
	}
	inParallel(r, slices.Collect(maps.Values(r.slots)), (*Report).judgeSlot)
	inParallel(r, entries, (*Report).judgeRequest)
	return r, nil
}

// inParallel gives each processor a share of the items, and a count of its own.
func inParallel[T any](r *Report, items []T, judge func(*Report, T)) {
	var parts []*Report
	var running sync.WaitGroup
	for share := range slices.Chunk(items, 1+len(items)/runtime.GOMAXPROCS(0)) {
		part := *r
		part.Judged, part.Breaches = map[Rule]int{}, map[Rule][]*record.Entry{}
		parts = append(parts, &part)
		running.Go(func() {
			for _, item := range share {
				judge(&part, item)
			}
		})
	}
	running.Wait()
	for _, part := range parts {
		for rule, count := range part.Judged {
			r.Judged[rule] += count
		}
		for rule, breaches := range part.Breaches {
			r.Breaches[rule] = append(r.Breaches[rule], breaches...)
		}
	}
}

func index(entries []*record.Entry) *Report {
	r := &Report{
		Judged: map[Rule]int{}, Breaches: map[Rule][]*record.Entry{},
		statuses: map[string]map[record.Status]int{}, slots: map[string]*slot{}, begin: entries[0].Start,
	}
	nodes := map[string]bool{}
	for _, e := range entries {
		r.begin, r.end = min(r.begin, e.Start), max(r.end, e.End)
		nodes[e.Node] = true
		door := e.Door
		if e.Op == record.Ready {
			door = "readyz"
		} else {
			r.slots[e.Slot] = r.slots[e.Slot].with(e)
		}
		if r.statuses[door] == nil {
			r.statuses[door] = map[record.Status]int{}
		}
		r.statuses[door][e.Status]++
	}
	delete(nodes, record.AnyNode)
	r.nodes = slices.Sorted(maps.Keys(nodes))
	return r
}

func (r *Report) expect(rule Rule, e *record.Entry, holds bool) {
	r.Judged[rule]++
	if !holds {
		r.Breaches[rule] = append(r.Breaches[rule], e)
	}
}

// Clean says whether no rule was broken.
func (r *Report) Clean() bool { return len(r.Breaches) == 0 }

func byStart(a, b *record.Entry) int { return cmp.Compare(a.Start, b.Start) }
