package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/tables"
)

const (
	memTableBytes = 8 << 20
	memTableStep  = 512 << 10
	// unflushedBytes is how much may wait in memtables before commits do.
	unflushedBytes = 32 << 20
	// flushedTableBytes is the size of a table that memtables become, and tableBytes of one that a compaction writes.
	flushedTableBytes = 16 << 20
	tableBytes        = 16 << 20
	cacheBytes        = 64 << 20 // a limit: an idle node's cache is empty
)

// openDatabase opens Pebble at path. It creates any database but the live one.
func openDatabase(dir *directory, path string) (*Store, error) {
	s := &Store{
		dir:     dir,
		path:    path,
		deletes: &failstop.DeferredDeletes{FS: tables.Listed{FS: dir.fs}},
		closing: make(chan struct{}),
		limits:  defaultLimits,
		filter:  make(slotFilter, filterWords),
		groups:  map[uint32]*Group{},

		compactions: newCompactions(dir),
	}
	s.fuse = failstop.NewFuse(tables.Paced{FS: s.deletes, Committed: &s.committed}, path, s.notes().NoteFailure)
	s.identity = evidence.NewIdentity(dir.fs, s.fuse, path, walNames, dir.log)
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
		s.fuse.Blow(failstop.Classify(err))
		return nil, s.fuse.Err()
	}
	s.compactions.begin(s.db)
	return s, nil
}

// notes is where failures are recorded for the next Open.
func (s *Store) notes() failstop.Database { return failstop.Database{FS: s.dir.fs, Path: s.path} }

func pebbleOptions(f *failstop.Fuse, log *slog.Logger) *pebble.Options {
	opts := &pebble.Options{
		FS: f,
		// Named, so that a newer Pebble does not change the format unasked.
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true, // see wal.go
		Merger:             tallyMerger,
		CacheSize:          cacheBytes,
		MemTableSize:       memTableBytes,
		// Every flush spans all groups, so each compaction of level 0 rewrites the
		// whole level below. This lets about eight flushes share one.
		L0CompactionThreshold: 16,
		// Commits stall only when background work is far behind.
		MemTableStopWritesThreshold: max(2, int(unflushedBytes/memTableBytes)),
		L0StopWritesThreshold:       math.MaxInt32, // see awaitCompactions
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(3, runtime.GOMAXPROCS(0)) },
		Logger:                      pebbleLogger{f, log},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				f.Blow(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				f.Blow(failstop.Classify(err))
				time.Sleep(10 * time.Millisecond) // Pebble retries at once, until it is closed
			},
		},
	}
	// Creating and syncing a table costs ten disk operations whatever its size, and the log's syncs queue behind
	// them. So these sizes make each memtable one table, written in large pieces.
	opts.TargetFileSizes = [...]int64{flushedTableBytes, tableBytes, tableBytes, 2 * tableBytes, 4 * tableBytes, 4 * tableBytes, 4 * tableBytes}
	opts.FlushSplitBytes = 4 * flushedTableBytes
	opts.BytesPerSync = 2 << 20
	// Other levels inherit from the first.
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	opts.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
	// A scrub or a copy reads everything once, which is no reason to compact it.
	opts.Experimental.ReadSamplingMultiplier = -1
	opts.EnsureDefaults()
	return opts
}

// awaitCompactions holds a commit back while level 0 is too deep. Pebble could do that itself, but only a compaction
// ends its wait, and none succeeds once the store has failed.
func (s *Store) awaitCompactions() {
	level0, tooDeep := &s.compactions.level0, max(64, int32(16*unflushedBytes/memTableBytes))
	for counted := level0.Load(); counted >= tooDeep && !s.fuse.IsWaiting(); counted = level0.Load() {
		err := s.use(func() error {
			level0.Add(s.db.Metrics().Levels[0].Sublevels - counted)
			return nil
		})
		if err != nil || level0.Load() < tooDeep {
			return
		}
		done := s.compactions.need()
		time.Sleep(10 * time.Millisecond)
		done()
	}
}

// pebbleLogger passes on what Pebble says.
type pebbleLogger struct {
	fuse *failstop.Fuse
	log  *slog.Logger
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.fuse.Fatalf(format, args...) }

