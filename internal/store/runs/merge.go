package runs

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/codec"
)

// A merge goes through the names in order, one output table at a time. After each table it saves a manifest in which
// the output has that range of names, and the inputs no longer do. So it frees input files as it goes, needs room for
// only a few tables, lets a more urgent merge pass, and goes on where it was after a restart.

// step writes one table.
type step struct {
	inputs  []run // the oldest first
	bytes   int64 // the size to aim for; 0 takes all of the inputs
	narrow  bool
	begins  bool // it is the first of a merge
	deletes bool // it is part of an erasure
	// apply puts the output, which may be empty, in the place of the inputs' names before upTo; "" stands for all.
	apply func(l *layout, output []file, upTo string)
}

// fanIn is how many runs of a level are merged into one. More would write each record less often, and leave more runs
// to ask. The large runs are kept fewer, so that nearly all records are in the narrowRuns.
func fanIn(level int) int {
	if level < 2 {
		return smallFanIn
	}
	return largeFanIn
}

const (
	smallFanIn = 8
	largeFanIn = 4
)

// debtOf counts the runs of a level beyond those that one merge takes.
func (l *layout) debtOf(level int) int {
	debt := -fanIn(level)
	for i := range l.stack {
		if l.stack[i].level == level {
			debt++
		}
	}
	return max(0, debt)
}

// debt says how far all merges are behind.
func (l *layout) debt() (debt int) {
	for level := 0; len(l.stack) > 0 && level <= l.stack[0].level; level++ {
		debt += l.debtOf(level)
	}
	return debt
}

// droppedBytes returns the room that dropped groups still take.
func (l *layout) droppedBytes() (bytes int64) {
	for f := range l.files() {
		bytes += f.filterAt - f.liveBytes()
	}
	return bytes
}

// nextRewrite returns a step that frees dropped groups from a table and fits into the disk's free bytes, or nil. They
// are worth writing three times their size for, or more if room is short.
func (v *View) nextRewrite(free int64) *step {
	short := v.droppedBytes() > free/4
	for r := range v.runs() {
		for i, f := range r.files {
			dead := f.filterAt - f.liveBytes()
			if worthwhile := 4*dead >= f.filterAt || short && dead > 0; worthwhile && f.size-dead < free {
				return rewriteOf(r, i)
			}
		}
	}
	return nil
}

// rewriteOf returns the step that writes one of a run's files again.
func rewriteOf(r *run, i int) *step {
	f := r.files[i]
	return &step{inputs: []run{{files: r.files[i : i+1], from: r.from}}, narrow: !f.isWide(), apply: func(l *layout, output []file, _ string) {
		for r := range l.runs() {
			if i < len(r.files) && r.files[i].table == f.table {
				r.files = slices.Concat(r.files[:i], output, r.files[i+1:])
			}
		}
	}}
}

// nextMerge returns a step of a merge that is due or in progress, or nil. The level with the most debt goes first, and of
// equal ones that with the smallest runs.
func (v *View) nextMerge() (next *step) {
	busy, level, most := v.merging(), -1, 0
	for i, r := range v.stack {
		merged, firstInput, end := r, i+1, i+fanIn(r.level)
		if r.inputs == 0 {
			if r.level == level || end > len(v.stack) || v.stack[end-1].level != r.level || slices.Contains(busy[i:end], true) {
				continue
			}
			merged, firstInput = run{level: r.level + 1, inputs: end - i}, i
		}
		if level = v.stack[firstInput].level; v.debtOf(level) >= most {
			next, most = v.mergeStep(i, merged, firstInput), v.debtOf(level)
		}
	}
	if next != nil {
		return next
	}
	// Each run without filters costs a new slot a read, so two of them are merged unless their sizes are far apart.
	beyond := v.beyondBudget()
	for i := 1; i < len(v.stack); i++ {
		older, newer := &v.stack[i-1], &v.stack[i]
		if beyond[newer.files[len(newer.files)/2].table] && 8*newer.bytes() >= older.bytes() {
			next = v.mergeStep(i-1, run{level: older.level, inputs: 2}, i-1)
		}
	}
	return next
}

