// Package runs keeps a node's records at rest: billions of them, in immutable table files.
//
// A run is a row of tables that cover separate ranges of names. Inside a table, records are ordered by group and then
// by name. So a range of names is deleted by deleting whole files, and one group is one contiguous part of each file.
//
// Runs form a stack. A checkpoint adds a run on top, a newer run hides an older run's record of the same slot, and
// neighbouring runs are merged so that the stack stays low. Records that were shipped from another node lie in base
// runs, beneath the stack. Those hold separate groups, so nothing would be gained by merging them.
//
// Each table carries a filter of its slots and an index of its blocks, and both are kept in memory. A new slot
// therefore costs almost no reads, and a stored slot costs one.
//
// The manifest lists the tables. The caller stores it, so that it is committed together with the caller's own state.
// A table is synced before any manifest names it, and is deleted only after a manifest without it is durable.
//
// Start with view.go, which reads, and edit.go, which changes the list. table.go has the format of a file.
package runs

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

var (
	// ErrOrder reports a record that does not sort after the previous one.
	ErrOrder = errors.New("records are out of order")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the tables are closed")
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: "+format, append([]any{failstop.ErrDamaged}, args...)...)
}

// Options says where the tables are, and how to look after them.
type Options struct {
	FS  vfs.FS
	Dir string
	// Save makes a manifest durable. If FS hides failed writes, as a failstop.Fuse does, Save must report them.
	Save func(manifest []byte) error
	// Memory bounds the bytes of filters and indexes, unless it is 0. Beyond it, the oldest tables go without filters.
	Memory int64
	// WideRecords is how many of the newest records keep wide filters, as far as Memory has room to spare.
	WideRecords int64
	// Hold, if set, reports whether merges should wait. They do so only until runs pile up.
	Hold func() bool
	// CanSpare, if set, reports whether a merge may take so many more bytes. Work that frees room does not ask.
	CanSpare func(bytes int64) bool
	// Hollow, if set, frees parts of a file, as failstop.Fuse.Hollow does.
	Hollow func(path string, parts [][2]int64) error
	// RemoveSlowly, if set, deletes the tables that a merge has replaced, as failstop.Fuse.RemoveSlowly does.
	RemoveSlowly func(path string, pause func()) error
	Logger       *slog.Logger
	// FileBytes is the size of a table that a small merge writes. The default is 16 MiB. Large runs have twice that.
	FileBytes int
}

// Set is all the tables of one store. Its methods may be called concurrently.
type Set struct {
	opts Options
	seed uint64 // of the filters' hash

	// mu guards current and each table's filter. It is never held during I/O.
	mu      sync.RWMutex
	current *View
	// replacements counts the changes of current. It is written under mu, and read without.
	replacements atomic.Uint64

	editing turn // held from reading current until its successor is installed
	working turn // held during a step of maintenance
	handles handles
	allOpen atomic.Bool // see KeepOpen
	// opensSlowly says that the last iterator took long to find its places.
	opensSlowly atomic.Bool

	namesMu sync.Mutex
	names   map[string]bool // of the tables that are in a view or are being written

	lastNumber atomic.Uint64
	filtered   atomic.Bool // the filters that Open has left are loaded, as far as they fit
	stalled    atomic.Bool // nothing will be merged for now: Maintain is not running, or the disk is too full
	changed    chan struct{}
	warned     bool     // that filters do not fit. Guarded by working
	erasure    *Erasure // in progress, or nil. Guarded by working

	reads, written atomic.Int64
}

// turn is a lock that may be held during I/O and pauses.
type turn chan struct{}

func (t turn) take()   { t <- struct{}{} }
func (t turn) giveUp() { <-t }

const (
	defaultFileBytes = 16 << 20
	unlimitedMemory  = 1 << 60
	// opensAtOnce is how many tables are read in parallel at a start.
	opensAtOnce = 16
	// openFilterBytes is how much of the filters Open waits for: those of some fifty million records.
	openFilterBytes = 64 << 20
)

