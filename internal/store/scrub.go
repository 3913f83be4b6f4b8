package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/background"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/wal"
	"github.com/verdict-project/verdict/internal/vfs"
)

const (
	// speedUp multiplies the pace of the first check of the tables after a start, when corruption is likeliest. That
	// only compares checksums. It covers the newest quickBytes, which take a minute at the usual pace.
	speedUp    = 32
	quickBytes = 2 << 30
	// longestPass raises the pace for a large store, so that rot is found while the other replicas are still sound.
	longestPass = 48 * time.Hour
	// placeInterval is how often a pass stores its place. A shorter pass commits nothing.
	placeInterval = time.Minute
	// scrubKey is the key of that place in Store.values.
	scrubKey = "k"
)

// scrubPlace says how far a pass has come. The zero place is the beginning.
type scrubPlace struct {
	table     uint64 // the number of the last table that was checked
	lastTable uint64 // later tables are left to the next pass
	group     uint64 // the id from which groups have yet to be checked
}

// scrubber is one call of Scrub.
type scrubber struct {
	pacer
	scrubPlace
	storedAt time.Time
}

// Scrub completes a pass over the store. It checks every block of every table on the disk, and then each group's
// records against its digest and count. It returns ErrDamaged if it finds rot, and ends early with ctx or with Close.
//
// It reads about pace bytes a second, or more if the store is large, and goes on where the last call ended, even
// after a restart. If pace is 0 it makes a whole pass as fast as it can, and commits nothing.
func (s *Store) Scrub(ctx context.Context, pace int) error {
	sc := &scrubber{pacer: s.newPacer(ctx), storedAt: time.Now()}
	sc.lastTable = s.tables.LastNumber()
	if pace > 0 {
		if r := wire.NewReader(s.value(scrubKey)); r.Len() > 0 {
			sc.scrubPlace = scrubPlace{r.Uint(), r.Uint(), r.Uint()}
		}
		if err := sc.checkNewestOnce(speedUp * pace); err != nil {
			return err
		}
		sc.bytesPerSecond = max(pace, int(2*s.tables.Stats().Bytes/int64(longestPass.Seconds()))) // a pass reads each record twice
	}
	if err := sc.checkLogsAndManifest(speedUp * pace); err != nil {
		return err
	}
	if err := sc.checkTables(&sc.table, sc.lastTable, true); err != nil {
		return err
	}
	for _, g := range s.allGroups() {
		if uint64(g.id) < sc.group {
			continue
		}
		if err := sc.checkGroup(g); err != nil && !errors.Is(err, errRestated) {
			return err
		}
		sc.group = uint64(g.id) + 1
		sc.storePlaceIfDue()
	}
	if pace > 0 && len(s.value(scrubKey)) > 0 {
		sc.storePlace(nil)
	}
	return sc.stopped()
}

// checkNewestOnce is the quick check after a start.
func (sc *scrubber) checkNewestOnce(pace int) error {
	tables := sc.store.tables
	if sc.store.scrubbed.Swap(true) {
		return nil
	}
	after, last := tables.BeforeNewest(quickBytes), tables.LastNumber()
	sc.bytesPerSecond = pace
	if err := sc.checkTables(new(after), last, false); err != nil {
		return err
	}
	sc.lastTable = min(sc.lastTable, after)
	return nil
}

// checkLogsAndManifest finds rot that only the next start would meet. Memory has all that those files hold, so it writes
// them anew, and reads past the fuse, which a bad sector would blow. A busy store writes them before long anyway.
func (sc *scrubber) checkLogsAndManifest(pace int) error {
	s, p := sc.store, sc.store.newPacer(sc.ctx)
	if s.place.dir == nil {
		return nil
	}
	manifest := s.fuse.PathJoin(s.path, datadir.ManifestName)
	if info, err := s.dir.FS.Stat(manifest); pace > 0 && err == nil && time.Since(info.ModTime()).Abs() < placeInterval {
		return nil
	}
	check := func(logs func(vfs.FS, func(int)) error, pace func(int)) error {
		return cmp.Or(logs(s.dir.FS, pace), datadir.CheckManifest(s.dir.FS, manifest, pace))
	}
	s.writing.Lock()
	logs, sound := s.log.Checker(), false
	s.writing.Unlock()
	p.bytesPerSecond = pace
	if err := s.use(func() error { sound = check(logs, func(bytes int) { p.spend(bytes) }) == nil; return nil }); err != nil || sound {
		return err
	}
	if err := s.use(func() error { s.checkPlace(); return nil }); err != nil {
		return err
	}
	s.dir.Log.Warn("a log or the manifest does not read back as it was written; writing them anew", "dir", s.dir.Path)
	for wiped := [len(wal.Names)]bool{}; slices.Contains(wiped[:], false); {
		if s.wipeOneLog(&wiped, wal.Idle.Rewrite, func() {}) != nil {
			return sc.stopped() // a full disk is left to the next pass
		}
	}
	return s.inTurn(func() error {
		s.writing.Lock()
		defer s.writing.Unlock()
		if err := check(s.log.Checker(), func(int) {}); errors.Is(err, ErrDamaged) {
			return err
		}
		return nil // reads that still fail are left to the next pass
	})
}

