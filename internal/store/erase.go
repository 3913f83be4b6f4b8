package store

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/background"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/markers"
	"github.com/verdict-project/verdict/internal/store/runs"
	"github.com/verdict-project/verdict/internal/store/wal"
)

// Once a commit has retired a span, no read shows its records. One goroutine then erases them, for all groups together:
//
//  1. It stores the ranges of names that are to be erased.
//  2. It takes the records out of each group's totals (cut.go), and makes that durable with a checkpoint.
//  3. It deletes or rewrites the tables that hold any, and blanks their names in the change log.
//  4. It overwrites each of the two logs with zeros, once a checkpoint has freed that log.
//  5. It forgets the ranges.
//
// Every step can be repeated, so after a crash it begins again, and finds less to do.

const (
	// erasingKey is the key of those ranges in Store.values.
	erasingKey = "x"
	// Groups get a marker one after another, and a table that they share can go unread only once all have it. So
	// erasing begins when no group has retired anything for eraseQuiet, or after erasePatience.
	eraseQuiet    = time.Second
	erasePatience = 15 * time.Second
	// eraseRest follows each erasure, and each attempt that found no room.
	eraseRest = 5 * time.Second
	// mostPauses bounds the pauses of a millisecond in one step. A larger step works for longer between two of them.
	mostPauses = 20_000
	// Cuts take one core for each recordsPerWorker that they read, and at most half of the cores.
	recordsPerWorker = 2_000_000
)

func (s *Store) wakeEraser() {
	select {
	case s.toErase <- struct{}{}:
	default:
	}
}

// Purge erases a retired span from what discarded groups have left in the files. Those groups get no marker.
func (s *Store) Purge(span seal.Span) error {
	var none *seal.Markers
	defer s.wakeEraser()
	return s.noteErasing(markers.NewlyRetired(none, none.With(seal.Marker{Span: span, Stage: seal.Retired})))
}

// everything is what a node purges once it has no seat, since it will get no marker any more.
var everything = seal.Prefix("")

func (s *Store) hasDiscardedAll() (discarded bool) {
	for _, g := range s.allGroups() {
		g.mu.Lock()
		inUse, written := g.count > 0 || g.saved.Joined, g.head.Seq > 0
		if g.mu.Unlock(); inUse {
			return false
		}
		discarded = discarded || written && g.header().Standing == replica.Behind
	}
	return discarded
}

// purgeUnheard has the eraser look for what other groups have retired, and a group that was just discarded never will.
func (g *Group) purgeUnheard() error {
	if g.store.hasDiscardedAll() {
		return g.store.Purge(everything)
	}
	var unheard markers.Ranges
	seen := map[seal.Digest]bool{}
	for _, other := range g.store.allGroups() {
		if retired := other.Markers().Retired(); !seen[retired.Digest()] {
			seen[retired.Digest()], unheard = true, unheard.With(markers.NewlyRetired(g.Markers(), retired)...)
		}
	}
	if len(unheard) == 0 {
		return nil
	}
	defer g.store.wakeEraser()
	return g.store.noteErasing(unheard)
}

// Loan is a part of the reserve of free space.
type Loan = datadir.Loan

// The loans for a rule's step, and for an operator's order.
const LoanToRule, LoanToOrder = datadir.LoanToRule, datadir.LoanToOrder

// Lend is [datadir.Reserve.Lend].
func (s *Store) Lend(loan Loan) { s.reserve.Lend(loan, s.dir.Dir) }

// IsBorrowing is [datadir.Reserve.InUse].
func (s *Store) IsBorrowing() bool { return s.reserve.InUse() }

func (s *Store) erasing() markers.Ranges { return markers.DecodeRanges(s.value(erasingKey)) }

func (s *Store) noteErasing(more markers.Ranges) error {
	return s.changeErasing(func(was markers.Ranges) markers.Ranges {
		s.notedErasing.Add(1)
		return was.With(more...)
	})
}

func (s *Store) changeErasing(change func(markers.Ranges) markers.Ranges) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	now := change(s.erasing())
	if slices.Equal(now, s.erasing()) {
		return nil
	}
	if err := s.checkRoom(datadir.LogReserveBytes, 0); err != nil {
		return err
	}
	return s.write(func(f *draft) { f.Value(erasingKey, now.Append(nil)) })
}

// Erasing reports whether the files may still hold records that are retired.
func (s *Store) Erasing() bool {
	return slices.ContainsFunc(s.allGroups(), func(g *Group) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.markers.Retired().Digest() != g.deleted.Digest()
	}) || len(s.value(erasingKey)) > 0
}

// keepErasing runs until the store is closed.
func (s *Store) keepErasing() {
	wait := func(woken <-chan struct{}, timeout <-chan time.Time) bool {
		select {
		case <-woken:
			return true
		case <-timeout:
		case <-s.running.Done():
		}
		return false
	}
	for s.hasDiscardedAll() && errors.Is(s.Purge(everything), ErrFull) { // a crash may have followed the last discard
		wait(nil, time.After(eraseRest))
	}
	for s.usable() == nil {
		if !s.Erasing() {
			wait(s.toErase, nil)
			continue
		}
		for began := time.Now(); wait(s.toErase, time.After(eraseQuiet)) && time.Since(began) < erasePatience; {
		}
		if err := s.erase(); !errors.Is(err, ErrFull) && !errors.Is(err, context.Canceled) {
			s.fail(err)
		}
		wait(nil, time.After(eraseRest))
	}
}

