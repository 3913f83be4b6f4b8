package runs

import (
	"context"
	"time"
)

const (
	// pressingDebt is the debt at which merges no longer make way, and crowdedDebt that at which checkpoints wait.
	pressingDebt, crowdedDebt = 4, 8
	// retryInterval is how soon a merge that made way, or found no room, is considered again.
	retryInterval = 500 * time.Millisecond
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

// Settle does the work of Maintain without pauses, and returns once none is left that the disk has room for.
func (s *Set) Settle(ctx context.Context) error {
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
	noRoom
)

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
	v := s.View()
	defer v.Release()
	debt, next := v.debt(), v.nextRewrite()
	if merge := v.nextMerge(); merge != nil && (next == nil || debt >= pressingDebt && s.hasRoom(merge)) {
		if next = merge; polite && debt < pressingDebt && s.opts.Hold != nil && s.opts.Hold() {
			return madeWay, nil
		}
	}
	switch {
	case next == nil:
		return idle, v.err
	case !s.hasRoom(next):
		return noRoom, nil
	}
	// On one core, callers are served only while the merge sleeps. It works for about a sixth of the time, and for
	// twice as long at a stretch with each run of debt.
	calls := 0
	return worked, v.take(ctx, next, func() {
		if calls++; polite && calls%(1<<min(debt, pressingDebt)) == 0 {
			time.Sleep(time.Millisecond)
		}
	})
}

// hasRoom reports whether the step's table fits on the disk. A merge frees nothing, so it leaves as much again.
func (s *Set) hasRoom(next *step) bool {
	var need int64
	if next.bytes == 0 {
		f := &next.inputs[0].files[0]
		need = f.size - f.filterAt + f.liveBytes()
	} else {
		for i := range next.inputs {
			need += next.inputs[i].bytes()
		}
		need = 2 * min(need, next.bytes*3/2)
	}
	usage, err := s.opts.FS.GetDiskUsage(s.opts.Dir)
	return err != nil || usage.AvailBytes > uint64(need)
}