// get calls read with the value of key, if there is one.
func (s *Store) get(key []byte, read func(value []byte) error) error {
	if err := s.applyPendingFor(key); err != nil {
		return err
	}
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
	if err := s.applyPendingFor(key); err != nil {
		return err
	}
	return s.iterateApplied(&pebble.IterOptions{UseL6Filters: true}, func(it *pebble.Iterator) error {
		if !it.SeekPrefixGE(key) {
			return nil
		}
		return read(it.Value())
	})
}

// iterate calls read with a consistent view of the keys in bounds. An error of
// the iterator is reported, so read may take one for the end of the keys.
func (s *Store) iterate(bounds *pebble.IterOptions, read func(*pebble.Iterator) error) error {
	if err := s.applyPending(); err != nil {
		return err
	}
	return s.iterateApplied(bounds, read)
}

// iterateApplied is iterate without the pending commits.
func (s *Store) iterateApplied(bounds *pebble.IterOptions, read func(*pebble.Iterator) error) error {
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

// A compaction that was interrupted by a loss of power is due again as soon as Pebble opens. It reads and writes
// hundreds of megabytes, and on a disk with a limit on operations a second, Open's own reads and syncs would queue
// behind it. So compactions are paused for a while after a start.

const (
	// compactionPause leaves the disk and the processors to Open, and then to the callers that have waited for it.
	compactionPause = 10 * time.Second
	// deepLevel0 is the number of tables in level 0 that ends the pause early, since so many slow every read. It
	// is twice the number at which a compaction is due. Only a flood of writes or repeated restarts reach it
	// during the pause.
	deepLevel0 = 16
)

// compactions tells Pebble when to compact: whenever it wants to, once the pause is over.
// It is a [pebble.CompactionScheduler], and the handle of each compaction that it allows.
type compactions struct {
	db      pebble.DBForCompaction
	dir     *directory
	level0  atomic.Int32 // its depth while the pause lasts, and later an upper bound
	resumed atomic.Bool
	running atomic.Int32

	needed    atomic.Int32 // how many wait for a compaction
	heldSince time.Time    // when compactions last began to make way. Only grant uses it
	retry     *time.Timer

	changed, stop chan struct{}
	stopping      sync.Once
	granting      sync.WaitGroup
}

func newCompactions(dir *directory) *compactions {
	return &compactions{dir: dir, changed: make(chan struct{}, 1), stop: make(chan struct{})}
}

// begin starts the pause of a database that has opened.
func (c *compactions) begin(db *pebble.DB) {
	c.deepen(db.Metrics().Levels[0].Sublevels)
	c.heldSince = time.Now().Add(-compactionPause) // or repeated restarts would hold them back for ever
	c.granting.Go(func() {
		defer time.AfterFunc(compactionPause, c.resume).Stop()
		c.retry = time.AfterFunc(compactionPause, c.wake)
		defer c.retry.Stop()
		for {
			select {
			case <-c.stop:
				return
			case <-c.changed:
				c.grant()
			}
		}
	})
}

// deepen counts tables that have been added to level 0.
func (c *compactions) deepen(tables int32) {
	if c.level0.Add(tables) >= deepLevel0 {
		c.resume()
	}
}

// resume ends the pause.
func (c *compactions) resume() {
	c.resumed.Store(true)
	c.wake()
}

func (c *compactions) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *compactions) grant() {
	for c.resumed.Load() && int(c.running.Load()) < c.db.GetAllowedWithoutPermission() && c.roomForAnother() {
		if waiting, _ := c.db.GetWaitingCompaction(); !waiting || c.makeWay() || !c.db.Schedule(c) {
			return
		}
		c.running.Add(1)
	}
}

// makeWay reports whether a compaction that is due should leave the processor to a backlog of calls. Their writes
// bring one on, and it would take a twentieth of a small node just when the answers are owed. Compactions make way
// for half of the time at most, so a link that keeps breaking cannot stop them.
func (c *compactions) makeWay() bool {
	if backlogged := c.dir.opts.Backlogged; backlogged == nil || c.needed.Load() > 0 || !backlogged() {
		return false
	}
	if time.Since(c.heldSince) >= 2*compactionPause {
		c.heldSince = time.Now()
	}
	c.retry.Reset(compactionPause / 10)
	return time.Since(c.heldSince) < compactionPause
}

