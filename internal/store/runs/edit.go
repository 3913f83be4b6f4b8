package runs

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/verdict-project/verdict/internal/core/wire"
)

// Each edit passes the next manifest to its function save, or to Options.Save if that is nil. Only once save has
// returned nil do readers see the change, and are tables deleted. Edits take turns, and keep their turn during save.
// So save must not wait for a lock that anybody holds while calling an edit.

// edit applies a change to a copy of the layout. The change may replace a run's fields, but not write to its files.
// It adds w's tables, if w is not nil, and may return false to change nothing after all.
func (s *Set) edit(w *Writer, save func([]byte) error, change func(*layout) bool) error {
	if w == nil {
		w = &Writer{finished: true}
	}
	if err := w.Finish(); err != nil {
		return err
	}
	if save == nil {
		save = s.opts.Save
	}
	old, err := s.commit(w, save, change)
	old.Release() // which may delete files, so the turn has been given up first
	return err
}

func (s *Set) commit(w *Writer, save func([]byte) error, change func(*layout) bool) (old *View, err error) {
	s.editing.take()
	defer s.editing.giveUp()
	old = s.View()
	next := layout{slices.Clone(old.stack), slices.Clone(old.base), old.deletions}
	if old.err != nil || !change(&next) {
		return old, old.err
	}
	next.removeEmptyRuns()
	w.offered = true
	if err := save(s.encodeManifest(&next)); err != nil {
		return old, err
	}
	w.tables, w.err = nil, ErrClosed
	for f := range old.files() { // no table is freed meanwhile, since old is in use
		f.dead.Store(true)
	}
	for f := range next.files() {
		f.dead.Store(false)
	}
	s.replaceView(s.newView(next))
	return old, nil
}

func (s *Set) replaceView(v *View) {
	s.mu.Lock()
	v, s.current = s.current, v
	s.replacements.Add(1)
	s.mu.Unlock()
	close(v.replaced)
	v.Release()
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// merging reports, for each run of the stack, whether it is the output or an input of a merge.
func (l *layout) merging() []bool {
	busy := make([]bool, len(l.stack))
	for i, r := range l.stack {
		for j := i; r.inputs > 0 && j <= i+r.inputs; j++ {
			busy[j] = true
		}
	}
	return busy
}

func (l *layout) removeEmptyRuns() {
	busy, kept := l.merging(), l.stack[:0]
	for i, r := range l.stack {
		if len(r.files) > 0 || busy[i] {
			kept = append(kept, r)
		}
	}
	l.stack, l.base = kept, slices.DeleteFunc(l.base, func(r run) bool { return len(r.files) == 0 })
}

// Add makes the writer's records the newest of their slots. After a failure of save it may be called again.
func (s *Set) Add(w *Writer, save func(manifest []byte) error) error {
	return s.edit(w, save, func(l *layout) bool {
		for _, t := range w.tables {
			l.stack = append(l.stack, run{files: []file{{table: t}}})
		}
		return true
	})
}

// Ingest puts the writer's records beneath all others. They are never merged, so each is written only once.
func (s *Set) Ingest(w *Writer, save func(manifest []byte) error) error {
	return s.edit(w, save, func(l *layout) bool {
		for _, t := range w.tables {
			if r := l.continuedBy(t); r != nil {
				r.files = append(slices.Clip(r.files), file{table: t})
			} else {
				l.base = append(l.base, run{files: []file{{table: t}}})
			}
		}
		return true
	})
}

// continuedBy returns the lowest base run of t's group, if both hold only that group and t's names come later.
func (l *layout) continuedBy(t *table) *run {
	single := func(t *table) bool { return t.groupOf(0) == t.groupOf(t.chunks()-1) }
	for i, r := range slices.Backward(l.base) {
		if last := &r.files[len(r.files)-1]; last.holds(t.groupOf(0)) {
			if single(t) && single(last.table) && last.last < t.first {
				return &l.base[i]
			}
			break
		}
	}
	return nil
}

// fate is what a deletion does to a file.
type fate int

const (
	untouched fate = iota
	masked         // some of its records are hidden from now on
	emptied
)

func (s *Set) delete(save func([]byte) error, apply func(*file) fate) error {
	return s.edit(nil, save, func(l *layout) bool {
		for r := range l.runs() {
			var kept []file
			for _, f := range r.files {
				fate := apply(&f)
				if fate != untouched {
					l.deletions++
				}
				if fate != emptied {
					kept = append(kept, f)
				}
			}
			r.files = kept
		}
		return true
	})
}

// DropGroup deletes a group's records, and writes only the manifest. Where the group shares a table with others, its
// space returns with the next merge, once a quarter of the table has been dropped, or once the disk runs short.
func (s *Set) DropGroup(group uint32, save func(manifest []byte) error) error {
	return s.delete(save, func(f *file) fate {
		if !f.holds(group) {
			return untouched
		}
		f.dropped = append(slices.Clip(f.dropped), group)
		if slices.Sort(f.dropped); f.liveBytes() == 0 {
			return emptied
		}
		return masked
	})
}

func appendNumbers[T int | int64 | uint32 | uint64](b []byte, numbers ...T) []byte {
	for _, n := range numbers {
		b = wire.AppendUint(b, uint64(n))
	}
	return b
}

func (s *Set) encodeManifest(l *layout) []byte {
	b := appendNumbers(wire.AppendWord(nil, s.seed), s.lastNumber.Load())
	for _, runs := range [][]run{l.stack, l.base} {
		b = appendNumbers(b, len(runs))
		for _, r := range runs {
			b = appendNumbers(wire.AppendString(b, r.from), r.level, r.inputs, len(r.files))
			for _, f := range r.files {
				b = appendNumbers(wire.AppendWord(appendNumbers(b, f.number), f.id), f.indexAt, f.size)
				b = appendNumbers(appendNumbers(b, len(f.dropped)), f.dropped...)
			}
		}
	}
	return wire.AppendWord(b, xxhash.Sum64(b))
}

func (s *Set) decodeManifest(b []byte, l *layout) error {
	end := len(b) - 8
	if end < 0 || order.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return damaged("the list of tables fails its checksum")
	}
	in := wire.NewReader(b[:end])
	s.seed = in.Word()
	s.lastNumber.Store(in.Uint())
	for _, runs := range []*[]run{&l.stack, &l.base} {
		for range in.Count() {
			r := run{from: in.Text(), level: int(in.Uint32()), inputs: int(in.Uint32())}
			for range in.Count() {
				f := file{table: s.newTable(in.Uint(), in.Word())}
				f.indexAt, f.size = int64(in.Uint32()), int64(in.Uint32())
				for range in.Count() {
					f.dropped = append(f.dropped, in.Uint32())
				}
				r.files = append(r.files, f)
			}
			*runs = append(*runs, r)
		}
	}
	if err := in.Finish(); err != nil {
		return damaged("the list of tables: %w", err)
	}
	return nil
}
