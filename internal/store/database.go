package store

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	memTableBytes = 16 << 20
	memTableStep  = 1 << 20
	tableBytes    = 16 << 20
	cacheBytes    = 64 << 20 // a limit: an idle node's cache is empty
)

// openDatabase opens Pebble at path. It creates any database but the live one.
func openDatabase(dir *directory, path string) (*Store, error) {
	s := &Store{
		dir:     dir,
		path:    path,
		kept:    &KeptFiles{FS: dir.fs},
		closing: make(chan struct{}),
		limits:  defaultLimits,
		filter:  make(slotFilter, filterWords),
		journal: journal{began: map[uint32][]*Group{}},
		groups:  map[uint32]*Group{},

		compactions: newCompactions(),
	}
	s.fuse = NewFuse(ZeroedLogs{FS: PacedTables{FS: s.kept, Committed: &s.committed}}, path, s.noteDamage)
	s.close = sync.OnceValue(s.shutDown)
	opts := pebbleOptions(s.fuse, dir.log)
	opts.ErrorIfNotExists = path == dir.live()
	// A group's nodes take in the same writes. With memtables of one size they would all be
	// busy with tables at the same moment, and no majority would be left to hide that.
	opts.MemTableSize += uint64(dir.opts.Node%5) * memTableStep
	opts.Experimental.CompactionScheduler = s.compactions
	opts.EventListener.FlushEnd = func(pebble.FlushInfo) {
		s.tablesGrew.Store(true)
		s.inventory.outdated.Store(true)
		s.compactions.deepen(1)
	}
	opts.EventListener.CompactionEnd = func(pebble.CompactionInfo) { s.inventory.outdated.Store(true) }
	var err error
	if s.db, err = pebble.Open(path, opts); err != nil {
		s.fuse.Blow(classify(err))
		return nil, s.fuse.Err()
	}
	s.compactions.begin(s.db)
	return s, nil
}

// noteDamage makes sure that the next Open hears of a failure that is damage.
func (s *Store) noteDamage(failure error) error {
	if errors.Is(failure, ErrDamaged) {
		return errors.Join(failure, s.dir.note(s.path, damageNote))
	}
	return failure
}

func pebbleOptions(f *Fuse, log *slog.Logger) *pebble.Options {
	opts := &pebble.Options{
		FS: f,
		// Named, so that a newer Pebble does not change the format unasked.
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true, // see replay.go
		Merger:             tallyMerger,
		CacheSize:          cacheBytes,
		MemTableSize:       memTableBytes,
		// Every flush spans all groups, so each compaction of level 0 rewrites the
		// whole level below. This lets about eight flushes share one.
		L0CompactionThreshold: 16,
		// Commits stall only when background work is far behind.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(3, runtime.GOMAXPROCS(0)) },
		Logger:                      pebbleLogger{f, log},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				f.Blow(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				f.Blow(classify(err))
				time.Sleep(10 * time.Millisecond) // Pebble retries at once, until it is closed
			},
		},
	}
	// A table costs ten operations of the disk to make and sync, whatever its size, and the
	// log waits its turn among them. So a memtable becomes one table, written in large pieces.
	opts.TargetFileSizes = [...]int64{tableBytes, tableBytes, tableBytes, 2 * tableBytes, 4 * tableBytes, 4 * tableBytes, 4 * tableBytes}
	opts.FlushSplitBytes = 4 * tableBytes
	opts.BytesPerSync = 2 << 20
	// Other levels inherit from the first.
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	opts.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	// A scrub or a copy reads everything once, which is no reason to compact it.
	opts.Experimental.ReadSamplingMultiplier = -1
	opts.EnsureDefaults()
	return opts
}

// classify tells damage from a fault of the surroundings, such as a lack of
// descriptors or permission, for which no file should be set aside.
func classify(err error) error {
	var errno syscall.Errno
	surroundings := errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.EIO && errno != syscall.EBADMSG
	if surroundings || errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// pebbleLogger keeps Pebble from ending the process.
type pebbleLogger struct {
	fuse *Fuse
	log  *slog.Logger
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("pebble", "says", fmt.Sprintf(format, args...))
}

// Fatalf returns, after which Pebble may report success for what failed. That
// is safe only because Store.use asks the fuse last. Failed writes never get
// here, so what is left is a missing file or a broken invariant.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.fuse.Blow(fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...)))
}

// get calls read with the value of key, if there is one.
func (s *Store) get(key []byte, read func(value []byte) error) error {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(read(value), closer.Close())
}

// getUnlikely is get for a key that is probably not there. Pebble's Get is
// quicker to find one, but reads a block of the last level rather than its filter.
func (s *Store) getUnlikely(key []byte, read func(value []byte) error) error {
	return s.iterate(&pebble.IterOptions{UseL6Filters: true}, func(it *pebble.Iterator) error {
		if !it.SeekPrefixGE(key) {
			return nil
		}
		return read(it.Value())
	})
}

// iterate calls read with a consistent view of the keys in bounds. An error of
// the iterator is reported, so read may take one for the end of the keys.
func (s *Store) iterate(bounds *pebble.IterOptions, read func(*pebble.Iterator) error) error {
	it, err := s.db.NewIter(bounds)
	if err != nil {
		return err
	}
	err = read(it)
	if failure := it.Close(); failure != nil {
		return failure
	}
	return err
}

// set adds to a batch. Only an indexed batch can refuse, and none is used.
func set(b *pebble.Batch, key, value []byte) { _ = b.Set(key, value, nil) }
