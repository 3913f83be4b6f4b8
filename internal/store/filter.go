package store

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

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

// With each sketch a group stores a roll: the seq of the sketch before, and the fingerprints
// of the slots that are new since. Rolls are a thirtieth of the records' size, so a start
// has its filter back long before it could have read the records.

// rollCall is what a group's rolls must add up to.
type rollCall struct{ seq, slots uint64 }

// enrol notes a slot's first record, for the filter and for the next roll.
func (g *Group) enrol(slot string) {
	f := fingerprintOf(slot)
	g.store.filter.add(g.id, f)
	g.roll = binary.LittleEndian.AppendUint32(g.roll, uint32(f))
}

// storeRoll stores the slots that are new after the change at from, up to that at seq.
func (st *stager) storeRoll(g *Group, from, seq uint64) {
	st.value = append(binary.LittleEndian.AppendUint64(st.value[:0], from), g.roll...)
	set(st.batch, rollKey(st.key[:0], g.id, seq), st.value)
	g.roll = g.roll[:0]
}

// FillFilter makes look-ups of new slots cheap. It trusts a group's rolls only if they follow
// each other up to the sketch that Open found, and name as many slots as it had. Otherwise,
// as for a store that was written without rolls, the group is left to the first Scrub.
func (s *Store) FillFilter(ctx context.Context) error {
	for _, g := range s.allGroups() {
		if g.filtered.Load() || ctx.Err() != nil {
			continue
		}
		var got rollCall
		err := s.use(func() error {
			bounds := &pebble.IterOptions{LowerBound: rollKey(nil, g.id, 0), UpperBound: rollKey(nil, g.id, g.opened.seq+1)}
			return s.iterate(bounds, func(it *pebble.Iterator) error {
				got = g.callRolls(it)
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

// callRolls adds the slots of rolls to the filter, as far as none is missing.
func (g *Group) callRolls(it *pebble.Iterator) (got rollCall) {
	for ok := it.First(); ok; ok = it.Next() {
		roll := it.Value()
		if len(roll) < 8 || binary.LittleEndian.Uint64(roll) != got.seq {
			break
		}
		for roll = roll[8:]; len(roll) >= fingerprintBytes; roll = roll[fingerprintBytes:] {
			g.store.filter.add(g.id, fingerprint(binary.LittleEndian.Uint32(roll)))
			got.slots++
		}
		got.seq = seqOf(it.Key())
	}
	return got
}
