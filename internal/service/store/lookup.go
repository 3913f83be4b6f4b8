package store

import (
	"hash/maphash"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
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

// writeCache holds a group's latest writes. A slot has one place in it, which
// every write of the slot replaces and no read does, so it is never stale.
// It may be emptied at any time.
type writeCache []replica.Entry

const (
	// cachedWrites are shared out among a store's groups. A node has as many slots
	// in flight with 20 groups as with 200, and a vote should be there for its decision.
	cachedWrites         = 200 * minCached
	minCached, maxCached = 128, 2048
	// maxCachedBytes keeps the caches under 30 MiB.
	maxCachedBytes = 1 << 10
)

var slotSeed = maphash.MakeSeed()

// cacheSize returns the length that each group's cache should have.
func (s *Store) cacheSize() int {
	s.groupsMu.Lock()
	defer s.groupsMu.Unlock()
	return min(max(cachedWrites/max(len(s.groups), 1), minCached), maxCached)
}

func (c writeCache) place(slot string) *replica.Entry {
	return &c[maphash.String(slotSeed, slot)%uint64(len(c))]
}

func (c writeCache) get(slot string) (paxos.Record, bool) {
	if len(c) == 0 || slot == "" {
		return paxos.Record{}, false
	}
	if cached := c.place(slot); cached.Slot == slot {
		return cached.Record, true
	}
	return paxos.Record{}, false
}

func (c writeCache) put(w *replica.Write) {
	entry := replica.Entry{Slot: w.Slot, Record: w.Now}
	if sizeOfRecord(w.Slot, w.Now) > maxCachedBytes {
		entry = replica.Entry{}
	}
	*c.place(w.Slot) = entry
}