// checkTables checks the tables with numbers after *at and up to last, and moves *at along.
func (sc *scrubber) checkTables(at *uint64, last uint64, thorough bool) error {
	for *at < last {
		var checked uint64
		err := sc.store.use(func() (err error) {
			checked, err = sc.store.tables.Scrub(*at, thorough, sc.spend)
			return err
		})
		if err = cmp.Or(err, sc.stopped()); err != nil {
			return err
		}
		*at = cmp.Or(checked, last)
		sc.storePlaceIfDue()
	}
	return nil
}

// checkGroup compares a group's records with its count and digest. At each snapshot it first brings what it has added
// up so far to that moment. So in the end its totals are all of the last snapshot.
func (sc *scrubber) checkGroup(g *Group) error {
	w := g.beginWatch()
	defer g.endWatch(w)
	var count, wantCount uint64
	var digest, wantDigest iblt.Digest
	straddled := false
	catchUp := func(r *records, from string) {
		wantCount, wantDigest = r.count, r.digest
		g.mu.Lock()
		defer g.mu.Unlock()
		for ; len(w.cuts) > 0 && w.cuts[0].number <= r.cuts; w.cuts = w.cuts[1:] {
			if c := w.cuts[0]; c.within.From < from {
				count, digest, straddled = count-c.count, digest.Minus(c.digest), straddled || c.within.Has(from)
			}
		}
		for _, e := range w.takeEdits(r.head.Seq) {
			if e.slot < from {
				if digest = digest.Minus(e.was).Plus(e.now); e.was == (iblt.Digest{}) {
					count++
				}
			}
		}
	}
	err := g.readStretches(w, runs.Bounds{}, &sc.pacer, catchUp, func(slot string, value []byte) {
		count, digest = count+1, digest.Plus(iblt.Hash(slot, value))
	})
	if err == nil && straddled {
		return errRestated
	}
	if err == nil && (count != wantCount || digest != wantDigest) {
		return sc.store.use(func() error { return sc.confirmUnsound(g) })
	}
	return err
}

// confirmUnsound reads a group afresh, from one snapshot. So no slip in following the writes beside a long read can condemn a store.
func (sc *scrubber) confirmUnsound(g *Group) error {
	var count, wantCount uint64
	var digest, wantDigest iblt.Digest
	quick := sc.store.newPacer(sc.ctx)
	err := g.iterate("", func(r *records) error {
		wantCount, wantDigest, r.hidden = r.count, r.digest, r.deleted
		for r.Next() && quick.spend(len(r.Value())) {
			count, digest = count+1, digest.Plus(iblt.Hash(codec.TextOf(r.Slot()), r.Value()))
		}
		return nil
	})
	if err != nil || quick.stopped() != nil || count == wantCount && digest == wantDigest {
		return err
	}
	return g.unsound(count, digest, wantCount, wantDigest)
}

func (sc *scrubber) storePlaceIfDue() {
	if sc.bytesPerSecond > 0 && time.Since(sc.storedAt) >= placeInterval {
		sc.storePlace(wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, sc.table), sc.lastTable), sc.group))
	}
}

// storePlace does nothing on a full disk. Any other failure is left in the fuse.
func (sc *scrubber) storePlace(place []byte) {
	s := sc.store
	s.writing.Lock()
	defer s.writing.Unlock()
	if sc.storedAt = time.Now(); s.checkRoom(datadir.ReserveBytes, 0) == nil {
		_ = s.write(func(f *draft) { f.Value(scrubKey, place) })
	}
}

// unsound reports a group whose records pass their checksums and are wrong all the same. No salvage will take them.
func (g *Group) unsound(count uint64, digest iblt.Digest, wantCount uint64, wantDigest iblt.Digest) error {
	return errors.Join(
		fmt.Errorf("%w: group %d holds %d records with digest %x, and should hold %d with digest %x",
			ErrDamaged, g.id, count, digest, wantCount, wantDigest),
		failstop.Note(g.store.dir.FS, g.store.path, fmt.Sprintf(datadir.UnsoundNote, g.id)))
}

// pacer spreads a long read over time.
type pacer struct {
	ctx            context.Context
	store          *Store
	bytesPerSecond int
	owed           int // bytes read since the last pause
	// If stride is set, it pauses for a millisecond after that many records instead.
	stride, records int
	share           background.Share
}

const (
	// A long read offers its core to callers after yieldRecords, for up to yieldPercent of the time that it works.
	yieldRecords = 64
	yieldPercent = 100
)

func (s *Store) newPacer(ctx context.Context) pacer {
	return pacer{ctx: ctx, store: s, share: background.NewShare(yieldPercent)}
}

// spend accounts for bytes read, and reports whether to go on.
func (p *pacer) spend(bytes int) bool {
	if p.records++; p.records == p.stride {
		p.records = 0
		time.Sleep(time.Millisecond)
		p.share.Resume()
	} else if p.records%yieldRecords == 0 {
		p.share.Yield()
	}
	burst := max(32<<10, p.bytesPerSecond/500) // a third of a millisecond of work, in the quick check
	if p.owed += bytes; p.owed < burst {
		return true
	}
	if p.bytesPerSecond > 0 {
		select {
		case <-time.After(time.Duration(p.owed) * time.Second / time.Duration(p.bytesPerSecond)):
		case <-p.ctx.Done():
		case <-p.store.running.Done():
		}
		p.share.Resume()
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
