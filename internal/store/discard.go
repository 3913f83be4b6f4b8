package store

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Discard deletes the records of a group that no replica is using. The header
// stays, and from then on says that this disk has forgotten.
//
// This is the one place where records do not grow, so the change log starts
// afresh too, and no cursor from before is honoured.
func (g *Group) Discard() error {
	s := g.store
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.checkRoom(0); err != nil {
		return err
	}
	empty := iblt.New(iblt.Full)
	err := s.write(func(st *stager) {
		for _, space := range []byte{recordSpace, logSpace, rollSpace, conflictSpace} {
			bounds := groupBounds(space, g.id)
			_ = st.batch.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil) // as for set
		}
		// Numbers go on rising, so that Open passes over what is left in the journal.
		log := &g.staged.log
		log.tail = nil
		log.add(change{point: point{seq: log.head.seq + 1}})
		st.chunk(g)
		g.roll, g.staged.conflicts = nil, 0
		st.storeRoll(g, 0, log.head.seq)
		st.storeSketch(g, log.head.point, empty)
		g.lastStaged.Store(log.head.seq)

		header := g.staged.saved.Header
		st.stageHeader(g, replica.Header{Seat: header.Seat, Term: header.Term, Epoch: header.Epoch, Standing: replica.Behind})
	})
	if err != nil {
		return err
	}
	g.mu.Lock()
	g.synced, g.sketch, g.written = g.staged, iblt.NewLive(empty), nil
	g.mu.Unlock()
	go s.compact(groupBounds(recordSpace, g.id))
	return nil
}

// compact frees the space of deleted keys, which Pebble would leave until enough
// else is written. It ends early with Close, and the fuse hears of any real failure.
func (s *Store) compact(keys *pebble.IterOptions) {
	s.compactions.resume()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-s.closing:
			s.compactions.end() // Pebble panics if it is told to start one that it picked before it was cancelled
			cancel()
		case <-ctx.Done():
		}
	}()
	_ = s.use(func() error {
		_ = s.db.Compact(ctx, keys.LowerBound, keys.UpperBound, false)
		return nil
	})
}
