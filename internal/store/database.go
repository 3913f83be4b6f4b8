package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	memTableBytes = 8 << 20
	cacheBytes    = 64 << 20 // a limit: an idle node's cache is empty
)

type openMode int

const (
	readOnly openMode = iota
	readWrite
	create
)

// openDatabase opens Pebble at path and checks that no commit is missing.
func openDatabase(dir *directory, path string, mode openMode) (*Store, error) {
	s := &Store{
		dir:     dir,
		fuse:    newFuse(dir, path),
		closing: make(chan struct{}),
		limits:  defaultLimits,
		groups:  map[uint32]*Group{},
	}
	s.close = sync.OnceValue(s.shutDown)
	opts := pebbleOptions(s.fuse, dir.log)
	opts.ReadOnly = mode == readOnly
	opts.ErrorIfNotExists = mode != create
	var err error
	if s.db, err = pebble.Open(path, opts); err != nil {
		s.fuse.blow(classify(err))
		return nil, s.fuse.err()
	}
	if mode != create {
		if err := s.use(s.loadPosition); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func pebbleOptions(f *fuse, log *slog.Logger) *pebble.Options {
	opts := &pebble.Options{
		FS: f,
		// Named, so that a newer Pebble does not change the format unasked. Older
		// formats cannot tell a damaged log from a torn one.
		FormatMajorVersion: pebble.FormatValueSeparation,
		Merger:             tallyMerger,
		CacheSize:          cacheBytes,
		MemTableSize:       memTableBytes,
		// Commits stall only when background work is far behind.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{f, log},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				f.blow(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				f.blow(classify(err))
				time.Sleep(10 * time.Millisecond) // Pebble retries at once, until it is closed
			},
		},
	}
	// Other levels inherit from the first.
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	opts.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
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
	fuse *fuse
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
	l.fuse.blow(fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...)))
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
