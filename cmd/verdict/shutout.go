package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/node/retention"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

// shutOut counts the decisions that read as retired only because an earlier import ended a retention step of release 0.2.0 without them.
// It takes one batch at a time, and changes nothing that the import does.
type shutOut struct {
	cluster *admin.Client
	keys    admin.Keys
	// sealed and retired count them by how the step was ended here.
	sealed, retired int
	hasStep         atomic.Bool // the file has such a step too, so its decisions have outlived that
}

func (s *shutOut) note(n admin.Note) {
	if span := cmp.Or(n.Retired, n.Sealed); span != nil && span.IsLoose() {
		s.hasStep.Store(true)
	}
}

func (s *shutOut) count() int {
	if s.hasStep.Load() {
		return s.sealed + s.retired
	}
	return s.sealed
}

// send imports a batch. A node says only how many of its slots are retired, so those in question are sent again by themselves.
func (s *shutOut) send(ctx context.Context, batch []byte) (admin.Imported, error) {
	result, err := s.cluster.Import(ctx, batch, s.keys)
	if err != nil || result.Retired == 0 {
		return result, err
	}
	undated, err := undatedLines(batch)
	if err != nil || len(undated) == 0 {
		return result, err
	}
	read, err := s.cluster.Books(ctx)
	if err != nil {
		return result, err
	}
	retirements, seals := retention.Contents(read).Retirements(), retention.Contents(read).Seals()
	again := map[*int][][]byte{}
	for slot, line := range undated {
		loosely := func(span stream.Span) bool { return span.IsLoose() && span.Contains(slot) }
		switch {
		case slices.ContainsFunc(retirements, func(span stream.Span) bool { return span.Strict().Contains(slot) }):
		case slices.ContainsFunc(retirements, loosely):
			again[&s.retired] = append(again[&s.retired], line)
		case slices.ContainsFunc(seals, loosely):
			again[&s.sealed] = append(again[&s.sealed], line)
		}
	}
	for count, lines := range again {
		part, err := s.cluster.Import(ctx, fmt.Appendf(nil, "[%s]", bytes.Join(lines, []byte(","))), s.keys)
		if err != nil {
			return result, err
		}
		*count += part.Retired
	}
	return result, nil
}

// undatedLines returns, by slot, the lines of a batch in whose names a date runs on into a word.
func undatedLines(batch []byte) (map[string][]byte, error) {
	var lines []json.RawMessage
	if err := json.Unmarshal(batch, &lines); err != nil {
		return nil, err
	}
	undated := map[string][]byte{}
	for _, line := range lines {
		var d admin.Decision
		if err := d.UnmarshalJSON(line); err != nil {
			return nil, err
		} else if stream.MayBeHalfRetired(d.Slot) {
			undated[d.Slot] = line
		}
	}
	return undated, nil
}
