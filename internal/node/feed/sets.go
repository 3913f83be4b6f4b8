package feed

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// prefixes is sorted, and none of them begins with another.
type prefixes []string

func newPrefixes(all []string) (p prefixes) {
	for _, prefix := range slices.Sorted(slices.Values(all)) {
		if len(p) == 0 || !strings.HasPrefix(prefix, p[len(p)-1]) {
			p = append(p, prefix)
		}
	}
	return p
}

// cover is false for the cluster's own slots, whose names begin with a control character.
func (p prefixes) cover(slot string) bool {
	i, found := slices.BinarySearch(p, slot)
	return slot >= " " && (found || i > 0 && strings.HasPrefix(slot, p[i-1]))
}

func appendStrings(b []byte, all []string) []byte {
	b = wire.AppendUint(b, uint64(len(all)))
	for _, s := range all {
		b = wire.AppendString(b, s)
	}
	return b
}

func readStrings(r *wire.Reader) []string {
	all := make([]string, r.Count())
	for i := range all {
		all[i] = r.Text()
	}
	return all
}

func appendEntry(b []byte, e *replica.Entry) []byte {
	return e.Record.Append(wire.AppendString(b, e.Slot))
}

// readEntries reads to the end.
func readEntries(r *wire.Reader) (entries []replica.Entry) {
	for all := r.Len(); r.Len() > 0; {
		if entries = append(entries, replica.Entry{Slot: r.Text(), Record: paxos.ReadRecord(r)}); len(entries) == 1 {
			entries = slices.Grow(entries, r.Len()/(all-r.Len())) // as if all were like the first
		}
	}
	return entries
}

// sizeOf is about the memory of an entry.
func sizeOf(e *replica.Entry) int {
	p := &e.Record.Proposal
	return 192 + len(e.Slot) + len(p.Owner) + len(p.Key) + len(p.Value)
}

func sizeOfAll(entries []replica.Entry) (size int) {
	for i := range entries {
		size += sizeOf(&entries[i])
	}
	return size
}

// recent is the slots that were given lately. To forget one only has it given again. It holds 128 bits of each name's hash,
// under seeds that no client knows, so the garbage collector has nothing to follow.
type recent struct {
	mu         sync.Mutex
	limit      int // of each generation
	young, old hashSet
	// shared, unless nil, counts the bytes of all the sets that share sharedSetBytes. Of those, charged are this one's.
	shared  *atomic.Int64
	charged int64
}

// The sets of a node's watchers share sharedSetBytes. Beyond that each generation has only leastLimit slots, which a feed's
// own reservation covers.
const sharedSetBytes, leastLimit = 32 << 20, 256

// full reports whether the young generation may grow no further. It needs r.mu.
func (r *recent) full() bool {
	return r.young.count >= r.limit || r.shared != nil && r.young.count >= leastLimit && r.shared.Load() > sharedSetBytes
}

// charge brings r.shared up to date. It needs r.mu.
func (r *recent) charge() {
	const hashBytes = 16
	if bytes := hashBytes * int64(len(r.young.places)+len(r.old.places)); r.shared != nil && bytes != r.charged {
		r.shared.Add(bytes - r.charged)
		r.charged = bytes
	}
}

// release gives back the set's share. A catch-up that is ending may still use the set.
func (r *recent) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.young, r.old = hashSet{}, hashSet{}
	r.charge()
	r.shared, r.limit = nil, leastLimit
}

// hash is never zero.
type hash [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashOf(slot string) hash {
	return hash{maphash.String(seeds[0], slot), maphash.String(seeds[1], slot) | 1}
}

// hashSet has linear probing, and is at most half full. A look-up misses the processor's cache once, where a map's would thrice.
type hashSet struct {
	places []hash
	count  int
}

func newHashSet(room int) hashSet { return hashSet{places: make([]hash, 2<<bits.Len(uint(room)))} }

func (s *hashSet) place(h hash) *hash {
	for i := h[0]; ; i++ {
		if at := &s.places[i&uint64(len(s.places)-1)]; *at == h || *at == (hash{}) {
			return at
		}
	}
}

func (s *hashSet) prefetch(h hash) {
	if s.count > 0 {
		prefetch.Start(&s.places[h[0]&uint64(len(s.places)-1)], 1)
	}
}

func (s *hashSet) has(h hash) bool { return s.count > 0 && *s.place(h) == h }

func (s *hashSet) add(h hash) {
	if s.count++; 2*s.count > len(s.places) {
		old := s.places
		s.places = newHashSet(s.count).places
		for _, kept := range old {
			if kept != (hash{}) {
				*s.place(kept) = kept
			}
		}
	}
	*s.place(h) = h
}

func (r *recent) has(slot string) bool {
	h := hashOf(slot)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holds(h)
}

// admit adds the entries' slots, and returns the entries that are news. It reuses their memory.
func (r *recent) admit(entries []replica.Entry) []replica.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	news := entries[:0]
	for i, h := range r.hashes(len(entries), func(i int) string { return entries[i].Slot }) {
		if !r.holds(h) {
			if r.young.add(h); r.full() {
				r.young, r.old = hashSet{}, r.young
			}
			r.charge()
		} else if !entries[i].Record.Conflicted() {
			continue
		}
		news = append(news, entries[i])
	}
	clear(entries[len(news):])
	return news
}

// lacking returns those of the slots that were not given lately.
func (r *recent) lacking(slots []string) (lacked []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, h := range r.hashes(len(slots), func(i int) string { return slots[i] }) {
		if !r.holds(h) {
			lacked = append(lacked, slots[i])
		}
	}
	return lacked
}

func (r *recent) holds(h hash) bool { return r.young.has(h) || r.old.has(h) }

// hashes yields the hash of each of some slots. It prefetches their places in runs, so that the waits for memory overlap.
// It needs r.mu.
func (r *recent) hashes(count int, slotAt func(int) string) iter.Seq2[int, hash] {
	return func(yield func(int, hash) bool) {
		var room [16]hash
		for first := 0; first < count; first += len(room) {
			run := room[:min(len(room), count-first)]
			for i := range run {
				run[i] = hashOf(slotAt(first + i))
				r.young.prefetch(run[i])
				r.old.prefetch(run[i])
			}
			for i, h := range run {
				if !yield(first+i, h) {
					return
				}
			}
		}
	}
}

// age forgets the slots from before it was last called.
func (r *recent) age() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.young, r.old = newHashSet(r.young.count), r.young
}
