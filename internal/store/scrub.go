package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// speedUp multiplies the scrub's pace in the first check of the tables after a start, when
// corruption is likeliest. That takes little processor time.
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
	p.bytesPerSecond = pace
	for _, g := range s.allGroups() {
		if err := cmp.Or(g.scrub(p), p.stopped()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) scrubTables(p *pacer) (err error) {
	for table, last := uint64(0), s.tables.LastNumber(); ; {
		if table, err = s.tables.Scrub(table, p.spend); err != nil || table == 0 || table >= last || p.stopped() != nil {
			return err
		}
	}
}

// scrub compares a group's records with its count and digest.
func (g *Group) scrub(p *pacer) error {
	return g.store.use(func() error {
		var all *records
		var count uint64
		var digest iblt.Digest
		err := g.iterate("", func(r *records) error {
			for r.Next() {
				count, digest = count+1, digest.Plus(iblt.Hash(textOf(r.Slot()), r.Value()))
				if !p.spend(len(r.Slot()) + len(r.Value())) {
					return nil
				}
			}
			all = r
			return nil
		})
		if err == nil && all != nil && (count != all.count || digest != all.digest) {
			return g.unsound(count, digest, all.count, all.digest)
		}
		return err
	})
}

// unsound reports a group whose records pass their checksums and are wrong all the same. No salvage will take them.
func (g *Group) unsound(count uint64, digest iblt.Digest, wantCount uint64, wantDigest iblt.Digest) error {
	return errors.Join(
		fmt.Errorf("%w: group %d holds %d records with digest %x, and should hold %d with digest %x",
			ErrDamaged, g.id, count, digest, wantCount, wantDigest),
		failstop.Note(g.store.dir.fs, g.store.path, fmt.Sprintf(unsoundNote, g.id)))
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
		case <-p.store.running.Done():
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
