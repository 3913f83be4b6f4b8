package changelog

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/store/runs"
)

// Erasure says which names to blank, and how to fit in with the rest of the store.
type Erasure struct {
	Within markers.Ranges // has every doomed slot
	Doomed func(group uint32, c Change) bool

	Pause     func()                   // follows each fraction of a millisecond of work
	Stopped   func() error             // says why to give up, or nil
	CheckRoom func(bytes int) error    // may refuse a new file
	InTurn    func(func() error) error // makes a call between two checkpoints
}

// Erase blanks the changes of the doomed slots. Each change keeps its place, so no cursor is lost. The next checkpoint
// deletes the files that this replaces.
func (l *Log) Erase(e *Erasure) error {
	for _, file := range l.list() {
		if file.lacks.Include(e.Within) {
			continue
		}
		lacks, found, unread := l.search(file, e)
		var successor *File // none for a file that cannot be read
		var err error
		if unread == nil && !found {
			file.lacks = lacks
			continue
		} else if unread == nil {
			successor, err = l.rewrite(file, e)
		}
		if successor != nil {
			successor.lacks = lacks
		}
		if err = cmp.Or(err, e.Stopped()); err == nil {
			err = e.InTurn(func() error { l.swap(file, successor); return nil })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// search reports whether a file names a doomed slot. It also returns ranges in which the file names no other slot: from
// the start of each of the given ones, as far as that is so. A watermark's later steps then need not read the file.
func (l *Log) search(file *File, e *Erasure) (_ markers.Ranges, found bool, _ error) {
	within := e.Within
	gaps := make([]runs.Bounds, len(within))
	for i := range within {
		if gaps[i].From = within[i].From; i > 0 {
			gaps[i-1].To = within[i].From
		}
	}
	err := l.eachBlock(file, e, func(block changeBlock, changes []Change) error {
		for _, c := range changes {
			if e.Doomed(block.group, c) {
				found = true
			} else if i := within.Before(c.Slot); i >= 0 && gaps[i].Has(c.Slot) {
				gaps[i].To = strings.Clone(c.Slot)
			}
		}
		return nil
	})
	return file.lacks.With(gaps...), found, err
}

// rewrite returns a durable copy of a file, without the doomed names, or nil if the file cannot be read.
func (l *Log) rewrite(file *File, e *Erasure) (*File, error) {
	if err := e.CheckRoom(int(file.index.offset)); err != nil {
		return nil, err
	}
	w := l.NewWriter(0, rand.Uint64())
	w.File.written = file.written
	w.File.read.Store(file.read.Load())
	unread := l.eachBlock(file, e, func(block changeBlock, changes []Change) error {
		return w.AddBlock(block.group, block.base, len(changes), func(i int, c *Change) {
			if *c = changes[i]; e.Doomed(block.group, *c) {
				*c = Change{Point: c.Point, Step: c.Step}
			}
		})
	})
	if err := w.Finish(); err != nil || unread != nil {
		_ = l.fuse.Remove(l.pathOf(w.File.name)) // or it is a stray
		return nil, err
	}
	return w.File, nil
}

// eachBlock reads a whole file.
func (l *Log) eachBlock(file *File, e *Erasure, visit func(changeBlock, []Change) error) error {
	blocks, err := l.blocksOf(file)
	for i, work := 0, 0; i < len(blocks) && err == nil; i++ {
		var changes []Change
		if changes, err = l.readBlock(file, blocks[i]); err == nil {
			err = cmp.Or(visit(blocks[i], changes), e.Stopped())
		}
		if work += len(changes) + BlockChanges/4; work >= 8*BlockChanges {
			work = 0
			e.Pause()
		}
	}
	return err
}

// swap puts a file's successor, if it has one, in its place. The caller has the turn of checkpoints.
func (l *Log) swap(file, successor *File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var successors []*File
	if successor != nil {
		successors = append(successors, successor)
	}
	if i := slices.Index(l.files, file); i >= 0 {
		l.files, l.replaced = slices.Concat(l.files[:i], successors, l.files[i+1:]), append(l.replaced, file)
	} else {
		l.replaced = append(l.replaced, successors...)
	}
}
