package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/verdict-project/verdict/internal/store/iblt"
)

// A range of names is deleted in two steps. Each group's sums must lose the range's records, and the tables keep no
// sums of their own, since those would cost more than all the merges. So SumRange reads the range once, at leisure.
// Cut then subtracts those sums and deletes the tables, with one commit and without reading a record.
//
// A slot that was cut reads as new. So the caller must first see to it that no replica ever again writes a slot of the
// range, or answers for one.

// ErrRangeChanged says that a range may have been written since it was summed. Nothing was cut. Sum it again.
var ErrRangeChanged = errors.New("the range has changed since it was summed")

// Range is the sums of the records in a range of names, for each group. It must be closed.
type Range struct {
	// Records is how many there are in all groups.
	Records uint64

	store    *Store
	from, to string
	groups   []*Group
	parts    map[*Group]*rangePart
}

type rangePart struct {
	watch *watch
	count uint64
	sums  sums
}

// SumRange reads the records from one name up to, but not including, another. An empty end is no bound. It reads about
// pace bytes a second, or as fast as it can if pace is 0.
func (s *Store) SumRange(ctx context.Context, from, to string, pace int) (*Range, error) {
	if to != "" && to <= from {
		return nil, errors.New("a range must end after it begins")
	}
	r := &Range{store: s, from: from, to: to, groups: s.allGroups(), parts: map[*Group]*rangePart{}}
	p := &pacer{ctx: ctx, store: s, bytesPerSecond: pace}
	for _, g := range r.groups {
		part := &rangePart{watch: g.beginWatch(from, to), sums: newSums()}
		r.parts[g] = part
		err := g.readStretches(part.watch, p, func(*records, string) {}, func(slot string, value []byte) {
			part.sums.add(slot, value, decided, iblt.Digest{})
			part.count++
		})
		if errors.Is(err, errRestated) {
			err = fmt.Errorf("%w: %w", ErrRangeChanged, err)
		}
		if err != nil {
			r.Close()
			return nil, err
		}
		r.Records += part.count
	}
	return r, nil
}

// Close gives up the sums.
func (r *Range) Close() {
	for g, part := range r.parts {
		g.endWatch(part.watch)
	}
}

// Cut deletes the range's records from every group, or from none. Nearly all of their space is free when it returns,
// and the rest soon after. No cursor from before is honoured.
func (r *Range) Cut() error {
	s := r.store
	if err := s.Checkpoint(); err != nil { // so that all the records are in the tables
		return err
	}
	cut := func(save func([]byte) error) error { return s.tables.Cut(r.from, r.to, save) }
	return s.editTables(r.groups, cut, r.check, func(g *Group, totals *restatement) {
		part := r.parts[g]
		totals.count -= part.count
		totals.sums.minus(&part.sums)
		for _, slots := range []names{totals.sums.undecided, totals.conflicts} {
			maps.DeleteFunc(slots, func(slot string, _ struct{}) bool { return part.watch.covers(slot) })
		}
	})
}

// check returns ErrRangeChanged unless the sums still hold. The caller holds store.writing.
func (r *Range) check() error {
	changed := slices.ContainsFunc(r.store.allGroups(), func(g *Group) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.settle()
		if part := r.parts[g]; part != nil {
			return len(part.watch.edits) > 0 || g.floor != part.watch.floor
		}
		return g.count > 0
	})
	if changed {
		return ErrRangeChanged
	}
	return nil
}
