package store

import (
	"context"
	"slices"
	"time"

	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/sleep"
	"github.com/verdict-project/verdict/internal/store/datadir"
)

// takeBackPoll is how often TakeBack looks whether the eraser has ended.
const takeBackPoll = 20 * time.Millisecond

// TakeBack drops, in every group, the markers that some others cover, even retired ones. Their slots can then be decided again,
// so only a recovery may call it, and nothing may commit meanwhile.
//
// It first waits until all that is retired has been erased. A table could otherwise show a record that the group's totals have left out.
func (s *Store) TakeBack(ctx context.Context, covering *seal.Markers) error {
	groups := slices.DeleteFunc(s.allGroups(), func(g *Group) bool { return g.Markers().Since(covering).Len() == g.Markers().Len() })
	if len(groups) == 0 {
		return nil
	}
	for s.Erasing() {
		if err := s.checkRoom(datadir.OpenReserveBytes, 0); err != nil { // the eraser would wait for room
			return err
		} else if !sleep.For(ctx, takeBackPoll) {
			return ctx.Err()
		}
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.confirm(func(f *draft) {
		for _, g := range groups {
			f.enter(g)
			f.Unseal(covering)
		}
	})
}
