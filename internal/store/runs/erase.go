package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/failstop"
)

// Bounds is the names from one up to, but not including, another. An empty To is no bound.
type Bounds struct{ From, To string }

// Has reports whether a name lies within the bounds.
func (b Bounds) Has(slot string) bool { return slot >= b.From && (b.To == "" || slot < b.To) }

// Names is a set of slots.
type Names interface {
	Covers(slot string) bool
	// CoversAll is true only if the set has first, last and every name between them.
	CoversAll(first, last string) bool
}

// Erasure says which records no file is to hold any longer. Readers see each of them until its table is gone, and may
// meanwhile see an older record of its slot. So the caller must already ignore those slots.
type Erasure struct {
	// Within holds all the records. What dropped groups have left in there goes too.
	Within []Bounds
	Groups map[uint32]Names
	// Pause is called after every fraction of a millisecond of work.
	Pause func()
}

const (
	// A file system frees a table's blocks in its journal, which the log's syncs wait for. So tables are deleted
	// dropBytes at a time, and at no more than dropBytesPerSecond.
	dropBytes          = 32 << 20
	dropBytesPerSecond = 1 << 30
	// passedRecords take about as long to pass over as writeBytes to write.
	passedRecords = 4096
)

// Erase deletes the tables that hold nothing but such records, unread. It then rewrites the others that hold any: for a
// range of names the two at each run's edges, and for one slot those that have its record. Merges go on between two
// tables, and leave the records out too. After ErrFull or a crash it may be called again. One call runs at a time.
func (s *Set) Erase(ctx context.Context, e *Erasure) error {
	s.setErasure(e)
	defer s.setErasure(nil)
	last := s.LastNumber()
	for dropped := int64(1); dropped > 0; {
		var err error
		if dropped, err = s.dropSome(ctx, e); err != nil {
			return err
		}
		time.Sleep(time.Duration(dropped) * time.Second / dropBytesPerSecond)
	}
	var full error // a table that has no room is passed over, since the others may make some
	for clean := uint64(0); clean < last; {
		var err error
		if clean, err = s.rewriteNext(ctx, e, clean, last); errors.Is(err, errNoRoom) {
			full = err
		} else if err != nil {
			return err
		}
	}
	return full
}

var errNoRoom = fmt.Errorf("%w: there is no room to rewrite a table", failstop.ErrFull)

func (s *Set) setErasure(e *Erasure) {
	s.working.take()
	defer s.working.giveUp()
	s.erasure = e
}

// of returns the group's slots, or nil. A nil Erasure has none.
func (e *Erasure) of(group uint32) Names {
	if e == nil {
		return nil
	}
	return e.Groups[group]
}

func (f *file) overlaps(b Bounds) bool { return f.last >= b.From && b.Has(max(f.first, b.From)) }

// empties reports whether a file's index shows that all its records are to go.
func (e *Erasure) empties(f *file) bool {
	if !slices.ContainsFunc(e.Within, f.overlaps) {
		return false
	}
	for group := range f.groups() {
		if names := e.of(group); !f.isDropped(group) && (names == nil || !names.CoversAll(f.first, f.last)) {
			return false
		}
	}
	return true
}

func (s *Set) dropSome(ctx context.Context, e *Erasure) (bytes int64, err error) {
	s.working.take() // or the step in progress would be thrown away
	defer s.working.giveUp()
	v, doomed := s.View(), map[*table]bool{}
	defer v.Release() // so that the files are deleted here, and not by a look-up
	for f := range v.files() {
		if bytes < dropBytes && e.empties(f) {
			doomed[f.table], bytes = true, bytes+f.size
		}
	}
	if len(doomed) == 0 || ctx.Err() != nil {
		return 0, ctx.Err()
	}
	return bytes, s.delete(nil, func(f *file) fate {
		if doomed[f.table] {
			return emptied
		}
		return untouched
	})
}

