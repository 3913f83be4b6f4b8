package store

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/background"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/format4"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/wal"
	"github.com/verdict-project/verdict/internal/vfs"
)

// newStore returns an empty Store for the database at path, and touches no file.
func newStore(dir *Directory, path string) *Store {
	s := &Store{dir: dir, path: path, limits: defaultLimits, groups: map[uint32]*Group{}, values: map[string][]byte{}}
	s.running, s.stop = context.WithCancel(context.Background())
	s.fuse = failstop.NewFuse(dir.FS, path, s.explainFailure)
	s.identity = evidence.NewIdentity(dir.FS, s.fuse, path, wal.Names, currentBoot(), dir.Log)
	s.close = sync.OnceValue(s.shutDown)
	s.checkpoints.turn, s.toSum = make(chan struct{}, 1), background.NewQueue[*Group]()
	s.changes = changelog.New(dir.FS, s.fuse, path, dir.Log)
	s.toErase = make(chan struct{}, 1)
	return s
}

// notes is where failures are recorded for the next Open.
func (s *Store) notes() failstop.Database { return failstop.Database{FS: s.dir.FS, Path: s.path} }

// load reads the manifest and the commits after it, and opens the tables. It changes nothing that a later load would read.
func (s *Store) load() error {
	manifest, err := failstop.ReadFile(s.fuse, s.fuse.PathJoin(s.path, datadir.ManifestName))
	if err != nil {
		return err
	}
	if manifest == nil {
		if names, err := s.fuse.List(s.path); err != nil {
			return err
		} else if format4.Unconverted(names) {
			return s.loadFormat4()
		}
	}
	if err := s.loadManifest(manifest); err != nil {
		return err
	}
	commits, err := wal.LaterCommits(s.fuse, s.path, s.position.Lineage, s.position.Flushes, true)
	if err != nil {
		return err
	}
	for _, c := range commits {
		var f frame.Reader
		f.Begin(c.Batch)
		s.position, s.bookmarks.given = f.Position, s.position.Flushes // any commit may have been a bookmark
		if err := s.apply(c.Batch); err != nil {
			return fmt.Errorf("commit %d: %w", c.Number, err)
		}
	}
	return s.openTables()
}

const (
	// tableBytes is the size of a table.
	tableBytes = 16 << 20
	// wideRecords have filters that pass hardly any new slot, for about 100 MiB more.
	wideRecords = 60_000_000
)

func (s *Store) openTables() (err error) {
	opts := runs.Options{
		FS: s.fuse, Dir: s.path, Save: s.commitTables, Hold: background.HoldMerges(!s.built, s.dir.opts.Backlogged),
		Logger: s.dir.Log, FileBytes: tableBytes, Memory: s.dir.opts.FilterMemory, WideRecords: wideRecords,
		CanSpare: func(bytes int64) bool { return s.dir.CheckRoom(datadir.ReserveBytes, uint64(bytes)) == nil },
	}
	if s.place.dir != nil {
		opts.Hollow, opts.RemoveSlowly = s.fuse.Hollow, s.fuse.RemoveSlowly
	}
	s.tables, err = runs.Open(opts, s.listed.Manifest)
	return err
}

// run deletes what no manifest names, and starts the background work. It follows the first commit of a lineage.
func (s *Store) run() {
	s.removeStrays()
	s.background.Go(func() { s.toSum.Run(s.running, (*Group).sumSome) })
	s.background.Go(func() { s.fail(s.tables.Maintain(s.running)) })
	s.background.Go(s.keepErasing)
	s.background.Go(s.keepCheckingPlace)
}

// removeStraysEarly is for a start that has no room for its first commit. The list of tables that it finds may not be
// durable, and a loss of power would bring back an older one, which names the inputs of a merge. So it syncs that list first.
func (s *Store) removeStraysEarly(counters *evidence.Counters) error {
	if err := s.notes().ReadNotes(); err != nil {
		return err
	}
	finding, err := s.inspectFully(counters)
	if err != nil {
		return err
	}
	if finding.Standing == replica.Behind {
		found, err := s.dir.Survey()
		if err != nil {
			return err
		}
		return s.setStraysAside(found.LastDamaged + 1)
	}
	for _, name := range []string{wal.Names[0], wal.Names[1], datadir.ManifestName} {
		if err := s.flushFound(s.fuse.PathJoin(s.path, name)); err != nil {
			return err
		}
	}
	if err := s.use(func() error { return vfs.SyncDir(s.fuse, s.path) }); err != nil {
		return err
	}
	s.removeStrays()
	return nil
}

// setStraysAside moves the tables that no manifest names to the nth directory of damaged files. It is for a store that
// is behind: its manifest may be an old one, and those tables the last copy of what was decided since.
func (s *Store) setStraysAside(n int) error {
	strays, err := s.tables.Strays()
	if err != nil || len(strays) == 0 {
		return cmp.Or(s.fuse.Err(), err)
	}
	return s.dir.MoveStraysAside(strays, n)
}

// removeStrays may fail, and then the next Open tries again.
func (s *Store) removeStrays() {
	_ = s.tables.RemoveStrays()
	names, _ := s.dir.FS.List(s.path)
	for _, name := range names {
		if s.changes.IsStray(name) {
			_ = s.fuse.Remove(s.fuse.PathJoin(s.path, name))
		}
	}
}

// LoadsFilters reports whether the store has just opened, and a new slot still costs reads of the disk.
func (s *Store) LoadsFilters() bool { return s.tables.LoadsFilters() }

// TableStats describes the tables. It never waits for the disk.
func (s *Store) TableStats() runs.Stats { return s.tables.Stats() }
