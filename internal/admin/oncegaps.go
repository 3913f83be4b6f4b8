package admin

import (
	"context"
	"encoding/json"
	"regexp"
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

// longLogs holds the last record of each log that is longer than onceLookahead, by the prefix of its slots.
type longLogs map[string]lastRecord

type lastRecord struct {
	number int
	value  string
}

func (logs longLogs) note(d Decision) {
	if !strings.HasPrefix(d.Value, "once/1 ") && !strings.HasPrefix(d.Value, "once/2 ") {
		return
	}
	if m := onceSlot.FindStringSubmatch(d.Slot); m != nil {
		if n, err := strconv.Atoi(m[2]); err == nil && n >= onceLookahead && n > logs[m[1]].number {
			logs[m[1]] = lastRecord{n, d.Value}
		}
	}
}

// noteSkipped takes a line that an earlier import has dealt with, and that is not checked again.
func (logs longLogs) noteSkipped(text []byte) {
	var d Decision
	if d.UnmarshalJSON(text) == nil {
		logs.note(d)
	}
}

// bridgeGaps must follow the file's last line, or a copy could take the slot of a real record.
func (im Importer) bridgeGaps(ctx context.Context, logs longLogs) error {
	for prefix, last := range logs {
		for n := last.number - onceLookahead; n >= 0; n -= onceLookahead {
			// With a colon in its key, the line states that it has no owner, which every cluster accepts.
			batch, err := json.Marshal([]Decision{{Slot: prefix + strconv.Itoa(n), Proposal: paxos.Proposal{Key: "import:gap", Value: last.value}}})
			if err != nil {
				return err
			}
			if _, err := im.Send(ctx, batch); err != nil {
				return err
			}
		}
	}
	return nil
}
