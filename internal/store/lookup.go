package store

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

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

// Recall returns the slot's record if that takes no read of the disk, and otherwise false. It never blocks. It
// covers the two cases on the path of a decision: a slot that was written a moment ago, which is in the cache, and
// one that was never written, which the filter rules out.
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

// Scan shows visit the records whose slots have the prefix and sort after the
// given slot, in order, until it returns false. They include all that was
// committed before the call.
func (g *Group) Scan(prefix, after string, visit func(replica.Entry) bool) error {
	first := recordKey(nil, g.id, max(prefix, after+"\x00"))
	return g.store.use(func() error {
		return g.store.iterate(groupBounds(recordSpace, g.id), func(it *pebble.Iterator) error {
			for ok := it.SeekGE(first); ok; ok = it.Next() {
				slot := slotOf(it.Key())
				record, err := decodeRecord(it.Value())
				if err != nil || !strings.HasPrefix(slot, prefix) || !visit(replica.Entry{Slot: slot, Record: record}) {
					return err
				}
			}
			return nil
		})
	})
}

// writeCache is a set-associative cache of a group's latest writes. A slot has at most one entry. Every write of
// the slot replaces it, and reads never fill the cache, so it is never stale. It may be emptied at any time.
type writeCache []cacheSet

// cacheSet is the entries that a slot may occupy; the oldest is evicted first. In a direct-mapped cache the votes
// of a backlog would evict each other before their decisions arrived, and the node would read its disk just when
// it is busiest.
type cacheSet struct {
	tags    [cacheWays]uint16 // of the slots' hashes, to spare comparing their names
	oldest  uint8
	entries [cacheWays]replica.Entry
}

const (
	cacheWays = 8
	// cachedWrites is the total size of a store's caches, divided among its groups. It is a total because a node
	// has as many slots in flight with 20 groups as with 200, and a slot's vote should still be cached when its
	// decision arrives.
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

// slotFilter is a Bloom filter of the store's slots, so that a new one is looked
// up without Pebble. Writes add to it, and FillFilter adds the slots that were
// there before Open. Its size is fixed at 8 MiB; beyond ten million slots or so
// it fills up, and more and more look-ups go to Pebble again.
type slotFilter []atomic.Uint64

const filterWords = 1 << 20 // a power of two

// A fingerprint is all that the filter needs of a slot's name. It is stored, so it must never change.
type fingerprint uint32

const fingerprintBytes = 4

func fingerprintOf(slot string) fingerprint { return fingerprint(xxhash.Sum64String(slot)) }

// place returns a slot's word, and its four bits in that word.
func (f slotFilter) place(group uint32, slot fingerprint) (word *atomic.Uint64, bits uint64) {
	h := maphash.Comparable(slotSeed, uint64(group)<<32|uint64(slot))
	for range 4 {
		bits, h = bits|1<<(h%64), h/64
	}
	return &f[h&uint64(len(f)-1)], bits
}

// add must come before the slot is written.
func (f slotFilter) add(group uint32, slot fingerprint) {
	word, bits := f.place(group, slot)
	word.Or(bits)
}

// lacks reports that the slot was never added.
func (f slotFilter) lacks(group uint32, slot fingerprint) bool {
	word, bits := f.place(group, slot)
	return word.Load()&bits != bits
}

// Each time a group stores its sketch, it also stores a slot list: the seq of the previous sketch, and the
// fingerprints of the slots that were created since. These lists are a thirtieth of the size of the records, so a
// start rebuilds the Bloom filter from them far sooner than it could from the records.

// slotListTotal is what a group's slot lists must add up to.
type slotListTotal struct{ seq, slots uint64 }

// noteNewSlot notes a slot's first record, for the filter and for the next slot list.
func (g *Group) noteNewSlot(slot string) {
	f := fingerprintOf(slot)
	g.store.filter.add(g.id, f)
	g.newSlots = binary.LittleEndian.AppendUint32(g.newSlots, uint32(f))
}

// storeSlotList stores the slots that are new after the change at from, up to that at seq.
func (st *stager) storeSlotList(g *Group, from, seq uint64) {
	st.value = append(binary.LittleEndian.AppendUint64(st.value[:0], from), g.newSlots...)
	set(st.batch, slotListKey(st.key[:0], g.id, seq), st.value)
	g.newSlots = g.newSlots[:0]
}

// FillFilter makes look-ups of new slots cheap. It trusts a group's slot lists only if they follow
// each other up to the sketch that Open found, and name as many slots as it had. Otherwise,
// as for a store that was written without slot lists, the group is left to the first Scrub.
func (s *Store) FillFilter(ctx context.Context) error {
	for _, g := range s.allGroups() {
		if g.filtered.Load() || ctx.Err() != nil {
			continue
		}
		var got slotListTotal
		err := s.use(func() error {
			bounds := &pebble.IterOptions{LowerBound: slotListKey(nil, g.id, 0), UpperBound: slotListKey(nil, g.id, g.opened.seq+1)}
			return s.iterate(bounds, func(it *pebble.Iterator) error {
				got = g.loadSlotLists(it)
				return nil
			})
		})
		if err != nil {
			return err
		}
		if got == g.opened {
			g.filtered.Store(true)
		}
	}
	return nil
}

// loadSlotLists adds the slots of slot lists to the filter, as far as none is missing.
func (g *Group) loadSlotLists(it *pebble.Iterator) (got slotListTotal) {
	for ok := it.First(); ok; ok = it.Next() {
		list := it.Value()
		if len(list) < 8 || binary.LittleEndian.Uint64(list) != got.seq {
			break
		}
		for list = list[8:]; len(list) >= fingerprintBytes; list = list[fingerprintBytes:] {
			g.store.filter.add(g.id, fingerprint(binary.LittleEndian.Uint32(list)))
			got.slots++
		}
		got.seq = seqOf(it.Key())
	}
	return got
}
