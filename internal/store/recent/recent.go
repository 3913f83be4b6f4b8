// Package recent keeps in memory what one group has written between two checkpoints. Its caller does the locking.
package recent

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/wire"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/frame"
	"github.com/verdict-project/verdict/internal/store/iblt"
)

// Table is one group's writes between two checkpoints. It is at once the newest part of the group's change log, a
// hash table of its latest records, and the queue of what its sums have yet to take in.
//
// Neither an entry nor the index holds a pointer, so the garbage collector does not look inside them.
type Table struct {
	// chunks hold each slot and its record, as a frame has them. A group's records lie side by side, because memory is
	// ten times as quick to read in order. Those bytes are never used again, so a record that refers to them may be kept.
	chunks [][]byte
	tail   []byte // the used part of the last chunk

	base    changelog.Point // before the first entry
	entries []entry         // one for each change, in order
	steps   []step          // see changes.go

	// index is a hash table with linear probing, at most half full. A place holds the upper half of a slot's hash, and
	// 1 + the index of its last entry.
	index []uint64
	slots int
	// expected is how many entries the group had before the last checkpoint, so that the table seldom has to grow.
	expected int

	// The sums have taken in the decisions before summedDecisions, and every record before summedAll: see sums.go.
	summedDecisions, summedAll int
}

// New returns an empty table for the changes after base.
func New(base changelog.Point) *Table { return &Table{base: base} }

// Start returns the point before the first entry.
func (t *Table) Start() changelog.Point { return t.base }

// Len returns the number of entries.
func (t *Table) Len() int { return len(t.entries) }

// entry is one change of a slot.
type entry struct {
	// hash is what the group's sums held for the slot when this entry was last its latest. Until the entry is summed,
	// that is the hash of an earlier record, or zero.
	hash          iblt.Digest
	chunk, offset uint32 // of the slot, which the record follows
	mark          uint32 // see changelog.Point
	back          uint16 // how many entries ago the slot was last changed; 0 if never, or too many
	skip          uint8  // as in frame.OpMark; 0 if the record is stored as it is
	traits        codec.Traits
}

// The traits that an entry gains in memory.
const (
	superseded = codec.Conflicted << (iota + 1) // the slot has a later entry, or none at all
	summed
	blank // it names no slot: see frame.Restatement
)

var slotSeed = maphash.MakeSeed()

// HashOf returns the hash by which any table finds a slot.
func HashOf(slot string) uint32 { return uint32(maphash.String(slotSeed, slot) >> 32) }

// bytesOf returns an entry's slot and its stored record, which for a mark is the vote.
func (t *Table) bytesOf(e *entry) (slot string, record []byte) {
	r := wire.NewReader(t.chunks[e.chunk][e.offset:])
	return codec.TextOf(r.Bytes()), r.Bytes()
}

// StoredAt returns the stored record of the entry with index i.
func (t *Table) StoredAt(i int) []byte {
	_, record := t.bytesOf(&t.entries[i])
	return record
}

func (t *Table) slotOf(e *entry) string {
	r := wire.NewReader(t.chunks[e.chunk][e.offset:])
	return codec.TextOf(r.Bytes())
}

// place returns the slot's place in the index, which holds 0 if the slot has no entry.
func (t *Table) place(slot string, hash uint32) *uint64 {
	mask := uint32(len(t.index) - 1)
	for i := hash; ; i++ {
		at := &t.index[i&mask]
		if *at == 0 || uint32(*at>>32) == hash && t.slotOf(&t.entries[uint32(*at)-1]) == slot {
			return at
		}
	}
}

// Find returns the index of the slot's last entry, or -1.
func (t *Table) Find(slot string, hash uint32) int {
	if t.slots == 0 {
		return -1
	}
	return int(uint32(*t.place(slot, hash))) - 1
}

// Get reads the slot's record, if it has one here. The record's strings are parts of a chunk.
func (t *Table) Get(slot string, hash uint32, record *paxos.Record) bool {
	i := t.Find(slot, hash)
	if i < 0 {
		return false
	}
	e := &t.entries[i]
	_, b := t.bytesOf(e)
	b = b[e.skip:]
	r := wire.NewSharingReader(b, codec.TextOf(b))
	if e.skip > 0 {
		*record = paxos.Decision(paxos.ReadProposal(&r))
	} else {
		*record = paxos.ReadRecord(&r)
	}
	return true
}

// A Hint says that a write, though it is logged whole, is the decision that a frame.OpMark would make of an entry. The two
// then share their bytes. A replay has only the zero Hint, which says nothing.
type Hint struct {
	Vote uint32 // the entry's index
	Skip uint8
}

