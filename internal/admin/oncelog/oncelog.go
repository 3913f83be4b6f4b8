// Package oncelog says where the gaps in a log of once need gap fillers.
//
// Package once keeps a log in the slots NAME/once/0, NAME/once/1 and so on, and takes onceLookahead undecided slots in
// a row for its end (docs/once.md). An export is no snapshot, so it may lack more than that, and hold a later record.
// An import therefore ends by offering a copy of a long log's last record to every sixteenth slot before it. If the
// file has only slot 40, then 24 and 8 get a copy. Where nothing is missing, each offer loses and changes nothing.
//
// A client reads no further than a result or a failure. So of the copies of such a record only the lowest that wins
// matters, and a log needs one more of them than it has real records. Any other record is read past, and its copies need no body.
package oncelog

import (
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/internal/core/once"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const onceLookahead = once.Lookahead

// GapFillerKey is the key of every copy. With a colon in its key, a line states that it has no owner, which every cluster accepts.
const GapFillerKey = "import:gap"

// Slot matches the slots of a log after the first, and gives their prefix and number.
var Slot = regexp.MustCompile(`^(.+/once/)([1-9][0-9]{1,5})$`)

// LongLogs holds the last record of each log that is longer than onceLookahead, by the prefix of its slots.
type LongLogs map[string]lastRecord

type lastRecord struct {
	number int
	count  int // of the log's records from onceLookahead on, or more
	paxos.Record
}

// IsRecord reports whether a value is one that once writes.
func IsRecord(p paxos.Proposal) bool {
	return strings.HasPrefix(p.Value, "once/1 ") || strings.HasPrefix(p.Value, "once/2 ")
}

// Note takes any slot's record. A slot may come more than once.
func (logs LongLogs) Note(slot string, record paxos.Record) { logs.NoteEnd(slot, record, 1) }

// NoteEnd is Note for the last of so many records of a log.
func (logs LongLogs) NoteEnd(slot string, record paxos.Record, count int) {
	if IsRecord(record.Proposal) || record.Conflicted() && slices.ContainsFunc(record.Decisions(), IsRecord) {
		logs.Add(slot, record, count)
	}
}

// Of returns what the slots of a log have in common.
func Of(slot string) string { return strings.TrimRight(slot, "0123456789") }

// Add is NoteEnd for a slot that is known to be in a log, whatever it holds.
func (logs LongLogs) Add(slot string, record paxos.Record, count int) {
	m := Slot.FindStringSubmatch(slot)
	if m == nil {
		return
	}
	n, _ := strconv.Atoi(m[2]) // it has six digits at most
	last := logs[m[1]]
	switch {
	case n < onceLookahead:
		return
	case n == last.number:
		last.Record = last.Merge(record)
	case n > last.number:
		last.number, last.Record = n, record
	}
	last.count += count
	logs[m[1]] = last
}

// Ends returns the last record of each log, and how many were noted of that log, both by the last record's slot.
func (logs LongLogs) Ends() (map[string]paxos.Record, map[string]int) {
	ends, counts := map[string]paxos.Record{}, map[string]int{}
	for prefix, last := range logs {
		slot := prefix + strconv.Itoa(last.number)
		ends[slot], counts[slot] = last.Record, last.count
	}
	return ends, counts
}

var (
	onceOutcome = regexp.MustCompile(`^once/[12] (result|failure|done)\b`)
	onceHeading = regexp.MustCompile(`^.{0,128}\n?`) // the first line of any valid record
)

// fillers returns how many slots are offered a copy. The lowest may hold a real record that was not counted.
func (last lastRecord) fillers() int {
	if onceOutcome.MatchString(last.Proposal.Value) {
		return min(last.number/onceLookahead, last.count+2)
	}
	return last.number / onceLookahead
}

// GapFillers yields the slots that are offered a copy. The copy of a conflict or a retired slot is empty, and makes the name invalid.
func (logs LongLogs) GapFillers() iter.Seq2[string, paxos.Proposal] {
	return func(yield func(string, paxos.Proposal) bool) {
		for prefix, last := range logs {
			filler := paxos.Proposal{Key: GapFillerKey, Value: last.Proposal.Value}
			if !onceOutcome.MatchString(filler.Value) {
				filler.Value = onceHeading.FindString(filler.Value)
			}
			for i := range last.fillers() {
				if !yield(prefix+strconv.Itoa(last.number%onceLookahead+i*onceLookahead), filler) {
					return
				}
			}
		}
	}
}

// NoteRetired must follow the last record. A log may end in a slot that was retired without the earlier ones, and of which only
// the marker is left. That slot, or one before it, is the marker's prefix: a span with a shorter one holds a slot that every client reads.
// A marker alone shows no log, since a name such as fee/once/2025 may have nothing to do with once. So the ends of
// which logs has no record are returned apart, with a count of 0. They are to be filled only if the cluster [HasBegun] their logs.
func (logs LongLogs) NoteRetired(spans []stream.Span) (doubtful LongLogs) {
	doubtful = LongLogs{}
	for _, span := range spans {
		if slot := span.Prefix; span.Contains(slot) && logs[Of(slot)].number == 0 {
			doubtful.Add(slot, paxos.Record{}, 0)
		} else if span.Contains(slot) {
			logs.Add(slot, paxos.Record{}, 1)
			if last := logs[Of(slot)]; slot == Of(slot)+strconv.Itoa(last.number) {
				last.Record = paxos.Record{} // a value that is to be erased is not copied
				logs[Of(slot)] = last
			}
		}
	}
	return doubtful
}

// NoteConflict takes a slot in which the cluster has something else. Its log gets no copy of a claim or a release, which may be of another history.
func (logs LongLogs) NoteConflict(slot string) {
	if !onceOutcome.MatchString(logs[Of(slot)].Proposal.Value) {
		delete(logs, Of(slot))
	}
}

// Held returns what a cluster holds in a slot.
type Held func(slot string) ([]paxos.Proposal, error)

// HasBegun reports whether one of a log's first sixteen slots has a record of once. The cluster is asked, since
// a tool that remembered every short log would need memory for each name.
func HasBegun(log string, held Held) (bool, error) {
	for n := range onceLookahead {
		if found, err := held(log + strconv.Itoa(n)); err != nil || slices.ContainsFunc(found, IsRecord) {
			return err == nil, err
		}
	}
	return false, nil
}

// KeepUnfilled takes how many offers to each log have lost. It keeps the logs that need more, and doubles their offers.
func (logs LongLogs) KeepUnfilled(lost map[string]int) {
	for prefix, last := range logs {
		if offered := last.fillers(); lost[prefix] < offered || offered == last.number/onceLookahead {
			delete(logs, prefix)
		} else {
			last.count = 2 * offered
			logs[prefix] = last
		}
	}
}
