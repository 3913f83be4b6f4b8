// Package recent keeps in memory what one group has written between two checkpoints. Its caller does the locking.
package recent

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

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
	// index is a hash table with linear probing, at most half full. A place holds the upper half of a slot's hash, and
	// 1 + the index of its last entry, or of the vote that links to that.
	index []uint64
	slots int

	base    changelog.Point // before the first entry
	entries []entry         // one for each change, in order
	// The sums have taken in the decisions before summedDecisions, and every record before summedAll: see sums.go.
	summedDecisions int

	tail   []byte  // the used part of the last chunk
	chunks []chunk // see chunks.go

	summedAll int
	steps     []step // see changes.go
	// expected is how many entries the group had before the last checkpoint, so that the table seldom has to grow.
	expected int
	spare    []uint64 // an earlier table's index, until this one has its own

	spareChunks [][]byte // an earlier table's
	copies      []byte   // see handOut
	pins        atomic.Int32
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
	hash   iblt.Digest
	mark   uint32 // see changelog.Point
	chunk  uint32
	offset uint16 // of the slot, which the record follows
	back   uint16 // how many entries ago the slot was last changed; 0 if never, or too many
	// link is 15 bits of the slot's hash. Once a decision shares this vote's bytes, it is linked + how many entries later that is.
	link   uint16
	skip   uint8 // as in frame.OpMark; 0 if the record is stored as it is
	traits codec.Traits
}

const linked = 1 << 15

// The traits that an entry gains in memory.
const (
	superseded = codec.Conflicted << (iota + 1) // the slot has a later entry, or none at all
	summed
	blank // it names no slot: see frame.Restatement
)

var slotSeed = maphash.MakeSeed()

// HashOf returns the hash by which any table finds a slot.
func HashOf(slot string) uint32 { return uint32(maphash.String(slotSeed, slot) >> 32) }

// cutField returns the field that b begins with, behind its length, and the rest. A frame.Reader has checked those bytes.
func cutField(b []byte) (field, rest []byte) {
	size := 0
	for shift, more := 0, true; more; shift += 7 { // which the compiler inlines, unlike binary.Uvarint
		size, more, b = size|int(b[0]&0x7f)<<(shift&63), b[0] >= 0x80, b[1:]
	}
	return b[:size:size], b[size:]
}

// bytesOf returns an entry's slot and its stored record, which for a mark is the vote.
func (t *Table) bytesOf(e *entry) (slot string, record []byte) {
	name, rest := cutField(t.chunks[e.chunk].bytes[e.offset:])
	record, _ = cutField(rest)
	return codec.TextOf(name), record
}

// StoredAt returns the stored record of the entry with index i.
func (t *Table) StoredAt(i int) []byte {
	_, record := t.bytesOf(&t.entries[i])
	return record
}

func (t *Table) slotOf(e *entry) string {
	name, _ := cutField(t.chunks[e.chunk].bytes[e.offset:])
	return codec.TextOf(name)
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
	return t.lastAt(*t.place(slot, hash))
}

// lastAt returns the index of the last entry of the slot that has some place, or -1.
func (t *Table) lastAt(place uint64) int {
	i := int(uint32(place)) - 1
	if i >= 0 && t.entries[i].link >= linked {
		i += int(t.entries[i].link - linked)
	}
	return i
}

// Get reads the slot's record, if it has one here. The record may be kept.
func (t *Table) Get(slot string, hash uint32, record *paxos.Record) bool {
	i := t.Find(slot, hash)
	if i < 0 {
		return false
	}
	e := &t.entries[i]
	_, b := t.bytesOf(e)
	b = t.handOut(e, b[e.skip:])
	r := wire.NewSharingReader(b, codec.TextOf(b))
	if e.skip > 0 {
		*record = paxos.Decision(paxos.ReadProposal(&r))
	} else {
		*record = paxos.ReadRecord(&r)
	}
	return true
}

