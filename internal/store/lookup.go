package store

import (
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
)

// Record returns the slot's record, or the zero Record if there is none.
func (g *Group) Record(slot string) (record paxos.Record, err error) {
	err = g.store.use(func() (err error) {
		record, err = g.lookUp(slot)
		return err
	})
	return record, err
}

// Recall is Record if memory is enough for that, and otherwise returns false. It never
// blocks. It serves the two cases on the path of a decision: a slot that was written
// a moment ago, and one that never was.
func (g *Group) Recall(slot string) (paxos.Record, bool) {
	if g.store.fuse.Err() != nil {
		return paxos.Record{}, false
	}
	if g.filtered.Load() && g.store.filter.lacks(g.id, fingerprintOf(slot)) {
		return paxos.Record{}, true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.written.get(slot)
}

func (g *Group) lookUp(slot string) (record paxos.Record, err error) {
	if record, ok := g.Recall(slot); ok {
		return record, nil
	}
	key := recordKey(make([]byte, 0, groupKeyLen+len(slot)), g.id, slot)
	decode := func(value []byte) (err error) {
		record, err = decodeRecord(value)
		return err
	}
	if g.filtered.Load() {
		err = g.store.get(key, decode)
	} else {
		err = g.store.getUnlikely(key, decode)
	}
	return record, err
}

func decodeRecord(b []byte) (paxos.Record, error) {
	r := wire.NewReader(b)
	record := paxos.ReadRecord(&r)
	return record, r.Finish()
}
