package runs

import (
	"context"
	"math"
	"time"
)

const (
	// pressingDebt is the debt at which merges no longer make way, and crowdedDebt that at which checkpoints wait.
	pressingDebt, crowdedDebt = 4, 8
	// retryInterval is how soon a merge that made way, or found no room, is considered again.
	retryInterval = 500 * time.Millisecond
	// roomInterval is how often the free space is looked at while deleted records take room.
	roomInterval = 5 * time.Second
	// filterStepBytes is how much of the filters is loaded before other work gets a turn.
	filterStepBytes = 256 << 20
)

// Maintain loads the filters that Open has left, merges runs, and frees the space of deleted records, until ctx ends.
// Then it returns nil. Run it in one goroutine.
func (s *Set) Maintain(ctx context.Context) error {
	s.stalled.Store(false)
	defer s.stalled.Store(true)
	for {
		outcome, err := s.work(ctx, true)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		s.stalled.Store(outcome == noRoom)
		var retry <-chan time.Time
		switch outcome {
		case worked:
			continue
		case madeWay, noRoom:
			retry = time.After(retryInterval)
		case deferred:
			retry = time.After(roomInterval)
		case idle:
		}
		select {
		case <-ctx.Done():
			return nil
		case <-s.changed:
		case <-retry:
		}
	}
}

// MergeAllDue does the work of Maintain without pauses, and returns once none is left that the disk has room for.
func (s *Set) MergeAllDue(ctx context.Context) error {
	for {
		if outcome, err := s.work(ctx, false); outcome != worked || err != nil {
			return err
		}
	}
}

// AwaitMerges waits while merges are far behind. It does not wait if they cannot go on.
func (s *Set) AwaitMerges(ctx context.Context) error {
	for {
		s.mu.RLock()
		v := s.current
		s.mu.RUnlock()
		if v.debt() < crowdedDebt || s.stalled.Load() {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-v.replaced:
		case <-time.After(retryInterval):
		}
	}
}

type outcome int

const (
	idle outcome = iota
	worked
	madeWay
	noRoom   // for a merge that is due
	deferred // deleted records take room, which may become worth freeing
)

// LoadsFilters reports whether Maintain has yet to load filters that Open has left.
func (s *Set) LoadsFilters() bool { return !s.filtered.Load() && s.Stats().Unfiltered > 0 }

// work takes the most urgent step.
func (s *Set) work(ctx context.Context, polite bool) (outcome, error) {
	s.working.take()
	defer s.working.giveUp()
	if err := ctx.Err(); err != nil {
		return idle, err
	}
	if loaded, err := s.balanceFilters(filterStepBytes); loaded || err != nil {
		return worked, err
	}
	s.filtered.Store(true)
	v := s.View()
	var pause func() // of the step, if one is taken
	defer func() { v.release(pause) }()
	free := s.freeBytes()
	if f := v.nextToHollow(free); f != nil {
		f.hollow()
		return worked, nil
	}
	debt, next, merge := v.debt(), v.nextRewrite(free), v.nextMerge()
	switch {
	case merge != nil && merge.fits(free, s.opts.CanSpare) && (next == nil || debt >= pressingDebt):
		if next = merge; polite && debt < pressingDebt && s.opts.Hold != nil && s.opts.Hold() {
			return madeWay, nil
		}
	case next != nil:
	case merge != nil:
		return noRoom, nil
	case v.hasDeleted():
		return deferred, nil
	default:
		return idle, v.err
	}
	// On one core, callers are served only while the merge sleeps. It works for about a tenth of the time. With
	// debt it sleeps less, and works for twice as long at a stretch with each run of it.
	calls := 0
	pause = func() {
		if calls++; polite && calls%(1<<min(debt, pressingDebt)) == 0 && ctx.Err() == nil {
			time.Sleep(time.Duration(max(1, 3-2*debt)) * time.Millisecond)
		}
	}
	return worked, v.take(ctx, next, pause)
}

func (s *Set) freeBytes() int64 {
	usage, err := s.opts.FS.GetDiskUsage(s.opts.Dir)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64 // not every file system can tell
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// fits reports whether a merge's next table fits into the disk's free bytes, leaves as much again, and can be spared.
//
// A merge frees a file only once it has passed all of it, and a checkpoint is a single file. So it begins only if a file
// of each input can be spared too. Otherwise it would stop half-way, and keep both copies.
func (s *step) fits(free int64, canSpare func(int64) bool) bool {
	var left, twice int64
	for _, r := range s.inputs {
		if left += r.bytes(); s.begins && len(r.files) > 0 {
			twice += r.files[0].size
		}
	}
	table := min(left, s.bytes*3/2)
	return 2*table < free && (canSpare == nil || canSpare(min(left, twice+table)))
}

// hasDeleted reports whether any table still holds records that were dropped.
func (l *layout) hasDeleted() bool {
	for f := range l.files() {
		if len(f.dropped) > 0 {
			return true
		}
	}
	return false
}
