// Package silence says when the owner of a run or the holder of a term has been silent for its lease. journal/silence.md has the design.
//
//   - silence.go: the rule
//   - memory.go: what one node keeps of the beats
//   - sightings.go: how long ago a claim was made
//
// An owner has a heartbeat, and gives each thing that it holds a number. A beat lists numbers, and goes to the nodes of one group, its
// keepers. It writes nothing, and is answered once a majority of them has it.
//
// The rule: a number is silent if a majority of the keepers had not heard of it for the whole limit when the question was put.
// One of those has heard each answered beat. So at that moment the lease from every answered beat had run out.
//
// A keeper reports a length of time by its own clock, which need only run at about the right speed. One that has forgotten
// something counts from a later moment, and never from an earlier one.
package silence

import (
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Duration is a length of time, in nanoseconds.
type Duration int64

// Millisecond is the unit in which leases are stored.
const Millisecond Duration = 1_000_000

// Time is a reading of one process's clock, which never jumps. It means nothing to another process, and is never sent or stored.
type Time int64

// Since returns the time from an earlier reading of the same clock.
func (t Time) Since(earlier Time) Duration { return Duration(t - earlier) }

// Report is what one keeper says of a number.
type Report struct {
	// Silent is a time, up to now, in which no beat with the number has come.
	Silent Duration
	// Heard says that one came just before that. Otherwise the keeper does not know.
	Heard bool
}

// Poll collects the keepers' reports. It begins with its exported fields.
type Poll struct {
	Keepers int
	Limit   Duration

	silences []Duration // in order
	reached  int        // how many of those reach the limit
	latest   Report     // of those that have heard a beat
}

// Add takes the report of one more keeper.
func (p *Poll) Add(r Report) {
	i, _ := slices.BinarySearch(p.silences, r.Silent)
	if p.silences = slices.Insert(p.silences, i, r.Silent); r.Silent >= p.Limit {
		p.reached++
	}
	if r.Heard && (!p.latest.Heard || r.Silent < p.latest.Silent) {
		p.latest = r
	}
}

// Enough reports whether there is a [Poll.Finding]. Any majority gives one, even if it disagrees: the owner then lives.
func (p *Poll) Enough() bool { return len(p.silences) >= paxos.Majority(p.Keepers) }

// Settled reports whether it is no use to wait for the other keepers. Until then they may outvote one that has just restarted.
func (p *Poll) Settled() bool {
	return max(p.reached, len(p.silences)-p.reached) >= paxos.Majority(p.Keepers)
}

// Finding is the result of a Poll.
type Finding struct {
	// Left is how much longer the silence must last. It is 0 if the number is silent.
	Left Duration
	// LastBeat is the latest one that any keeper remembers.
	LastBeat Report
}

// Finding needs [Poll.Enough], and the time since the question was put. The keepers report at different moments, between which
// beats may reach a different majority each time. So only the part of a silence before the question counts.
func (p *Poll) Finding(took Duration) Finding {
	common := p.silences[len(p.silences)-paxos.Majority(p.Keepers)] - took
	return Finding{Left: max(p.Limit-common, 0), LastBeat: p.latest}
}
