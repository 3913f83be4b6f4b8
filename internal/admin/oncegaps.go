package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"

	"github.com/verdict-project/verdict/internal/admin/oncelog"
	"github.com/verdict-project/verdict/internal/core/paxos"
)

// An import offers the gap fillers of package oncelog.

// noteSkippedLog takes a line that an earlier import has dealt with, and that is not checked again.
func noteSkippedLog(logs oncelog.LongLogs, text []byte) {
	var d Decision
	mayBeOnce := bytes.Contains(text, []byte("/once/")) || bytes.Contains(text, []byte(`\/`)) || bytes.Contains(text, []byte(`\u`))
	if mayBeOnce && d.UnmarshalJSON(text) == nil {
		logs.Note(d.Slot, paxos.Decision(d.Proposal))
	}
}

// endLogs names the logs of a plan whose decisions are all in the cluster, or fills their gaps.
func (im Importer) endLogs(ctx context.Context, plan *importPlan) error {
	doubtful := plan.logs.NoteRetired(plan.retired)
	if im.NameLogs != nil {
		maps.Copy(plan.logs, doubtful)
		return im.NameLogs(ctx, plan.logs)
	}
	for log, end := range doubtful {
		if begun, err := oncelog.HasBegun(log, im.Held(ctx)); err != nil {
			return err
		} else if begun {
			plan.logs[log] = end
		}
	}
	return im.fillGaps(ctx, plan.logs)
}

// fillGaps must follow the file's last line, or a copy could take the slot of a real record. The cluster may hold more of a log than
// the file does. So a log all of whose offers lose gets twice as many, until one wins or they reach its end.
func (im Importer) fillGaps(ctx context.Context, logs oncelog.LongLogs) error {
	lost := map[string]int{}
	im.Progress = func(_, _ int, result Imported) { // nearly every offer loses, and that is no conflict
		for _, slot := range result.Conflicts {
			lost[oncelog.Of(slot)]++
		}
	}
	for ; len(logs) > 0; clear(lost) {
		if err := im.offer(ctx, logs); err != nil {
			return err
		}
		logs.KeepUnfilled(lost)
	}
	return nil
}

func (im Importer) offer(ctx context.Context, logs oncelog.LongLogs) error {
	sent, batch, size := window{Importer: im}, [][]byte(nil), 0
	for slot, proposal := range logs.GapFillers() {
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
