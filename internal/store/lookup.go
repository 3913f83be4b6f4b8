package store

import (
	"cmp"
	"container/heap"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/core/seal"
	"github.com/verdict-project/verdict/internal/store/changelog"
	"github.com/verdict-project/verdict/internal/store/codec"
	"github.com/verdict-project/verdict/internal/store/iblt"
	"github.com/verdict-project/verdict/internal/store/recent"
	"github.com/verdict-project/verdict/internal/store/runs"
)

// Record returns the slot's record, or the zero Record if there is none.
func (g *Group) Record(slot string) (record paxos.Record, err error) {
	err = g.store.use(func() (err error) {
		record, err = g.lookUp(slot)
		return err
	})
	return record, err
}

// Recall returns the slot's record if that takes no read of the disk, and otherwise false. It never waits for the disk,
// and seldom allocates. It covers the two cases on the path of a decision: a slot that was written a moment ago, and
// one that was never written, which the tables' filters rule out.
func (g *Group) Recall(slot string) (record paxos.Record, known bool) {
	return (&Hint{group: g, slot: slot, hash: recent.HashOf(slot)}).Recall()
}

// Recall is that of the hint's group and slot. The hint may be of any age.
func (h *Hint) Recall() (record paxos.Record, known bool) {
	g, slot, hash := h.group, h.slot, h.hash
	if g.store.fuse.Err() != nil {
		return record, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.young.Get(slot, hash, &record):
		known = true
	case g.frozen != nil:
		known = g.older.Get(slot, hash, &record) || !g.tablesMayContain(h)
	default:
		known = !g.tablesMayContain(h) || g.older.Get(slot, hash, &record)
	}
	return record, known
}

// lookUp gives the zero Record for a retired slot, of which the tables may hold anything or nothing.
func (g *Group) lookUp(slot string) (paxos.Record, error) {
	record, err := g.lookUpStored(slot)
	if g.Markers().Retired().Stage(slot) == seal.Retired {
		record = paxos.Record{}
	}
	return record, err
}

func (g *Group) lookUpStored(slot string) (record paxos.Record, err error) {
	if record, ok := g.Recall(slot); ok {
		return record, nil
	}
	err = g.store.tables.Get(g.id, slot, func(value []byte) (err error) {
		record, err = codec.DecodeRecord(value)
		return err
	})
	return record, err
}

// Scan shows visit the records whose slots have the prefix and sort after the
// given slot, in order, until it returns false. They include all that was
// committed before the call.
func (g *Group) Scan(prefix, after string, visit func(replica.Entry) bool) error {
	return g.ScanFrom(max(prefix, after+"\x00"), func(e replica.Entry) bool { return strings.HasPrefix(e.Slot, prefix) && visit(e) })
}

// ScanFrom is Scan for all the slots from one on.
func (g *Group) ScanFrom(from string, visit func(replica.Entry) bool) error {
	return g.store.use(func() error {
		return g.iterate(from, func(r *records) error {
			for r.Next() {
				slot := string(r.Slot())
				record, err := codec.DecodeRecord(r.Value())
				if err != nil || !visit(replica.Entry{Slot: slot, Record: record}) {
					return err
				}
			}
			return nil
		})
	})
}

// Conflicts returns the number of slots that have conflicting decisions.
func (g *Group) Conflicts() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.conflicts)
}

// ScanConflicts is Scan for those slots alone.
func (g *Group) ScanConflicts(after string, visit func(replica.Entry) bool) error {
	g.mu.Lock()
	slots := g.conflicts.After(after)
	g.mu.Unlock()
	return g.visitEach(slots, visit)
}

// ScanUndecided is Scan for the slots that were replica.Unfinished when it was called. It reads no
// other record. A slot that has been decided since is shown as decided.
func (g *Group) ScanUndecided(after string, visit func(replica.Entry) bool) error {
	g.mu.Lock()
	slots, head := g.settle().Undecided.After(after), g.head
	g.mu.Unlock()
	return g.visitEach(slots, func(e replica.Entry) bool {
		g.mu.Lock()
		if g.head == head && g.markers.Stage(e.Slot) == seal.Sealed && !replica.Unfinished(e.Record, seal.Sealed) {
			g.sums.Undecided.Set(e.Slot, false) // the seal has outranked its vote, and nothing else would remove the name
		}
		g.mu.Unlock()
		return visit(e)
	})
}

