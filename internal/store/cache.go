package store

import (
	"hash/maphash"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
)

// writeCache holds a group's latest writes. A slot has at most one place in it, which
// every write of the slot replaces and no read does, so it is never stale.
// It may be emptied at any time.
type writeCache []cacheSet

// cacheSet is the places that a slot may take, and gives up the oldest first. With one
// place for each slot, a backlog's votes would displace each other before their
// decisions came, and the node would read its disk just when it is busiest.
type cacheSet struct {
	tags    [cacheWays]uint16 // of the slots' hashes, to spare comparing their names
	oldest  uint8
	entries [cacheWays]replica.Entry
}

const (
	cacheWays = 8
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
	return min(max(cachedWrites/max(len(s.groups), 1), minCached), maxCached) / cacheWays
}

// find returns the slot's set and tag, and its entry if it has one.
func (c writeCache) find(slot string) (set *cacheSet, tag uint16, entry *replica.Entry) {
	hash := maphash.String(slotSeed, slot)
	set, tag = &c[hash%uint64(len(c))], uint16(hash>>48)
	for i := range set.tags {
		if set.tags[i] == tag && set.entries[i].Slot == slot {
			return set, tag, &set.entries[i]
		}
	}
	return set, tag, nil
}

func (c writeCache) get(slot string) (paxos.Record, bool) {
	if len(c) == 0 || slot == "" {
		return paxos.Record{}, false
	}
	if _, _, entry := c.find(slot); entry != nil {
		return entry.Record, true
	}
	return paxos.Record{}, false
}

func (c writeCache) put(w *replica.Write) {
	set, tag, entry := c.find(w.Slot)
	if entry == nil {
		set.tags[set.oldest], entry = tag, &set.entries[set.oldest]
		set.oldest = (set.oldest + 1) % cacheWays
	}
	*entry = replica.Entry{Slot: w.Slot, Record: w.Now}
	if sizeOfRecord(w.Slot, w.Now) > maxCachedBytes {
		*entry = replica.Entry{}
	}
}