// rewriteNext looks at one table with a number after clean, and returns the number up to which tables are clean now.
func (s *Set) rewriteNext(ctx context.Context, e *Erasure, clean, last uint64) (uint64, error) {
	s.working.take()
	defer s.working.giveUp()
	v := s.View()
	defer v.Release()
	var in *run
	at, number := 0, last+1
	for r := range v.runs() {
		for i := range r.files {
			if f := &r.files[i]; clean < f.number && f.number < number && slices.ContainsFunc(e.Within, f.overlaps) {
				in, at, number = r, i, f.number
			}
		}
	}
	if in == nil {
		return last, v.err
	}
	f := &in.files[at]
	if found, err := e.findsAnyIn(f); err != nil {
		return clean, err
	} else if !found {
		return number, ctx.Err()
	}
	if free := s.freeBytes(); f.size >= free {
		if left, err := e.leavesOf(f, in.from); err != nil {
			return clean, err
		} else if left >= free {
			return number, cmp.Or(ctx.Err(), errNoRoom)
		}
	}
	rewrite := rewriteOf(in, at)
	rewrite.deletes = true
	return clean, v.take(ctx, rewrite, e.Pause) // which may be thrown away, and then the table comes again
}

// leavesOf reads a file, and returns at least the size that it has once it is written again from some name on.
func (e *Erasure) leavesOf(f *file, from string) (int64, error) {
	var r blockReader
	bytes := f.size - f.filterAt
	for group := range f.groups() {
		names := e.of(group)
		start, end := f.section(group)
		for r.open(f.table, group, start, end, longestRead); !f.isDropped(group) && r.next(); {
			if slot := codec.TextOf(r.slot); slot >= from && (names == nil || !names.Covers(slot)) {
				bytes += int64(len(slot) + len(r.value) + 2*headerBytes)
			}
		}
		if e.Pause(); r.err != nil {
			return 0, r.err
		}
	}
	return bytes, nil
}

// findsAnyIn reads a file within the bounds, including the records that no reader sees.
func (e *Erasure) findsAnyIn(f *file) (bool, error) {
	var r blockReader
	read := 0
	for _, b := range e.Within {
		if !f.overlaps(b) {
			continue
		}
		for group := range f.groups() {
			names, dropped := e.of(group), f.isDropped(group)
			if names == nil && !dropped {
				continue
			}
			start, end := f.extent(group, span{b.From, b.To}, &r.records)
			for r.open(f.table, group, start, end, firstRead); r.next(); {
				if slot := codec.TextOf(r.slot); b.Has(slot) && (dropped || names.Covers(slot)) {
					return true, nil
				}
				if read++; read%passedRecords == 0 {
					e.Pause()
				}
			}
			if dropped && errors.Is(r.err, failstop.ErrDamaged) {
				return true, nil // see hollow.go
			} else if r.err != nil {
				return false, r.err
			}
		}
	}
	return false, nil
}

// Measure returns about how many records a group has within some bounds, and their bytes. It reads only the indexes,
// which are in memory, and may be out by a block for each run.
func (s *Set) Measure(group uint32, b Bounds) (count, bytes int64) {
	v := s.View()
	defer v.Release()
	var scratch records
	add := func(r *run) {
		within := span{max(b.From, r.from), b.To}
		for i := r.seek(within.from); i < len(r.files) && within.endsAfter(max(r.files[i].first, within.from)); i++ {
			if f := &r.files[i]; f.holds(group) {
				start, end := f.extent(group, within, &scratch)
				// On average, half of each block at a bound lies beyond it.
				size := 2 * (end - start)
				if from, to := f.locate(group, within.from, &scratch); within.from > f.first {
					size -= to - from
				}
				if from, to := f.locate(group, within.to, &scratch); !within.endsAfter(f.last) {
					size -= to - from
				}
				count, bytes = count+size/2*f.records/f.filterAt, bytes+size/2
			}
		}
	}
	for i := range v.stack {
		add(&v.stack[i])
	}
	for _, r := range v.baseOf[group] {
		add(r)
	}
	return count, bytes
}
