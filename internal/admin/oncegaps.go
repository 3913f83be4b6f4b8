package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// The clients' once keeps a log in the slots NAME/once/0, NAME/once/1 and so on, and takes onceLookahead undecided slots in
// a row for its end (docs/once.md). An export is no snapshot, so it may lack more than that, and hold a later record.
// An import therefore ends by offering a copy of a long log's last record to every sixteenth slot before it. If the
// file has only slot 40, then 24 and 8 get a copy. Where nothing is missing, each offer loses and changes nothing.
//
// A client reads no further than a result or a failure. So of the copies of such a record only the lowest that wins
// matters, and a log needs one more of them than it has real records. Any other record is read past, and its copies need no body.

const onceLookahead = 16

// BridgeKey is the key of every copy. With a colon in its key, a line states that it has no owner, which every cluster accepts.
const BridgeKey = "import:gap"

var onceSlot = regexp.MustCompile(`^(.+/once/)([1-9][0-9]{1,5})$`)

// LongLogs holds the last record of each log that is longer than onceLookahead, by the prefix of its slots.
type LongLogs map[string]lastRecord

type lastRecord struct {
	number int
	count  int // of the log's records from onceLookahead on, or more
	paxos.Record
}

func isOnceRecord(p paxos.Proposal) bool {
	return strings.HasPrefix(p.Value, "once/1 ") || strings.HasPrefix(p.Value, "once/2 ")
}

// Note takes any slot's record. A slot may come more than once.
func (logs LongLogs) Note(slot string, record paxos.Record) { logs.NoteEnd(slot, record, 1) }

// NoteEnd is Note for the last of so many records of a log.
func (logs LongLogs) NoteEnd(slot string, record paxos.Record, count int) {
	if isOnceRecord(record.Proposal) || record.Conflicted() && slices.ContainsFunc(record.Decisions(), isOnceRecord) {
		logs.add(slot, record, count)
	}
}

// logOf returns what the slots of a log have in common.
func logOf(slot string) string { return strings.TrimRight(slot, "0123456789") }

func (logs LongLogs) add(slot string, record paxos.Record, count int) {
	m := onceSlot.FindStringSubmatch(slot)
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
	onceOutcome = regexp.MustCompile(`^once/[12] (result|failure)\b`)
	onceHeading = regexp.MustCompile(`^.{0,128}\n?`) // the first line of any valid record
)

// bridges returns how many slots are offered a copy. The lowest may hold a real record that was not counted.
func (last lastRecord) bridges() int {
	if onceOutcome.MatchString(last.Proposal.Value) {
		return min(last.number/onceLookahead, last.count+2)
	}
	return last.number / onceLookahead
}

// Bridges yields the slots that are offered a copy. The copy of a conflict or a retired slot is empty, and makes the name invalid.
func (logs LongLogs) Bridges() iter.Seq2[string, paxos.Proposal] {
	return func(yield func(string, paxos.Proposal) bool) {
		for prefix, last := range logs {
			bridge := paxos.Proposal{Key: BridgeKey, Value: last.Proposal.Value}
			if !onceOutcome.MatchString(bridge.Value) {
				bridge.Value = onceHeading.FindString(bridge.Value)
			}
			for i := range last.bridges() {
				if !yield(prefix+strconv.Itoa(last.number%onceLookahead+i*onceLookahead), bridge) {
					return
				}
			}
		}
	}
}

func (logs LongLogs) note(d Decision) { logs.Note(d.Slot, paxos.Decision(d.Proposal)) }

// noteSkipped takes a line that an earlier import has dealt with, and that is not checked again.
func (logs LongLogs) noteSkipped(text []byte) {
	var d Decision
	mayBeOnce := bytes.Contains(text, []byte("/once/")) || bytes.Contains(text, []byte(`\/`)) || bytes.Contains(text, []byte(`\u`))
	if mayBeOnce && d.UnmarshalJSON(text) == nil {
		logs.note(d)
	}
}

// bridgeGaps must follow the file's last line, or a copy could take the slot of a real record. The cluster may hold more of a log than
// the file does. So a log all of whose offers lose gets twice as many, until one wins or they reach its end.
func (im Importer) bridgeGaps(ctx context.Context, logs LongLogs) error {
	lost := map[string]int{}
	im.Progress = func(_, _ int, result Imported) { // nearly every offer loses, and that is no conflict
		for _, slot := range result.Conflicts {
			lost[logOf(slot)]++
		}
	}
	for ; len(logs) > 0; clear(lost) {
		if err := im.offer(ctx, logs); err != nil {
			return err
		}
		for prefix, last := range logs {
			if offered := last.bridges(); lost[prefix] < offered || offered == last.number/onceLookahead {
				delete(logs, prefix)
			} else {
				last.count = 2 * offered
				logs[prefix] = last
			}
		}
	}
	return nil
}

func (im Importer) offer(ctx context.Context, logs LongLogs) error {
	sent, batch, size := window{Importer: im}, [][]byte(nil), 0
	for slot, proposal := range logs.Bridges() {
		line, err := json.Marshal(Decision{Slot: slot, Proposal: proposal})
		if err != nil {
			return err
		}
		if batch, size = append(batch, line), size+len(line)+1; len(batch) == MaxBatchDecisions || size >= MaxBatchBytes-maxLine {
			sent.add(ctx, batch, 0)
			batch, size = nil, 0
		}
		if err := sent.await(max(im.AtOnce-1, 0)); err != nil {
			return err
		}
	}
	if len(batch) > 0 {
		sent.add(ctx, batch, 0)
	}
	return sent.await(0)
}