// erase takes each step once.
func (s *Store) erase() error {
	began, before := time.Now(), s.tables.Stats().Bytes
	if err := s.cutGroups(); err != nil {
		return err
	}
	if err := s.cutGroups(); err != nil { // those that have got the marker meanwhile
		return err
	}
	noted, ranges := s.notedErasing.Load(), s.erasing()
	e := &runs.Erasure{Within: ranges, Groups: map[uint32]runs.Names{}, Pause: s.erasePause()}
	for _, g := range s.allGroups() {
		if g.mu.Lock(); g.deleted != nil {
			e.Groups[g.id] = markers.Retired{By: g.deleted}
		}
		g.mu.Unlock()
	}
	var wiped [len(wal.Names)]bool
	if err := s.wipeOneLog(&wiped, wal.Idle.Wipe, e.Pause); err != nil {
		return err
	}
	if err := s.tables.Erase(s.running, e); err != nil {
		return err
	}
	if s.tables.Stats().Bytes < before/2 {
		clear(wiped[:]) // so that both logs shrink
	}
	err := s.changes.Erase(s.erasureOfChanges(e))
	for err == nil && slices.Contains(wiped[:], false) {
		err = s.wipeOneLog(&wiped, wal.Idle.Wipe, e.Pause)
	}
	if err != nil {
		return err
	}
	s.dir.Log.Info("erased retired records", "took", time.Since(began).Round(time.Millisecond), "table_mib_before", before>>20, "table_mib", s.tables.Stats().Bytes>>20)
	return s.changeErasing(func(now markers.Ranges) markers.Ranges {
		if s.notedErasing.Load() != noted {
			return now // a group may have been discarded since its tables were passed over
		}
		return slices.DeleteFunc(now, func(b runs.Bounds) bool { return slices.Contains(ranges, b) })
	})
}

// erasePause returns a function that sleeps at each call at first, and ever more seldom as the erasure goes on. So a
// small one is hardly felt, and a large one ends in time.
func (s *Store) erasePause() func() {
	calls, pauses := 0, 0
	return func() {
		if calls++; calls>>(8*pauses/mostPauses) > 0 && s.usable() == nil {
			calls, pauses = 0, pauses+1
			select {
			case <-time.After(time.Millisecond):
			case <-s.running.Done(): // Close waits for this step
			}
		}
	}
}

// cutGroups passes over a group that is being given tables. Erasing stays true, so it is tried again.
func (s *Store) cutGroups() error {
	var cuts []*cut
	var news []runs.Bounds
	var records int64
	share := background.NewShare(yieldPercent)
	for _, g := range s.allGroups() {
		share.Rest()
		if c := g.planCut(); c != nil {
			cuts, news, records = append(cuts, c), append(news, c.news...), records+c.records
		}
	}
	if err := s.noteErasing(news); err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(max(1, min(int(records/recordsPerWorker), runtime.GOMAXPROCS(0)/2)))
	for i, c := range cuts {
		cuts[i] = nil // so that its sums are freed
		workers.Go(func() error {
			p := s.newPacer(s.running)
			p.stride = max(paceRecords, int(records/mostPauses))
			err := c.make(&p)
			if errors.Is(err, errRestated) {
				return nil
			}
			return err
		})
	}
	return workers.Wait()
}

// wipeOneLog makes a checkpoint at the usual pace, and wipes the log that is free afterwards, unless it has been.
func (s *Store) wipeOneLog(wiped *[len(wal.Names)]bool, wipe func(wal.Idle, func()) error, pause func()) error {
	if err := s.inTurn(func() error { return nil }); err != nil {
		return err
	}
	if err := s.checkRoom(datadir.OpenReserveBytes, 0); err != nil {
		return err
	}
	if err := s.forceCheckpoint(); err != nil {
		return err
	}
	return s.inTurn(func() error {
		s.writing.Lock()
		idle := s.log.Idle()
		if s.writing.Unlock(); wiped[idle.Index] {
			return nil
		}
		wiped[idle.Index] = true
		if err := wipe(idle, pause); err != nil || idle.Bytes < max(s.tables.Stats().Bytes/2, 4*wal.QuickStep) {
			return err
		}
		return s.shrinkLog(idle) // or the logs would take more room than the records
	})
}

// inTurn calls f between two checkpoints, the earlier of which has succeeded. Unlike takeTurn it does not hurry that one.
func (s *Store) inTurn(f func() error) error {
	select {
	case s.checkpoints.turn <- struct{}{}:
		defer s.checkpoints.endTurn()
		return s.use(f)
	case <-s.running.Done():
		return ErrClosed
	}
}

// erasureOfChanges blanks the changes of an erasure's slots, and of any slot within its bounds in a group that was discarded.
// A group that is empty now may be given records at any moment, and the bounds may hold live names. So only its changes so far go.
func (s *Store) erasureOfChanges(e *runs.Erasure) *changelog.Erasure {
	within, emptyAt := markers.Ranges(e.Within), map[uint32]uint64{}
	for _, g := range s.allGroups() {
		if g.mu.Lock(); g.count == 0 {
			emptyAt[g.id] = g.head.Seq
		}
		g.mu.Unlock()
	}
	return &changelog.Erasure{
		Within: within,
		Doomed: func(group uint32, c changelog.Change) bool {
			i, names := within.Before(c.Slot), e.Groups[group]
			return c.Slot != "" && i >= 0 && within[i].Has(c.Slot) && (c.Seq <= emptyAt[group] || names != nil && names.Covers(c.Slot))
		},
		Pause: e.Pause, Stopped: s.usable, InTurn: s.inTurn,
		CheckRoom: func(bytes int) error { return s.checkRoom(datadir.OpenReserveBytes, bytes) },
	}
}
