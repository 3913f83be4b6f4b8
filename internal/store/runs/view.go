package runs

import (
	"iter"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/store/codec"
)

// span is the names from one up to, but not including, another. An empty end is no bound.
type span struct{ from, to string }

func (s span) endsAfter(slot string) bool { return s.to == "" || slot < s.to }

// file is a table, less the groups that have been dropped since it was written.
type file struct {
	*table
	dropped []uint32 // groups, in order
}

func (f *file) isDropped(group uint32) bool {
	_, found := slices.BinarySearch(f.dropped, group)
	return found
}

// extent returns the offsets of the blocks that can hold a group's names within a span. It decodes the index with r.
func (f *file) extent(group uint32, within span, r *records) (start, end int64) {
	start, end = f.section(group)
	if within.from > f.first {
		start, _ = f.locate(group, within.from, r)
	}
	if !within.endsAfter(f.last) {
		_, end = f.locate(group, within.to, r)
	}
	return start, end
}

func (f *file) holds(group uint32) bool {
	start, end := f.section(group)
	return start < end && !f.isDropped(group)
}

// liveBytes leaves out the groups that were dropped.
func (f *file) liveBytes() int64 {
	bytes := f.filterAt
	for _, group := range f.dropped {
		start, end := f.section(group)
		bytes -= end - start
	}
	return bytes
}

// run is files with separate ranges of names, in order. The slice is never changed.
type run struct {
	files []file
	// from hides the names before it, which a merge in progress has already moved.
	from string
	// level is the number of merges that the records have been through.
	level int
	// inputs is how many of the next newer runs are being merged into this one.
	inputs int
}

// seek returns the index of the first file that has the name or a later one.
func (r *run) seek(slot string) int {
	return sort.Search(len(r.files), func(i int) bool { return r.files[i].last >= slot })
}

func (r *run) bytes() (bytes int64) {
	for i := range r.files {
		bytes += r.files[i].size
	}
	return bytes
}

// layout is what a manifest describes.
type layout struct {
	stack []run // the oldest first
	base  []run // in the order of their arrival; an earlier one hides a later one
	// deletions counts the edits since Open that deleted records. A merge that overlaps one would bring them back.
	deletions int
}

// runs yields each run before those that it hides.
func (l *layout) runs() iter.Seq[*run] {
	return func(yield func(*run) bool) {
		for i := range slices.Backward(l.stack) {
			if !yield(&l.stack[i]) {
				return
			}
		}
		for i := range l.base {
			if !yield(&l.base[i]) {
				return
			}
		}
	}
}

// files yields the files in the order of runs.
func (l *layout) files() iter.Seq[*file] {
	return func(yield func(*file) bool) {
		for r := range l.runs() {
			for i := range r.files {
				if !yield(&r.files[i]) {
					return
				}
			}
		}
	}
}

// View is the records of a Set at one moment. Until it is released, no table that it shows is deleted.
type View struct {
	layout
	set      *Set
	ranges   ranges            // of the stack
	baseOf   map[uint32][]*run // the base runs that hold each group
	users    atomic.Int32
	replaced chan struct{}
	err      error // ErrClosed, or nil
}

func (s *Set) newView(l layout) *View {
	v := &View{layout: l, set: s, ranges: rangesOf(l.stack), baseOf: map[uint32][]*run{}, replaced: make(chan struct{})}
	v.users.Store(1)
	for f := range v.files() {
		f.views.Add(1)
	}
	for _, r := range v.stack[:v.narrowed()] {
		if r.bytes() >= narrowFiles*int64(s.opts.FileBytes) {
			for _, f := range r.files {
				f.halve.Store(f.isWide())
			}
		}
	}
	for i := range v.base {
		first := &v.base[i].files[0] // a base run is one file, or files of one group
		for group := range first.groups() {
			if !first.isDropped(group) {
				v.baseOf[group] = append(v.baseOf[group], &v.base[i])
			}
		}
	}
	return v
}

// View returns the present records. Release it soon.
func (s *Set) View() *View {
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.current.users.Add(1)
	return s.current
}

// Release ends the use of the view, and of its iterators.
func (v *View) Release() { v.release(nil) }

func (v *View) release(pause func()) {
	if v.users.Add(-1) > 0 {
		return
	}
	for f := range v.files() {
		if f.views.Add(-1) == 0 {
			f.free(pause)
		}
	}
}

// GroupBytes returns the size of each group's blocks. A slot counts in every table that has a record of it.
func (s *Set) GroupBytes() map[uint32]uint64 {
	v := s.View()
	defer v.Release()
	bytes := map[uint32]uint64{}
	for f := range v.files() {
		for group := range f.groups() {
			if start, end := f.section(group); !f.isDropped(group) {
				bytes[group] += uint64(end - start)
			}
		}
	}
	return bytes
}

// usualRuns is more than a look-up usually has to ask.
const usualRuns = 48

// covering appends the files whose ranges of names include a slot, the newest first.
func (v *View) covering(files []*file, group uint32, slot string) []*file {
	files = v.ranges.appendFiles(files, slot)
	for _, r := range v.baseOf[group] {
		if i := r.seek(slot); i < len(r.files) {
			files = append(files, &r.files[i])
		}
	}
	return files
}

// mayHold follows the aim of a probe at the file's filter.
func (f *file) mayHold(p *probe, group uint32, slot string) bool {
	return p.passed() && slot >= f.first && f.holds(group)
}

// candidates appends the files that may hold a slot, the newest first. The caller holds set.mu.
func (v *View) candidates(files []*file, group uint32, slot string) []*file {
	files = v.covering(files, group, slot)
	var probes [24]probe
	hash, passed := v.set.hash(group, codec.BytesOf(slot)), files[:0]
	for from := 0; from < len(files); from += len(probes) {
		some := files[from:min(from+len(probes), len(files))]
		for i, f := range some {
			f.filter.choose(&probes[i], hash)
		}
		for i := range some {
			probes[i].aim()
		}
		for i, f := range some {
			if f.mayHold(&probes[i], group, slot) {
				passed = append(passed, f)
			}
		}
	}
	return passed
}

// MayContain returns false only if there is no record of the slot. It never waits for the disk.
func (s *Set) MayContain(group uint32, slot string) bool {
	var files [usualRuns]*file
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.current.err != nil || len(s.current.candidates(files[:0], group, slot)) > 0
}

// Get is [View.Get] for the present records.
func (s *Set) Get(group uint32, slot string, read func(value []byte) error) error {
	v := s.View()
	defer v.Release()
	return v.Get(group, slot, read)
}

var spareReaders = sync.Pool{New: func() any { return new(blockReader) }}

// Get calls read with the slot's newest value, if it has one. The value is valid until read returns.
func (v *View) Get(group uint32, slot string, read func(value []byte) error) error {
	var room [usualRuns]*file
	v.set.mu.RLock()
	files := v.candidates(room[:0], group, slot)
	v.set.mu.RUnlock()
	r := spareReaders.Get().(*blockReader)
	defer spareReaders.Put(r)
	for _, f := range files {
		start, end := f.locate(group, slot, &r.records)
		if start < end {
			v.set.reads.Add(1)
		}
		for r.open(f.table, group, start, end, end-start); r.next() && string(r.slot) <= slot; {
			if string(r.slot) == slot {
				return read(r.value)
			}
		}
		if r.err != nil {
			return r.err
		}
	}
	return v.err
}
