// Package store keeps all the replicas of one node in one database, so that they share each fsync. It does four things:
//
//   - It holds records. Start with commit.go, the only way to change one. A commit is a frame (package frame) in the
//     write-ahead log (package wal), and look-ups (lookup.go) read it from memory (package recent) until a checkpoint
//     (checkpoint.go, manifest.go) has moved its records to the sorted tables of package runs.
//   - It works out which records another replica lacks (changes.go), from a log of each group's changes
//     (package changelog) and the sums of its records (summing.go, package sums).
//   - It erases the records that the core has retired (erase.go).
//   - It detects lost writes (open.go). Commits are numbered, so none can be missing from the middle of its history.
//     Package evidence shows that none is missing from the end, and checksums cover the rest (scrub.go). It syncs the
//     files that it finds at a start (adopt.go). Package failstop ends all writing after any failure, and tells a failed
//     call from lost data.
package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/verdict-project/verdict/internal/store/background"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/format4"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/inventory"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/sums"
	"github.com/verdict-project/verdict/internal/store/wal"
)

var (
	// ErrDamaged reports files that are not as they were written. Close the
	// store and open it again: that sets them aside, and it comes back Behind.
	ErrDamaged = failstop.ErrDamaged
	// ErrUnreadable reports a read of the disk that failed. Close the store, and open it again a little later:
	// that shows whether anything was lost.
	ErrUnreadable = failstop.ErrUnreadable
	// ErrFull reports that Commit, SetMeta or Open found too little room on the
	// disk. Nothing was lost, and the call may be made again. If the disk filled
	// in the middle of a write, it comes from Failed too: that is like a crash,
	// and the store must be closed and opened again.
	ErrFull = failstop.ErrFull
	// ErrDisplaced reports that the store's files were deleted, or that its path leads to others. Close saves what it holds.
	ErrDisplaced = errors.New("the store's files were changed under the running node")
	// ErrAbsent reports that the store's path leads to no database, as when its volume is detached. Close the store, and
	// open it again later, with Options.Reopening.
	ErrAbsent = errors.New("the store has gone")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("the store is closed")
)

// Store is a node's durable state. Its methods may be called concurrently.
type Store struct {
	dir      *Directory
	path     string // of the database
	place    place
	limits   limits
	fuse     *failstop.Fuse
	counters *evidence.Counters // nil while the database is being built or inspected
	lock     io.Closer          // of dir; nil likewise
	history  evidence.History   // fixed once Open has returned
	built    bool               // Open found no database
	// converted is set while the tables are made from a database of format 4, and no manifest names them.
	converted bool

	// inUse is held for reading by each call, so that Close can wait for them.
	inUse      sync.RWMutex
	running    context.Context // ends as Close begins
	stop       context.CancelFunc
	close      func() error
	background sync.WaitGroup

	writing      sync.Mutex // guards the six below
	log          *wal.Log   // nil until a lineage has begun
	position     frame.Position
	draft        draft
	identity     *evidence.Identity
	plenty       datadir.Plenty
	clockSampled time.Time

	tables       *runs.Set
	listed       frame.TableList // see nextEdition
	changes      *changelog.Log
	checkpoints  checkpoints
	bookmarks    bookmarks
	clocks       sums.Clocks
	toSum        *background.Queue[*Group] // those that have a step to sum
	toErase      chan struct{}             // wakes keepErasing
	marked       storedMarkers
	notedErasing atomic.Uint64 // counts the calls of noteErasing
	reserve      datadir.Reserve
	erasedAside  sync.Map // Directory.erasedFrom, by the number of the damaged files
	inventory    inventory.Inventory
	scrubbed     atomic.Bool // a scrub has begun since Open

	mu     sync.Mutex // guards the two maps. No other lock is taken under it
	groups map[uint32]*Group
	values map[string][]byte // the small state that belongs to no group
}

// limits are the sizes that tests shrink.
type limits struct {
	// checkpointBytes is about how much memory the young writes take when a checkpoint begins.
	checkpointBytes int64
	// rushBytes more may be written if the last checkpoint began less than checkpointGap ago.
	rushBytes int64
	// logChanges are kept in the change log even for a small group, and each for changeLife: see retention.
	logChanges uint64
	changeLife time.Duration
	// A page ends once it reaches either of these.
	pageEntries, pageBytes int
	// searchChanges and siftRecords bound how many log entries and records one page may read without sending them,
	// so that making a page takes a millisecond or two.
	searchChanges uint64
	siftRecords   int
	// shipRecords is how many records a replica must lack to be sent tables. Each table is a file, and a commit of its own.
	shipRecords uint64
}

