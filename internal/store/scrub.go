package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Scrub makes one pass over the store, reading about pace bytes a second, or
// as fast as it can if pace is 0. It checks every block of every table on the
// disk, and then each group's records against its digest and count. It returns
// ErrDamaged if it finds rot, and ends early with ctx or with Close.
func (s *Store) Scrub(ctx context.Context, pace int) error {
	p := &pacer{ctx: ctx, store: s, bytesPerSecond: pace}
	if err := s.use(func() error { return s.scrubTables(p) }); err != nil {
		return err
	}
	ids, err := s.groupsIn(logSpace)
	for i := 0; i < len(ids) && err == nil && p.stopped() == nil; i++ {
		err = s.use(func() error { return s.scrubGroup(ids[i], p) })
	}
	if err != nil {
		return err
	}
	return p.stopped()
}

// scrubTables reads the files themselves: the cache would hide rot in the
// blocks that it holds, and no scan reads a filter.
func (s *Store) scrubTables(p *pacer) error {
	tables, err := s.tables()
	if err != nil {
		return err
	}
	for path, size := range tables {
		err := s.readTable(path, (*sstable.Reader).ValidateBlockChecksums)
		if errors.Is(err, fs.ErrNotExist) {
			if now, listErr := s.tables(); listErr == nil && now[path] == 0 {
				continue // compacted meanwhile
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if !p.spend(size) {
			break
		}
	}
	return nil
}

// tables returns the size of each live table by its path.
func (s *Store) tables() (map[string]int, error) {
	levels, err := s.db.SSTables()
	sizes := map[string]int{}
	for _, level := range levels {
		for _, table := range level {
			sizes[s.dir.fs.PathJoin(s.fuse.path, table.BackingSSTNum.String()+".sst")] = int(table.Size)
		}
	}
	return sizes, err
}

// readTable opens a table file apart from the database and its cache.
func (s *Store) readTable(path string, read func(*sstable.Reader) error) error {
	file, err := s.dir.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, pebbleOptions(s.fuse, s.dir.log).MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(table), table.Close())
}

func (s *Store) scrubGroup(id uint32, p *pacer) error {
	// One iterator sees the log and the records as of the same commit.
	return s.iterate(groupBounds(logSpace, id), func(it *pebble.Iterator) error {
		want, err := lastChange(it)
		if err != nil {
			return err
		}
		records := groupBounds(recordSpace, id)
		it.SetBounds(records.LowerBound, records.UpperBound)
		var got change
		for ok := it.First(); ok; ok = it.Next() {
			got.count++
			got.digest = plus(got.digest, hashRecord(slotOf(it.Key()), it.Value()))
			if !p.spend(len(it.Key()) + len(it.Value())) {
				return nil
			}
		}
		if err := it.Error(); err != nil {
			return err
		}
		if got.count != want.count || got.digest != want.digest {
			return errors.Join(
				fmt.Errorf("%w: group %d holds %d records with digest %x, and should hold %d with digest %x",
					ErrDamaged, id, got.count, got.digest, want.count, want.digest),
				s.dir.note(s.fuse.path, fmt.Sprintf(unsoundNote, id)))
		}
		return nil
	})
}

// pacer spreads a scrub over time.
type pacer struct {
	ctx            context.Context
	store          *Store
	bytesPerSecond int
	owed           int // bytes read since the last pause
}

// spend accounts for bytes read, and reports whether to go on.
func (p *pacer) spend(bytes int) bool {
	const burst = 32 << 10
	if p.owed += bytes; p.owed < burst {
		return true
	}
	if p.bytesPerSecond > 0 {
		select {
		case <-time.After(time.Duration(p.owed) * time.Second / time.Duration(p.bytesPerSecond)):
		case <-p.ctx.Done():
		case <-p.store.closing:
		}
	}
	p.owed = 0
	return p.stopped() == nil
}

func (p *pacer) stopped() error {
	if err := p.store.usable(); err != nil {
		return err
	}
	return p.ctx.Err()
}