// mergeStep returns the next step of the merge whose output is, or will be, at an index of the stack.
func (v *View) mergeStep(at int, merged run, firstInput int) *step {
	end, fileBytes := firstInput+merged.inputs, int64(v.set.opts.FileBytes)
	s := &step{inputs: v.stack[firstInput:end], bytes: fileBytes, begins: at == firstInput}
	total := merged.bytes()
	for i := range s.inputs {
		total += s.inputs[i].bytes()
	}
	if s.narrow = at < v.narrowed() && total >= narrowFiles*fileBytes; total >= 32*fileBytes {
		s.bytes *= 2
	}
	s.apply = func(l *layout, output []file, upTo string) {
		merged.files = slices.Concat(merged.files, output)
		runs := []run{merged}
		if upTo == "" {
			runs[0].inputs = 0
		}
		for _, r := range s.inputs[:runs[0].inputs] {
			r.files, r.from = r.files[r.seek(upTo):], upTo
			runs = append(runs, r)
		}
		l.stack = slices.Replace(l.stack, at, end, runs...)
	}
	return s
}

// chooseEnd returns the name before which the inputs have about s.bytes, or "" if they have little more in all.
func (s *step) chooseEnd() (string, error) {
	type sample struct {
		name  string
		bytes int64 // that it stands for
	}
	var samples []sample
	var total int64
	for _, r := range s.inputs {
		for i, before := 0, total; i < len(r.files) && total-before < s.bytes*3/2; i++ {
			names, err := r.files[i].readSample()
			if err != nil {
				return "", err
			}
			bytes := r.files[i].liveBytes() / int64(len(names))
			for _, name := range names {
				if name > r.from {
					samples, total = append(samples, sample{name, bytes}), total+bytes
				}
			}
		}
	}
	slices.SortFunc(samples, func(a, b sample) int { return strings.Compare(a.name, b.name) })
	left := s.bytes
	for _, sample := range samples {
		if left -= sample.bytes; left < 0 && total > s.bytes*5/4 {
			return sample.name, nil
		}
	}
	return "", nil
}

// readSample returns some of the table's names, and its last.
func (t *table) readSample() ([]string, error) {
	content, err := t.readBlock(make([]byte, t.indexAt-t.sampleAt), t.sampleAt, sampleBlock)
	names := []string{t.last}
	for r := wire.NewReader(content); r.Len() > 0; {
		names = append(names, r.Text())
	}
	return names, err
}

// groups returns those that the inputs may hold within a span, in order.
func (s *step) groups(within span) (groups []uint32) {
	for _, r := range s.inputs {
		for i := 0; i < len(r.files) && within.endsAfter(r.files[i].first); i++ {
			groups = slices.AppendSeq(groups, r.files[i].groups())
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// take carries out a step that was planned from this view. If records are deleted meanwhile, its work is thrown away.
func (v *View) take(ctx context.Context, s *step, pause func()) error {
	upTo, err := s.chooseEnd()
	if err != nil {
		return err
	}
	w := v.set.NewWriter()
	defer w.Abort()
	w.narrow, w.Pause = s.narrow, func() {
		pause()
		err = cmp.Or(err, ctx.Err())
	}
	within, passed := span{to: upTo}, 0
	for _, group := range s.groups(within) {
		var it Iterator
		for i := range slices.Backward(s.inputs) {
			it.include(&s.inputs[i], group, within, true)
		}
		for erased := v.set.erasure.of(group); err == nil && it.Next(); {
			if erased == nil || !erased.Covers(codec.TextOf(it.Slot())) {
				if w.Append(group, it.Slot(), it.Value()) != nil {
					break
				}
			} else if passed++; passed%passedRecords == 0 {
				w.Pause()
			}
		}
		if err := cmp.Or(it.Close(), w.err, err); err != nil {
			return err
		}
	}
	if len(w.tables) > 1 {
		return damaged("the samples of %s do not describe it", s.inputs[0].files[0].path())
	}
	return v.set.edit(w, nil, func(l *layout) bool {
		if l.deletions != v.deletions {
			return false
		}
		var output []file
		for _, t := range w.tables {
			output = append(output, file{table: t})
		}
		if s.apply(l, output, upTo); s.deletes {
			l.deletions++
		}
		return true
	})
}
