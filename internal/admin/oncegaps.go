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

const onceLookahead = 16

var onceSlot = regexp.MustCompile(`^(.+/once/)([1-9][0-9]{1,5})$`)

// LongLogs holds the last record of each log that is longer than onceLookahead, by the prefix of its slots.
type LongLogs map[string]lastRecord

type lastRecord struct {
	number int
	paxos.Record
}

func isOnceRecord(p paxos.Proposal) bool {
	return strings.HasPrefix(p.Value, "once/1 ") || strings.HasPrefix(p.Value, "once/2 ")
}

// Note takes any slot's record. A slot may come more than once.
func (logs LongLogs) Note(slot string, record paxos.Record) {
	if !isOnceRecord(record.Proposal) && !(record.Conflicted() && slices.ContainsFunc(record.Decisions(), isOnceRecord)) {
		return
	}
	m := onceSlot.FindStringSubmatch(slot)
	if m == nil {
		return
	}
	n, _ := strconv.Atoi(m[2]) // it has six digits at most
	switch last := logs[m[1]]; {
	case n == last.number:
		logs[m[1]] = lastRecord{n, last.Merge(record)}
	case n > last.number && n >= onceLookahead:
		logs[m[1]] = lastRecord{n, record}
	}
}

// Ends returns the last record of each log, by its slot.
func (logs LongLogs) Ends() map[string]paxos.Record {
	ends := map[string]paxos.Record{}
	for prefix, last := range logs {
		ends[prefix+strconv.Itoa(last.number)] = last.Record
	}
	return ends
}

// Bridges yields the slots that are offered a copy. The copy of a conflict is empty, and makes the name invalid.
func (logs LongLogs) Bridges() iter.Seq2[string, paxos.Proposal] {
	return func(yield func(string, paxos.Proposal) bool) {
		for prefix, last := range logs {
			for n := last.number - onceLookahead; n >= 0; n -= onceLookahead {
				// With a colon in its key, a line states that it has no owner, which every cluster accepts.
				if !yield(prefix+strconv.Itoa(n), paxos.Proposal{Key: "import:gap", Value: last.Proposal.Value}) {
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

// bridgeGaps must follow the file's last line, or a copy could take the slot of a real record.
func (im Importer) bridgeGaps(ctx context.Context, logs LongLogs) error {
	im.Progress = func(int, int, Imported) {} // nearly every offer loses, and that is no conflict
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
