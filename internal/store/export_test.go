package store

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/tables"
)

// Shrink makes change logs and pages so short that a few writes overflow them.
func (s *Store) Shrink() {
	s.limits = limits{logChanges: 6, chunkChanges: 4, journalEntries: 3, pageEntries: 2, pageBytes: 1000, searchChanges: 5, siftRecords: 3}
}

// Digest returns the sum of the group's hashes.
func (g *Group) Digest() iblt.Digest { return g.state().log.head.digest }

// ChangesAround is Changes, with something happening after the summary is compared.
func (g *Group) ChangesAround(after replica.Cursor, have replica.Summary, meanwhile func()) (replica.Changes, error) {
	p := g.beginPage(after, have)
	meanwhile()
	return p.finish(false)
}

// FlushTables moves what is in memory to a table.
func (s *Store) FlushTables() error { return errors.Join(s.applyPending(), s.db.Flush()) }

// TableBytes returns the size of the live tables.
func (s *Store) TableBytes() int64 { return s.db.Metrics().Total().TablesSize }

// Busy reports whether a flush or a compaction is in progress.
func (s *Store) Busy() bool {
	m := s.db.Metrics()
	return m.Compact.NumInProgress+m.Flush.NumInProgress > 0
}

// Reboot changes the kernel's boot id for the rest of a test that is not parallel.
func Reboot(t *testing.T) {
	was := currentBoot
	currentBoot = func() string { return was() + " again" }
	t.Cleanup(func() { currentBoot = was })
}

// BeginFlushingTables is FlushTables in the background.
func (s *Store) BeginFlushingTables() error {
	if err := s.applyPending(); err != nil {
		return err
	}
	_, err := s.db.AsyncFlush()
	return err
}

// SayTablesGrew has the next commit look at the tables, as after a flush that moved little.
func (s *Store) SayTablesGrew() { s.tablesGrew.Store(true) }

// LoseSlotList deletes the i-th of the group's slot lists behind the store's back.
func (g *Group) LoseSlotList(i int) error {
	return g.store.iterate(groupBounds(slotListSpace, g.id), func(it *pebble.Iterator) error {
		for it.First(); i > 0; i-- {
			it.Next()
		}
		return errors.Join(g.store.db.Delete(it.Key(), pebble.NoSync), g.store.db.Flush())
	})
}

// ForgetFilter empties the filter, and goes on trusting it.
func (s *Store) ForgetFilter() { s.filter = make(slotFilter, filterWords) }

// Level0 returns how many tables deep level 0 is.
func (s *Store) Level0() int { return int(s.db.Metrics().Levels[0].Sublevels) }

// How long a compaction waits after Open, and at what depth of level 0 it no longer does.
const CompactionPause, DeepLevel0 = compactionPause, deepLevel0

// MakeDir creates a directory so that it survives a loss of power.
var MakeDir = failstop.MakeDir

// OutwaitBadSectors lets the time pass for which a salvage waits for the sectors that it could not read.
func (s *Store) OutwaitBadSectors() {
	for path, bad := range s.salvager().failing {
		s.salvager().failing[path] = badSectors{bad.offsets, bad.since.Add(-badSectorPatience)}
	}
}

// ScanTable visits what a salvage reads of a table.
var ScanTable = tables.Scan

// BlockListOf returns the path of a table's list of blocks.
var BlockListOf = tables.BlockListOf

// FrameOf returns a log's entry that commits a record of group 0.
func FrameOf(lineage uint64, e replica.Entry) []byte {
	var batch pebble.Batch
	set(&batch, recordKey(nil, 0, e.Slot), e.Record.Append(nil))
	return walEntry{lineage, 1, batch.Repr()}.append(nil)
}

// EndMarkerOf returns the bytes in which a log of some lineage ends.
func EndMarkerOf(lineage uint64) []byte { return endMarker(lineage).append(nil) }

// LoseSetHash leaves the group as if only 0.1.0 had written it.
func (g *Group) LoseSetHash() error {
	s := g.store
	return errors.Join(s.applyPending(), s.db.Delete(groupKey(nil, setHashSpace, g.id), pebble.NoSync), s.db.Flush())
}

// OutdateSetHash leaves the group as if 0.1.0 had stored its last sketch.
func (g *Group) OutdateSetHash() error {
	s, old := g.store, new(iblt.SetHash).Append(point{seq: g.sketched + 1}.append(nil))
	return errors.Join(s.applyPending(), s.db.Set(groupKey(nil, setHashSpace, g.id), old, pebble.NoSync), s.db.Flush())
}

// HasStoredSetHash reports whether there is a set hash at the point of the stored sketch.
func (g *Group) HasStoredSetHash() (has bool) {
	err := g.store.get(groupKey(nil, setHashSpace, g.id), func(b []byte) error {
		r := wire.NewReader(b)
		has = readPoint(&r).seq == g.sketched
		return nil
	})
	return has && err == nil
}

// WithoutOrigin returns a cursor as release 0.1.0 would have stored it.
func WithoutOrigin(encoded replica.Cursor) replica.Cursor {
	c := decodeCursor(encoded)
	return cursor{point: c.point, width: c.width}.encode()
}

// salvagers has the salvage of each store that has begun one, and not ended it.
var salvagers sync.Map

func (s *Store) salvager() *salvager {
	sv, _ := salvagers.LoadOrStore(s, newSalvager(s.dir))
	return sv.(*salvager)
}

// Salvage is one of the attempts that Stopped.Salvage makes, on the files that an open store has set aside.
func (s *Store) Salvage(take func(uint32, []replica.Entry) error) error {
	found, err := s.dir.survey()
	if err != nil {
		return errors.Join(ErrUnreadable, err)
	}
	var paths []string
	for n := range found.lastDamaged {
		paths = append(paths, s.dir.damaged(n+1))
	}
	if err = s.salvager().run(paths, take); !errors.Is(err, ErrUnreadable) {
		salvagers.Delete(s)
	}
	return err
}