var defaultLimits = limits{
	checkpointBytes: 16 << 20, rushBytes: 32 << 20, logChanges: 1024, changeLife: time.Minute,
	pageEntries: 256, pageBytes: 256 << 10, searchChanges: 8192, siftRecords: 2048, shipRecords: 2048,
}

// Failed delivers the first failure, whether a call met it or it was found in
// the background. From then on every call returns it.
func (s *Store) Failed() <-chan error { return s.fuse.Failed() }

// Close waits for calls in progress, moves what is only in the log to the tables, and releases the directory.
// It reports no failure that Failed has, and may be called more than once.
func (s *Store) Close() error { return s.close() }

func (s *Store) shutDown() (err error) {
	s.stop()
	s.inUse.Lock()
	defer s.inUse.Unlock()
	s.background.Wait()
	defer s.place.release()
	if s.lock != nil {
		s.identity.ForgoHoles()
		s.acceptChanges(func(fill func(*draft)) error { return s.apply(s.encode(fill)) }) // the checkpoint stores it
		if s.checkPlace(); s.Displaced() == nil && !s.hasLostALog() && s.fuse.Err() == nil && s.checkpoints.weight.Load() > 0 {
			_ = s.checkpointNow() // like any failure, one here is left in the fuse
			s.checkPlace()
		}
		if s.Displaced() != nil || s.hasLostALog() {
			s.save()
		}
		s.identity.MarkStopped()
		if s.place.dir != nil && s.Displaced() == nil && s.dir.CheckRoom(datadir.OpenReserveBytes, 0) != nil {
			s.dir.keepVolume(s.counters)
		}
	}
	if s.tables != nil {
		s.tables.Close()
	}
	if s.converted {
		err = format4.AbandonConversion(s.dir.Dir, s.path)
	}
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	s.identity.Close()
	if s.fuse.Err() != nil {
		err = nil
	}
	if s.lock != nil {
		err = errors.Join(err, s.counters.Close(), s.lock.Close())
	}
	return err
}

// use runs f, which may use the database, and may call use. Its result counts only if the store
// has not failed by the time it ends, and any error that it returns, but that of usable, is a failure.
func (s *Store) use(f func() error) error {
	err := s.useToTheEnd(f)
	return cmp.Or(s.Displaced(), err)
}

// useToTheEnd is use, except that f's result stands if the store is displaced meanwhile.
func (s *Store) useToTheEnd(f func() error) error {
	if !s.inUse.TryRLock() {
		return ErrClosed
	}
	defer s.inUse.RUnlock()
	if err := s.usable(); err != nil {
		return err
	}
	err := f()
	if s.fail(err); s.fuse.Err() != nil {
		return s.fuse.Err()
	}
	return err
}

// fail ends all use of the store, unless err is nil or only says that it is closing.
func (s *Store) fail(err error) {
	switch {
	case err == nil, errors.Is(err, ErrClosed), errors.Is(err, ErrDisplaced), errors.Is(err, ErrAbsent):
	case errors.Is(err, fs.ErrNotExist) && s.place.logs[0] != nil && s.displaceIfAny(s.missingTables()): // rescue puts them back
	default:
		s.fuse.Blow(failstop.Classify(err))
	}
}

func (s *Store) usable() error {
	if s.running.Err() != nil {
		return cmp.Or(s.Displaced(), ErrClosed)
	}
	return s.fuse.Err()
}

// FormatVersion is that of the files which this build writes.
const FormatVersion = datadir.FormatVersion

// The keys of Store.values are those of format 4.
const (
	inventoryKey = "f"
	metaPrefix   = "m"
)

// historyKeys hold the parts of an evidence.History.
var historyKeys = [...]string{"a", "b", "o"}

func metaKey(name string) string { return metaPrefix + name }

// value returns bytes that must not be changed, or nil.
func (s *Store) value(key string) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.values[key]
}

// Meta returns what SetMeta stored under key, or nil.
func (s *Store) Meta(key string) (value []byte, err error) {
	if err := s.usable(); err != nil {
		return nil, err
	}
	return bytes.Clone(s.value(metaKey(key))), nil
}

// SetMeta durably stores a small value that belongs to the node, not to a group.
func (s *Store) SetMeta(key string, value []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.checkRoom(datadir.LogReserveBytes, len(value)); err != nil {
		return err
	}
	return s.confirm(func(f *draft) { f.Value(metaKey(key), value) })
}
