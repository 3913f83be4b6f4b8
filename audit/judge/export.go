package judge

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/verdict-project/verdict/audit/record"
)

// Export holds the output of `verdict export`, which began at the given time, against the record.
// Its lines about slots that the record never asked for are left out.
func (r *Report) Export(export io.Reader, began time.Duration) error {
	seen := map[string]bool{}
	for lines := json.NewDecoder(export); lines.More(); {
		var line struct{ Slot, Key, Value string }
		if err := lines.Decode(&line); err != nil {
			return fmt.Errorf("the export: %w", err)
		}
		s := r.slots[line.Slot]
		if s == nil {
			continue
		}
		e := &record.Entry{Start: began, End: began, Door: "export", Call: record.Call{Slot: line.Slot, Key: line.Key, Value: line.Value}}
		r.expect(Exported, e, !seen[line.Slot] && s.agreesWith(line.Key, line.Value))
		seen[line.Slot] = true
	}
	for name, s := range r.slots {
		if s.told != nil && s.told.End < began && !seen[name] {
			r.expect(Exported, s.told, false)
		}
	}
	return nil
}

// agreesWith allows for the identity that precedes a key over TLS.
func (s *slot) agreesWith(key, value string) bool {
	if s.told == nil {
		return slices.ContainsFunc(s.proposals, func(p *record.Entry) bool { return p.Value == value })
	}
	return value == s.told.Body &&
		(s.winner == nil || s.winner.Key == "" || key == s.winner.Key || strings.HasSuffix(key, ":"+s.winner.Key))
}
