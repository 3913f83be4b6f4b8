package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// A commit is durable once it is in the log, so Pebble need not have it at once. Commits wait in memory, and are
// applied many at a time, as one batch in order of key. Most votes have been replaced by their decisions by then,
// and are left out. The rest go into the memtable side by side, where each is quick to place.
//
// Nobody sees the delay, because every read of Pebble first applies what it might otherwise miss.

// pendingBytes of commits are applied without waiting for a read. That takes a millisecond or two.
const pendingBytes = 2 << 20

// pending holds the commits that are in the log and not yet in Pebble.
type pending struct {
	mu      sync.Mutex
	encoded []byte // their batches, one after another
	ops     []op   // in order of time, without those in ranges
	ranges  []op   // the deletions of ranges
	// keys is a Bloom filter of the keys in ops.
	keys  [1 << 10]uint64
	batch *pebble.Batch // used again and again
}

// op is one operation of a pending commit.
type op struct {
	prefix     uint64 // the first bytes of its key, which settle most comparisons
	key, value span
	kind       pebble.InternalKeyKind
}

// span is a part of pending.encoded.
type span struct{ start, end uint32 }

func (p *pending) bytes(s span) []byte { return p.encoded[s.start:s.end] }

// spanOf locates a slice of p.encoded.
func (p *pending) spanOf(b []byte) span {
	if len(b) == 0 {
		return span{}
	}
	start := cap(p.encoded) - cap(b)
	return span{uint32(start), uint32(start + len(b))}
}

// place returns a key's word in the filter, and its bits in that word.
func (p *pending) place(key []byte) (word *uint64, bits uint64) {
	h := maphash.Bytes(slotSeed, key)
	return &p.keys[h>>32%uint64(len(p.keys))], 1<<(h%64) | 1<<(h>>6%64) | 1<<(h>>12%64)
}

func (p *pending) size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.encoded)
}

// add takes in a copy of an encoded batch.
func (p *pending) add(batch []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	start := len(p.encoded)
	p.encoded = append(p.encoded, batch...)
	for r := batchrepr.Read(p.encoded[start:]); ; {
		kind, key, value, ok, err := r.Next()
		if !ok {
			return err
		}
		var prefix [8]byte
		copy(prefix[:], key)
		o := op{binary.BigEndian.Uint64(prefix[:]), p.spanOf(key), p.spanOf(value), kind}
		switch kind {
		case pebble.InternalKeyKindRangeDelete:
			p.ranges = append(p.ranges, o)
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindMerge, pebble.InternalKeyKindDelete:
			word, bits := p.place(key)
			*word |= bits
			p.ops = append(p.ops, o)
		default:
			return fmt.Errorf("a commit holds an operation of kind %v", kind)
		}
	}
}

// applyPending brings Pebble up to date.
func (s *Store) applyPending() error {
	s.pending.mu.Lock()
	defer s.pending.mu.Unlock()
	return s.pending.apply(s.db)
}

// applyPendingFor brings Pebble up to date if that may change what it has for a key.
func (s *Store) applyPendingFor(key []byte) error {
	p := &s.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	covers := func(r op) bool { return p.covers(r, key) }
	if word, bits := p.place(key); *word&bits != bits && !slices.ContainsFunc(p.ranges, covers) {
		return nil
	}
	return p.apply(s.db)
}

func (p *pending) covers(r op, key []byte) bool {
	return bytes.Compare(p.bytes(r.key), key) <= 0 && bytes.Compare(key, p.bytes(r.value)) < 0
}

// dropJournal leaves the journal's entries out, once a pending commit has put all their changes in chunks.
func (p *pending) dropJournal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ops = slices.DeleteFunc(p.ops, func(o op) bool { return o.prefix>>56 == journalSpace })
}

// apply commits one batch that has the effect of all the pending ones in turn. Being one, it reaches the tables
// whole or not at all, so the position that they hold is still true of them.
func (p *pending) apply(db *pebble.DB) error {
	if len(p.encoded) == 0 {
		return nil
	}
	if p.batch == nil {
		p.batch = db.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * pendingBytes))
	}
	slices.SortFunc(p.ops, func(a, b op) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(p.bytes(a.key), p.bytes(b.key)), cmp.Compare(a.key.start, b.key.start))
	})
	// Ranges are deleted first, so what was written in one before its deletion must be left out.
	for _, r := range p.ranges {
		_ = p.batch.DeleteRange(p.bytes(r.key), p.bytes(r.value), nil) // as for set
		i, _ := slices.BinarySearchFunc(p.ops, p.bytes(r.key), func(o op, key []byte) int { return bytes.Compare(p.bytes(o.key), key) })
		for ; i < len(p.ops) && p.covers(r, p.bytes(p.ops[i].key)); i++ {
			if p.ops[i].key.start < r.key.start {
				p.ops[i].kind = pebble.InternalKeyKindInvalid
			}
		}
	}
	for i, o := range p.ops {
		switch key := p.bytes(o.key); {
		case i+1 < len(p.ops) && p.ops[i+1].kind != pebble.InternalKeyKindMerge && bytes.Equal(key, p.bytes(p.ops[i+1].key)):
			// The next one replaces it.
		case o.kind == pebble.InternalKeyKindSet:
			set(p.batch, key, p.bytes(o.value))
		case o.kind == pebble.InternalKeyKindMerge:
			_ = p.batch.Merge(key, p.bytes(o.value), nil) // as for set
		case o.kind == pebble.InternalKeyKindDelete:
			_ = p.batch.Delete(key, nil) // as for set
		}
	}
	err := p.batch.Commit(pebble.NoSync)
	p.batch.Reset()
	if p.encoded, p.ops, p.ranges = p.encoded[:0], p.ops[:0], p.ranges[:0]; cap(p.encoded) > 2*pendingBytes {
		p.encoded, p.ops = nil, nil
	}
	clear(p.keys[:])
	return err
}