// Open opens the tables that a manifest lists. A nil manifest lists none. It writes nothing.
func Open(opts Options, manifest []byte) (*Set, error) {
	opts.FileBytes, opts.Logger = cmp.Or(opts.FileBytes, defaultFileBytes), cmp.Or(opts.Logger, slog.Default())
	opts.Memory = cmp.Or(opts.Memory, unlimitedMemory)
	s := &Set{
		opts: opts, seed: rand.Uint64(), names: map[string]bool{},
		editing: make(turn, 1), working: make(turn, 1), changed: make(chan struct{}, 1),
	}
	s.stalled.Store(true)
	var listed layout
	if len(manifest) > 0 {
		if err := s.decodeManifest(manifest, &listed); err != nil {
			return nil, err
		}
	}
	var opens errgroup.Group
	opens.SetLimit(opensAtOnce)
	for f := range listed.files() {
		opens.Go(f.loadIndex)
	}
	if err := opens.Wait(); err != nil {
		for f := range listed.files() {
			f.free(nil)
		}
		return nil, err
	}
	s.current = s.newView(listed)
	if _, err := s.balanceFilters(openFilterBytes); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close frees the memory and the open files. Maintain must have returned.
func (s *Set) Close() {
	s.editing.take()
	defer s.editing.giveUp()
	closed := s.newView(layout{})
	closed.err = ErrClosed
	s.replaceView(closed)
}

// Files returns the paths of the live tables, all of which are synced.
func (s *Set) Files() (paths []string) {
	v := s.View()
	defer v.Release()
	for f := range v.files() {
		paths = append(paths, f.path())
	}
	return paths
}

// KeepOpen opens the tables, if there are handles for all, so that one which is deleted can still be read.
// Later tables are then opened as they are made.
func (s *Set) KeepOpen() {
	v := s.View()
	defer v.Release()
	files := slices.Collect(v.files())
	s.allOpen.Store(len(files) <= maxHandles)
	for _, f := range files {
		s.keepOpen(f.table)
	}
}

func (s *Set) keepOpen(t *table) {
	if !s.allOpen.Load() {
		return
	}
	if h, err := s.handles.get(t); err == nil { // a read will meet any failure
		h.release()
	}
}

// Strays returns the names of the tables that are outside the manifest, as after a crash.
func (s *Set) Strays() ([]string, error) {
	names, err := s.opts.FS.List(s.opts.Dir)
	slices.Sort(names)
	s.namesMu.Lock()
	names = slices.DeleteFunc(names, func(name string) bool { return !IsTable(name) || s.names[name] })
	s.namesMu.Unlock()
	return names, err
}

// RemoveStrays deletes them.
func (s *Set) RemoveStrays() error {
	names, err := s.Strays()
	for _, name := range names {
		_ = s.opts.FS.Remove(s.opts.FS.PathJoin(s.opts.Dir, name)) // the next start tries again
	}
	return err
}

// Stats describes a Set.
type Stats struct {
	Runs, Files int // Runs leaves out the base runs
	// Records and Bytes include the records that are hidden, but still take room.
	Records, Bytes int64
	// MemoryBytes is what filters and indexes take, and WantedBytes what they would take without LimitBytes.
	MemoryBytes, WantedBytes, LimitBytes int64
	// Unfiltered is how many of the records are in tables whose filters are not in memory.
	Unfiltered int64
	// Reads counts the blocks that look-ups have read since Open, and WrittenBytes the tables written.
	Reads, WrittenBytes int64
}

// Stats does no I/O.
func (s *Set) Stats() Stats {
	s.mu.RLock()
	defer s.mu.RUnlock()
	stats := Stats{Runs: len(s.current.stack), LimitBytes: s.opts.Memory, Reads: s.reads.Load(), WrittenBytes: s.written.Load()}
	for f := range s.current.files() {
		stats.Files++
		stats.Records += f.records
		stats.Bytes += f.size
		stats.WantedBytes += f.indexBytes() + f.filterMemory()
		if stats.MemoryBytes += f.indexBytes(); f.filter.loaded() {
			stats.MemoryBytes += int64(len(f.filter.memory.bytes))
		} else {
			stats.Unfiltered += f.records
		}
	}
	return stats
}