func (g *Group) visitEach(slots []string, visit func(replica.Entry) bool) error {
	slices.Sort(slots)
	return g.store.use(func() error {
		for _, slot := range slots {
			record, err := g.lookUp(slot)
			if err != nil || record != (paxos.Record{}) && !visit(replica.Entry{Slot: slot, Record: record}) {
				return err
			}
		}
		return nil
	})
}

// records is a group's records as they were at one moment, in order of slot.
type records struct {
	// These are of that moment, and of the whole group.
	head    changelog.Point
	count   uint64
	digest  iblt.Digest
	cuts    int
	deleted *seal.Markers
	// hidden has the spans that Next passes over. It is all that was retired, unless the reader sets it to deleted.
	hidden *seal.Markers
	// pause, if set, is called every few dozen microseconds, also among hidden records.
	pause func()
	read  int

	recent    [2]heldHeap // the young and the older
	tables    *runs.Iterator
	inTables  bool // tables is at a record
	tookTable bool // which has been shown, or hidden

	slot, value, name, scratch []byte
}

// iterate calls read with the records of the slots from some name on. An error of the tables is reported, so read may
// take one for the end of the records.
func (g *Group) iterate(from string, read func(*records) error) error {
	g.editing.Lock()
	g.mu.Lock()
	r := &records{head: g.head, count: g.count, digest: g.settle().Digest, tookTable: true}
	r.cuts, r.deleted, r.hidden = g.cuts, g.deleted, g.markers.Retired()
	g.young.Pin()
	defer g.young.Unpin()
	if r.recent[0] = g.young.AppendHeld(nil, from); g.frozen != nil {
		g.older.Pin()
		defer g.older.Unpin()
		r.recent[1] = g.older.AppendHeld(nil, from)
	}
	view := g.store.tables.View()
	g.mu.Unlock()
	g.editing.Unlock()
	defer view.Release()

	// A heap, because most callers read only a page, and that need not wait for all the rest to be sorted.
	heap.Init(&r.recent[0])
	heap.Init(&r.recent[1])
	r.tables = view.Iterate(g.id, from)
	err := read(r)
	return cmp.Or(r.tables.Close(), err)
}

// Next moves to the next record, and reports whether there is one.
func (r *records) Next() bool {
	for r.nextStored() {
		if r.read++; r.pause != nil && r.read%yieldRecords == 0 {
			r.pause()
		}
		if r.hidden.Stage(codec.TextOf(r.slot)) != seal.Retired {
			return true
		}
	}
	return false
}

func (r *records) nextStored() bool {
	if r.tookTable {
		r.inTables = r.tables.Next()
	}
	first := &r.recent[0]
	if older := &r.recent[1]; len(*older) > 0 && (len(*first) == 0 || (*older)[0].Slot < (*first)[0].Slot) {
		first = older
	}
	if len(*first) == 0 || r.inTables && string(r.tables.Slot()) < (*first)[0].Slot {
		if r.tookTable = r.inTables; r.inTables {
			r.slot, r.value = r.tables.Slot(), r.tables.Value()
		}
		return r.inTables
	}
	next := (*first)[0]
	for i := range r.recent {
		if h := &r.recent[i]; len(*h) > 0 && (*h)[0].Slot == next.Slot {
			heap.Pop(h)
		}
	}
	r.name = append(r.name[:0], next.Slot...)
	r.slot, r.value = r.name, next.Encoded(&r.scratch)
	r.tookTable = r.inTables && string(r.tables.Slot()) == next.Slot
	return true
}

// Slot and Value, which is the encoded record, are valid until the next call of Next.
func (r *records) Slot() []byte  { return r.slot }
func (r *records) Value() []byte { return r.value }

// heldHeap has the least slot on top.
type heldHeap []recent.Held

func (h *heldHeap) Len() int           { return len(*h) }
func (h *heldHeap) Less(i, j int) bool { return (*h)[i].Slot < (*h)[j].Slot }
func (h *heldHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *heldHeap) Push(x any)         { *h = append(*h, x.(recent.Held)) }

// Pop returns nothing, since its caller has read the top.
func (h *heldHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