// need lets compactions run whatever the backlog, until done is called.
func (c *compactions) need() (done func()) {
	c.needed.Add(1)
	c.resume()
	return func() { c.needed.Add(-1) }
}

// roomForAnother reports whether one more compaction may run. Each frees its input only when it has written all of
// its output. Several could fill the disk between them, and would then wait for room that only they can make.
func (c *compactions) roomForAnother() bool {
	running := c.running.Load()
	if running <= 0 {
		return true
	}
	usage, err := c.dir.fs.GetDiskUsage(c.dir.path)
	return err != nil || usage.AvailBytes >= uint64(running+1)*reserveBytes
}

// end returns once no more compactions will be started.
func (c *compactions) end() {
	c.stopping.Do(func() { close(c.stop) })
	c.granting.Wait()
}

// The rest is for Pebble to call, which may hold its lock meanwhile.

func (c *compactions) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactions) Unregister() { c.end() }

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.wake()
	return false, nil
}

func (c *compactions) UpdateGetAllowedWithoutPermission() { c.wake() }

func (c *compactions) Done() {
	c.running.Add(-1)
	c.wake()
}

func (*compactions) Started()                                          {}
func (*compactions) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactions) CumulativeStats(pebble.CompactionGrantHandleStats) {}

// Pebble's tables as plain files, for those who flush, warm, scrub or salvage them.

// tables returns the paths of the live tables.
func (s *Store) tables() (paths []string, err error) {
	levels, err := s.db.SSTables()
	for _, level := range levels {
		for _, table := range level {
			paths = append(paths, s.pathOf(table))
		}
	}
	return paths, err
}

func (s *Store) pathOf(table pebble.SSTableInfo) string {
	return s.dir.fs.PathJoin(s.path, table.BackingSSTNum.String()+".sst")
}

// readTable opens a table file apart from the database and its cache.
func (s *Store) readTable(disk vfs.FS, path string, pace func(bytes int) bool, read func(*sstable.Reader) error) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(pacedFile{file, pace})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, pebbleOptions(s.fuse, s.dir.log).MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(table), table.Close())
}

// pacedFile is read with pauses. At one go, a large table would take a core for a tenth of a second.
type pacedFile struct {
	vfs.File
	pace func(bytes int) bool
}

func (f pacedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.pace(len(b)) // once that says to stop, the rest of the table is read without a pause
	return f.File.ReadAt(b, offset)
}

const (
	// warmBytes bounds what is read ahead at a start. It is a few million records.
	warmBytes = 512 << 20
	// warmStep is about the most that a disk counts as one operation.
	warmStep = 1 << 20
)

// warm reads tables into the kernel's page cache, which is empty after a reboot. Otherwise Pebble would fetch them
// a block at a time while callers wait, and cloud disks limit operations more tightly than bytes.
func (s *Store) warm() {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.usable() != nil {
		return
	}
	buffer, left := make([]byte, warmStep), warmBytes
	for _, table := range s.tablesByNeed() {
		file, err := s.dir.fs.Open(s.pathOf(table))
		if err != nil {
			continue // here and below, whoever needs the data will meet the failure
		}
		for n := 0; err == nil && left > 0 && s.usable() == nil; left -= n {
			n, err = file.Read(buffer)
		}
		if file.Close(); err == nil {
			return // before the table's end
		}
	}
}

// tablesByNeed returns the tables that Open reads, and then those that hold only records, each with the newest first.
func (s *Store) tablesByNeed() []pebble.SSTableInfo {
	levels, _ := s.db.SSTables()
	var first, later []pebble.SSTableInfo
	for _, level := range levels {
		slices.SortFunc(level, func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.LargestSeqNum, a.LargestSeqNum) })
		for _, table := range level {
			if table.Smallest.UserKey[0] == recordSpace && table.Largest.UserKey[0] == recordSpace {
				later = append(later, table)
			} else {
				first = append(first, table)
			}
		}
	}
	return append(first, later...)
}
