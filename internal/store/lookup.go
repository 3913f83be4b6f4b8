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

// writeCache holds a group's latest writes, in two generations. Every write goes to the young one, and when that is
// full it replaces the old one. A look-up asks the young one first, and reads never fill the cache, so it is never
// stale. It may be emptied at any time.
//
// The records are kept encoded, because the garbage collector need not look inside bytes. As Go values they were
// two thirds of its work, for which every request on a small machine waits.
type writeCache struct{ young, old generation }

// generation is a hash table with linear probing, which is never more than half full.
type generation struct {
	index []cached
	slots int
	bytes []byte // for each write, its slot and then its record
}

// cached says where a slot's latest write is. The zero value is a free place.
type cached struct {
	tag    uint16 // of the slot's hash, to spare comparing its name
	record uint16 // its length; one that is too large has none, and hides any older record
	name   uint32 // its length
	end    uint32
}

const (
	// cachedWrites is how many slots the young generations of a store hold, in total because a node has as many
	// slots in flight with 20 groups as with 200, and a slot's vote should still be cached when its decision arrives.
	cachedWrites         = 200 * minCached
	minCached, maxCached = 128, 2048
	// maxCachedBytes bounds a record, and bytesPerCached a generation's mean, which keeps the caches near 30 MiB at most.
	maxCachedBytes = 1 << 10
	bytesPerCached = 512
)

var slotSeed = maphash.MakeSeed()

// cacheSize returns how many slots a generation should hold.
func (s *Store) cacheSize() int {
	s.groupsMu.Lock()
	defer s.groupsMu.Unlock()
	return min(max(cachedWrites/max(len(s.groups), 1), minCached), maxCached)
}

// find returns the slot's place, which is free if the generation lacks it.
func (g *generation) find(slot string, hash uint64) *cached {
	for i := uint32(hash) % uint32(len(g.index)); ; i = (i + 1) % uint32(len(g.index)) {
		c := &g.index[i]
		if c.end == 0 || c.tag == uint16(hash>>48) && string(g.name(c)) == slot {
			return c
		}
	}
}

func (g *generation) name(c *cached) []byte {
	return g.bytes[c.end-uint32(c.record)-c.name:][:c.name]
}

func (c *writeCache) get(slot string) (paxos.Record, bool) {
	hash := maphash.String(slotSeed, slot)
	for _, g := range [...]*generation{&c.young, &c.old} {
		if g.slots == 0 {
			continue
		}
		if at := g.find(slot, hash); at.end != 0 {
			record, err := decodeRecord(g.bytes[at.end-uint32(at.record) : at.end])
			return record, err == nil
		}
	}
	return paxos.Record{}, false
}

func (c *writeCache) put(w *replica.Write, size int) {
	g, hash := &c.young, maphash.String(slotSeed, w.Slot)
	if 2*g.slots >= len(g.index) || len(g.bytes) >= size*bytesPerCached {
		c.old, c.young = c.young, generation{index: append(c.old.index[:0], make([]cached, 2*size)...), bytes: c.old.bytes[:0]}
	}
	at := g.find(w.Slot, hash)
	if at.end == 0 {
		g.slots++
	}
	g.bytes = append(append(g.bytes, 0), w.Slot...) // the zero keeps even an empty name's place from looking free
	start := len(g.bytes)
	if sizeOfRecord(w.Slot, w.Now) <= maxCachedBytes {
		g.bytes = w.Now.Append(g.bytes)
	}
	*at = cached{uint16(hash >> 48), uint16(len(g.bytes) - start), uint32(len(w.Slot)), uint32(len(g.bytes))}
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