// A Hint is what the encoding of a write has found out. A replay has only the zero Hint, which says nothing.
type Hint struct {
	Hash uint32 // of the slot, or 0
	Last uint32 // 1 + the index of the slot's last entry, or 0
	// Skip says that the write, though it is logged whole, is the decision that a frame.OpMark would make of that entry.
	// The two then share their bytes.
	Skip uint8
}

// Apply adds the write that f is at, and returns its slot. It returns false for a mark whose vote is not here.
func (t *Table) Apply(f *frame.Reader, hint Hint) (slot string, ok bool) {
	slot, back := codec.TextOf(f.Key), len(t.entries)-int(hint.Last)+1
	e := t.extend()
	e.mark, e.traits = f.Position.Mark(), f.Traits
	if hint.Skip != 0 && back < linked {
		if vote := &t.entries[hint.Last-1]; vote.traits&(superseded|codec.Decided) == 0 && vote.link == uint16(hint.Hash%linked) {
			e.hash, e.chunk, e.offset, e.back, e.skip = vote.hash, vote.chunk, vote.offset, uint16(back), hint.Skip
			vote.link, vote.traits = linked+e.back, vote.traits|superseded
			return slot, true
		}
	}
	if e.hash = f.Was; f.Kind != frame.OpMark {
		e.chunk, e.offset = t.keep(f.Both)
	} else if before := t.entries[:len(t.entries)-1]; f.Back-1 < uint64(len(before)) {
		vote := &before[len(before)-int(f.Back)]
		slot, e.chunk, e.offset, e.skip = t.slotOf(vote), vote.chunk, vote.offset, f.Skip
	} else {
		t.entries = before
		return "", false
	}
	if hint.Hash == 0 {
		hint.Hash = HashOf(slot)
	}
	t.enter(e, slot, hint.Hash)
	return slot, true
}

// extend adds a zero entry.
func (t *Table) extend() *entry {
	if len(t.entries) == cap(t.entries) {
		t.entries = slices.Grow(t.entries, max(len(t.entries), t.expected+t.expected/4)) // append would add only a quarter, and so leave far more garbage
	}
	t.entries = append(t.entries, entry{})
	return &t.entries[len(t.entries)-1]
}

// AddBlank adds a change that names no slot.
func (t *Table) AddBlank(mark uint32) {
	t.entries = append(t.entries, entry{mark: mark, traits: blank | superseded})
}

// enter makes the newest entry its slot's last.
func (t *Table) enter(e *entry, slot string, hash uint32) {
	if 2*t.slots >= len(t.index) {
		t.grow()
	}
	at := t.place(slot, hash)
	if i := t.lastAt(*at); i < 0 {
		t.slots++
	} else {
		last := &t.entries[i]
		last.traits |= superseded
		if e.hash = last.hash; len(t.entries)-1-i <= math.MaxUint16 {
			e.back = uint16(len(t.entries) - 1 - i)
		}
	}
	e.link = uint16(hash % linked)
	*at = uint64(hash)<<32 | uint64(len(t.entries))
}

// Recycle returns an empty table for the changes after base. It takes over t's entries, index and chunks if they are of about the right
// size, so t must not be used again.
func (t *Table) Recycle(base changelog.Point, expected int) *Table {
	next := &Table{base: base, expected: expected}
	if free := t.freeChunks(); cap(t.entries) < 3*expected {
		if next.spareChunks = free; expected <= cap(t.entries) {
			next.entries, next.spare = t.entries[:0], t.index
		}
	}
	return next
}

func (t *Table) grow() {
	old := t.index
	if size := max(2*len(old), 8, 1<<bits.Len(uint(t.expected))); size <= cap(t.spare) {
		t.index = t.spare[:size]
		clear(t.index)
	} else {
		t.index = make([]uint64, size)
	}
	t.spare = nil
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

// AppendHeld appends the records of the slots from some name on, in no order. They are valid until Recycle, or while the table is pinned.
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
