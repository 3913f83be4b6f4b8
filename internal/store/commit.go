package store

import (
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/verdict-project/verdict/internal/paxos"
	"github.com/verdict-project/verdict/internal/replica"
	"github.com/verdict-project/verdict/internal/wire"
)

// Update is one group's share of a commit.
type Update struct {
	Group *Group
	Batch replica.Batch
}

// Commit makes all the updates durable with one sync, or none of them. After
// ErrFull it may be called again. After any other error it is unknown whether
// they were written, and the store has failed for good.
func (s *Store) Commit(updates []Update) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.checkRoom(sizeOf(updates)); err != nil {
		return err
	}
	err := s.write(func(b *pebble.Batch) {
		st := stager{batch: b, flush: s.position.flushes, limits: s.limits}
		for _, u := range updates {
			st.stage(u.Group, u.Batch)
		}
	})
	if err != nil {
		return err
	}
	for _, u := range updates {
		u.Group.remember(u.Batch.Writes)
	}
	for _, u := range updates {
		u.Group.publish()
	}
	return nil
}

// write is the only way to the disk: it syncs what fill adds, together with the
// next position, and then moves the mark. The caller holds s.writing.
func (s *Store) write(fill func(*pebble.Batch)) error {
	return s.use(func() error {
		token := rand.Uint64()
		s.position.flushes++
		s.position.tally += token

		b := s.db.NewBatch()
		defer b.Close()
		fill(b)
		set(b, positionKey, s.position.append(make([]byte, 0, 64)))
		_ = b.Merge(tallyKey, wire.AppendWord(nil, token), nil) // as for set
		if err := b.Commit(pebble.Sync); err != nil {
			return err
		}
		if s.mark != nil && s.fuse.err() == nil {
			s.fuse.blow(s.mark.advance(s.position.stamp))
		}
		return nil
	})
}

// stager turns updates into Pebble's writes.
type stager struct {
	batch      *pebble.Batch
	flush      uint64
	limits     limits
	key, value []byte // scratch
}

func (st *stager) stage(g *Group, batch replica.Batch) {
	if batch.Header != nil {
		g.staged.header, g.staged.headerFlush = *batch.Header, st.flush
		set(st.batch, groupKey(st.key[:0], headerSpace, g.id), g.staged.appendHeader(st.value[:0]))
	}
	for i := range batch.Writes {
		if w := &batch.Writes[i]; w.Was != w.Now {
			st.stageRecord(g, w)
			st.stageChange(g)
		}
	}
}

func (st *stager) stageRecord(g *Group, w *replica.Write) {
	g.filter.add(g.id, w.Slot)
	head := &g.staged.head
	if w.Was == (paxos.Record{}) {
		head.count++
	} else {
		st.value = w.Was.Append(st.value[:0])
		head.digest = minus(head.digest, hashRecord(w.Slot, st.value))
	}
	st.key, st.value = recordKey(st.key[:0], g.id, w.Slot), w.Now.Append(st.value[:0])
	set(st.batch, st.key, st.value)
	head.digest = plus(head.digest, hashRecord(w.Slot, st.value))
	head.seq++
	head.slot = w.Slot
}

func (st *stager) stageChange(g *Group) {
	head := g.staged.head
	st.key, st.value = logKey(st.key[:0], g.id, head.seq), head.appendValue(st.value[:0])
	set(st.batch, st.key, st.value)
	if seq := st.limits.pruneBefore(head); seq > 0 {
		_ = st.batch.DeleteRange(logKey(nil, g.id, 0), logKey(nil, g.id, seq), nil) // as for set
	}
}
