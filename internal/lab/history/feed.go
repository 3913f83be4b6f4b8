package history

import (
	"fmt"
	"slices"
	"sort"
	"time"
)

// Feed is what one consumer was given, from the beginning of a feed and over all its connections. It is not safe for concurrent use.
type Feed struct {
	history *History
	watches func(slot string) bool
	given   map[string][]delivery // the first of each value
	retired []retirement
	claims  []claim // each later than the last
	events  int
}

type delivery struct {
	event int
	at    time.Duration
	value digest
}

type retirement struct {
	event  int
	covers func(slot string) bool
}

type claim struct {
	event int
	upTo  time.Duration
}

// NewFeed begins the record of a consumer that watches some slots.
func (h *History) NewFeed(watches func(slot string) bool) *Feed {
	return &Feed{history: h, watches: watches, given: map[string][]delivery{}}
}

// Decided records a decision that the consumer has just been given.
func (f *Feed) Decided(slot string, value []byte) {
	f.events++
	d := delivery{f.events, time.Since(f.history.origin), digestOf(value)}
	if !slices.ContainsFunc(f.given[slot], func(earlier delivery) bool { return earlier.value == d.value }) {
		f.given[slot] = append(f.given[slot], d)
	}
}

// Retired records a marker, which stands in for the decisions that it covers.
func (f *Feed) Retired(covers func(slot string) bool) {
	f.events++
	f.retired = append(f.retired, retirement{f.events, covers})
}

// Complete records the claim that every decision from before some time has been given.
func (f *Feed) Complete(upTo time.Time) {
	c := claim{f.events, upTo.Sub(f.history.origin)}
	if len(f.claims) == 0 || c.upTo > f.claims[len(f.claims)-1].upTo {
		f.claims = append(f.claims, c)
	}
}

// Check judges the feed against the requests.
func (f *Feed) Check(found Findings) {
	judge := func(slot string, at time.Duration, wrong string) {
		if wrong == "" {
			found.Kept(Fed)
		} else {
			found.Broke(Fed, Breach{At: at, Slot: slot, What: wrong + ", with these requests:\n" + story(f.history.slots[slot])})
		}
	}
	for slot, given := range f.given {
		judge(slot, given[0].at, f.wrongIn(slot, given))
	}
	for slot, ops := range f.history.slots {
		first, told := firstTold(ops)
		i := sort.Search(len(f.claims), func(i int) bool { return f.claims[i].upTo > first.end })
		if told && f.watches(slot) && i < len(f.claims) && !f.gaveBy(slot, f.claims[i].event) {
			judge(slot, f.claims[i].upTo, fmt.Sprintf("the feed was called complete up to %.4fs without the slot", f.claims[i].upTo.Seconds()))
		}
	}
}

func (f *Feed) wrongIn(slot string, given []delivery) string {
	ops, d := f.history.slots[slot], given[0]
	switch {
	case !f.watches(slot):
		return "the feed has a slot that is not watched"
	case len(given) > 1 || slices.ContainsFunc(ops, func(o op) bool { return o.told() && o.answer != d.value }):
		return fmt.Sprintf("the feed has %v, which is not the one decision", given[len(given)-1].value)
	case !slices.ContainsFunc(ops, func(o op) bool { return o.proposal.value == d.value }):
		return fmt.Sprintf("the feed has %v, which nobody proposed", d.value)
	case slices.ContainsFunc(ops, func(o op) bool { return o.outcome == Sealed || o.outcome == Undecided && o.start > d.at }):
		return fmt.Sprintf("the feed had the slot at %.4fs, when it was not decided", d.at.Seconds())
	}
	return ""
}

func (f *Feed) gaveBy(slot string, event int) bool {
	if given := f.given[slot]; len(given) > 0 && given[0].event <= event {
		return true
	}
	return f.history.fateOf(slot).mayRetire != never &&
		slices.ContainsFunc(f.retired, func(r retirement) bool { return r.event <= event && r.covers(slot) })
}
