package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/tables"
)

// speedUp multiplies the scrub's pace in two cases. One is the first check of the tables after a start, when
// corruption is likeliest; that takes little processor time. The other is a group whose slots are not yet in the
// filter. Until they are, each new slot is looked up in every level of Pebble, which halves the node's throughput.
const speedUp = 32

// Scrub makes one pass over the store, reading about pace bytes a second, or
// as fast as it can if pace is 0. It checks every block of every table on the disk,
// and then each group's records against its digest and count. It returns
// ErrDamaged if it finds rot, and ends early with ctx or with Close.
func (s *Store) Scrub(ctx context.Context, pace int) error {
	p := &pacer{ctx: ctx, store: s, bytesPerSecond: pace}
	if !s.scrubbed.Swap(true) {
		p.bytesPerSecond *= speedUp
	}
	if err := cmp.Or(s.use(func() error { return s.scrubTables(p) }), p.stopped()); err != nil {
		return err
	}
	for _, g := range s.allGroups() {
		if p.bytesPerSecond = pace; !g.filtered.Load() {
			p.bytesPerSecond *= speedUp
		}
		if err := cmp.Or(g.scrub(p), p.stopped()); err != nil {
			return err
		}
	}
	return nil
}

// scrubTables reads the files themselves: the cache would hide rot in the
// blocks that it holds, and no scan reads a filter.
func (s *Store) scrubTables(p *pacer) error {
	tables, err := s.tables()
	if err != nil {
		return err
	}
	s.removeStrayBlockLists()
	for _, path := range tables {
		err := s.readTable(s.fuse, path, p.spend, func(table *sstable.Reader) error {
			if err := table.ValidateBlockChecksums(); err != nil {
				return err
			}
			return s.mendBlockList(path, table)
		})
		if errors.Is(err, fs.ErrNotExist) {
			if now, listErr := s.tables(); listErr == nil && !slices.Contains(now, path) {
				continue // compacted meanwhile
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if p.stopped() != nil {
			break
		}
	}
	return nil
}

// scrub blocks commits only while it opens an iterator, so that the records and the digest that they are checked
// against are from the same commit.
func (g *Group) scrub(p *pacer) error {
	s := g.store
	s.writing.Lock()
	resume := sync.OnceFunc(s.writing.Unlock)
	defer resume()
	head := g.staged.log.head
	return s.use(func() error {
		return s.iterate(groupBounds(recordSpace, g.id), func(it *pebble.Iterator) error {
			resume()
			return g.checkRecords(it, head, p)
		})
	})
}

// checkRecords compares a group's records with the count and digest in want. It also adds their slots to the
// filter, which it marks as complete only if that comparison passes. If the filter was complete already, a slot
// that it lacks is damage.
func (g *Group) checkRecords(it *pebble.Iterator, want change, p *pacer) error {
	var got change
	filter, trusted, lacking := g.store.filter, g.filtered.Load(), false
	for ok := it.First(); ok; ok = it.Next() {
		slot := slotOf(it.Key())
		if f := fingerprintOf(slot); filter.lacks(g.id, f) {
			filter.add(g.id, f)
			lacking = true
		}
		got.count++
		got.digest = got.digest.Plus(iblt.Hash(slot, it.Value()))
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
				ErrDamaged, g.id, got.count, got.digest, want.count, want.digest),
			failstop.Note(g.store.dir.fs, g.store.path, fmt.Sprintf(unsoundNote, g.id)))
	}
	if trusted && lacking {
		return fmt.Errorf("%w: group %d holds a slot that is in none of its slot lists", ErrDamaged, g.id)
	}
	g.filtered.Store(true)
	return nil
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
	burst := max(32<<10, p.bytesPerSecond/100)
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

// mendBlockList is for a table that has been found sound.
func (s *Store) mendBlockList(path string, table *sstable.Reader) error {
	blocks, err := tables.DataBlocks(table)
	if err == nil && s.usable() == nil {
		want := tables.EncodeBlockList(blocks)
		if has, _ := failstop.ReadFile(s.dir.fs, tables.BlockListOf(path)); !bytes.Equal(has, want) {
			tables.WriteBlockList(s.dir.fs, path, want)
		}
	}
	return err
}

// removeStrayBlockLists removes those that have outlived their tables in a crash.
func (s *Store) removeStrayBlockLists() {
	names, _ := s.dir.fs.List(s.path)
	wanted := map[string]bool{}
	for _, name := range names {
		if failstop.IsTable(name) {
			wanted[tables.BlockListOf(name)] = true
		}
	}
	for _, name := range names {
		if tables.IsBlockList(name) && !wanted[name] {
			_ = s.fuse.Remove(s.dir.fs.PathJoin(s.path, name))
		}
	}
}