// Apply adds the write that f is at, and returns its slot. It returns false for a mark whose vote is not here.
func (t *Table) Apply(f *frame.Reader, hint Hint) (slot string, ok bool) {
	e := entry{hash: f.Was, mark: f.Position.Mark(), traits: f.Traits}
	if hint.Skip != 0 {
		hash := HashOf(codec.TextOf(f.Key))
		if at := t.placeOf(hint.Vote, hash); at != nil {
			vote := &t.entries[hint.Vote]
			e.chunk, e.offset, e.skip = vote.chunk, vote.offset, hint.Skip
			t.add(at, hash, e)
			return codec.TextOf(f.Key), true
		}
	}
	if f.Kind != frame.OpMark {
		slot = codec.TextOf(f.Key)
		e.chunk, e.offset = t.keep(f.Both)
	} else {
		if f.Back-1 >= uint64(len(t.entries)) {
			return "", false
		}
		vote := &t.entries[len(t.entries)-int(f.Back)]
		slot, e.chunk, e.offset, e.skip = t.slotOf(vote), vote.chunk, vote.offset, f.Skip
	}
	if 2*t.slots >= len(t.index) {
		t.grow()
	}
	hash := HashOf(slot)
	t.add(t.place(slot, hash), hash, e)
	return slot, true
}

// placeOf returns the place of the slot that has a hash and a last entry, or nil. It reads no name.
func (t *Table) placeOf(last, hash uint32) *uint64 {
	want, mask := uint64(hash)<<32|uint64(last+1), uint32(len(t.index)-1)
	for i := hash; t.slots > 0 && t.index[i&mask] != 0; i++ {
		if t.index[i&mask] == want {
			return &t.index[i&mask]
		}
	}
	return nil
}

// AddBlank adds a change that names no slot.
func (t *Table) AddBlank(mark uint32) {
	t.entries = append(t.entries, entry{mark: mark, traits: blank | superseded})
}

// add makes e the last entry of the slot that has a place and a hash.
func (t *Table) add(at *uint64, hash uint32, e entry) {
	if *at == 0 {
		t.slots++
	} else {
		i := int(uint32(*at)) - 1
		last := &t.entries[i]
		last.traits |= superseded
		if e.hash = last.hash; len(t.entries)-i <= math.MaxUint16 {
			e.back = uint16(len(t.entries) - i)
		}
	}
	if len(t.entries) == cap(t.entries) {
		t.entries = slices.Grow(t.entries, len(t.entries)) // append would add only a quarter, and so leave far more garbage
	}
	t.entries = append(t.entries, e)
	*at = uint64(hash)<<32 | uint64(len(t.entries))
}

// Recycle returns an empty table for the changes after base. It takes over t's entries if they are of about the right
// size, so t must not be used again.
func (t *Table) Recycle(base changelog.Point, expected int) *Table {
	next := &Table{base: base, expected: expected}
	if expected <= cap(t.entries) && cap(t.entries) < 3*expected {
		next.entries = t.entries[:0]
	}
	return next
}

func (t *Table) grow() {
	if t.entries == nil {
		t.entries = make([]entry, 0, t.expected+t.expected/4)
	}
	old := t.index
	t.index = make([]uint64, max(2*len(old), 8, 1<<bits.Len(uint(t.expected))))
	mask := uint64(len(t.index) - 1)
	for _, at := range old {
		if at == 0 {
			continue
		}
		i := at >> 32
		for t.index[i&mask] != 0 {
			i++
		}
		t.index[i&mask] = at
	}
}

// Forget leaves no slot a record. The entries stay, so that each keeps its seq.
func (t *Table) Forget() {
	for i := range t.entries {
		t.entries[i].traits |= superseded
	}
	t.index, t.slots = nil, 0
}

// pointBefore returns the point before the entry with index i, which may be one beyond the last.
func (t *Table) pointBefore(i int) changelog.Point {
	if i == 0 {
		return t.base
	}
	return changelog.Point{Seq: t.base.Seq + uint64(i), Mark: t.entries[i-1].mark}
}

// Held is a slot's last record, apart from the entry, which may change.
type Held struct {
	Slot   string
	Stored []byte
	skip   uint8
}

// Encoded returns the record. It may use scratch.
func (h *Held) Encoded(scratch *[]byte) []byte {
	if h.skip == 0 {
		return h.Stored
	}
	*scratch = frame.AppendMarked((*scratch)[:0], h.Stored, h.skip)
	return *scratch
}

// AppendHeld appends the records of the slots from some name on, in no order.
func (t *Table) AppendHeld(to []Held, from string) []Held {
	for i := range t.entries {
		if e := &t.entries[i]; e.traits&superseded == 0 {
			if slot, stored := t.bytesOf(e); slot >= from {
				to = append(to, Held{slot, stored, e.skip})
			}
		}
	}
	return to
}

// chunkBytes is the most that is allocated at once for small records. A string that is kept keeps its whole chunk.
const chunkBytes = 16 << 10

// keep copies an encoded slot and record, and returns their place.
func (t *Table) keep(b []byte) (chunk, offset uint32) {
	if len(b) > cap(t.tail)-len(t.tail) {
		t.tail = slices.Grow([]byte(nil), max(len(b), min(max(2*cap(t.tail), 16*t.expected), chunkBytes)))
		t.chunks = append(t.chunks, t.tail[:cap(t.tail)])
	}
	t.tail = append(t.tail, b...)
	return uint32(len(t.chunks) - 1), uint32(len(t.tail) - len(b))
}
