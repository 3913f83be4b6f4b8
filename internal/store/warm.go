package store

import (
	"slices"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store/prefetch"
	"github.com/verdict-project/verdict/internal/store/recent"
	"github.com/verdict-project/verdict/internal/store/runs"
)

// groupFront is the part of a Group that every write touches.
const groupFront = unsafe.Offsetof(Group{}.saved)

// A Hint names a slot that is about to be recalled.
type Hint struct {
	group *Group
	slot  string
	hash  uint32
	// absentIn is a version of the tables that has no record of the slot, or 0.
	absentIn uint64
}

// Slot returns the slot that the hint names.
func (h *Hint) Slot() string { return h.slot }

// Hint returns the hint for one of the group's slots.
func (g *Group) Hint(slot string) Hint {
	prefetch.ToWrite(g, unsafe.Offsetof(g.queued))
	return Hint{group: g, slot: slot, hash: recent.HashOf(slot)}
}

// Warm prepares for calls of Recall on one store, and uses the hints up.
//
// For a recent slot it brings into the processor's cache its place in the index, its entry and its record. Each of those
// gives the address of the next, so there is a pass over all hints for each. About the other slots it asks the tables' filters.
func Warm(hints []Hint) {
	for _, h := range hints {
		h.group.mu.Lock()
		h.group.young.Warm(h.hash, 0)
		h.group.mu.Unlock()
	}
	young, others := hints[:0], make([]Hint, 0, usualHints)
	for _, h := range hints {
		g := h.group
		if g.mu.Lock(); g.young.Warm(h.hash, 1) {
			young = append(young, h)
		} else {
			g.older.Warm(h.hash, 0)
			prefetch.Start(&g.absent, unsafe.Offsetof(g.absent.name)+uintptr(len(h.slot)))
			others = append(others, h)
		}
		g.mu.Unlock()
	}
	screen(others)
	for _, h := range young {
		h.group.mu.Lock()
		h.group.young.Warm(h.hash, 2)
		h.group.mu.Unlock()
	}
}

// WarmNew is Warm for slots that are most likely new. It notes the filters' answers in the hints, for [Hint.Recall].
func WarmNew(hints []Hint) {
	if len(hints) == 0 {
		return
	}
	questions, places := make([]runs.Question, 0, usualHints), make([]*uint64, 0, 2*usualHints)
	for i := range hints {
		h := &hints[i]
		g := h.group
		g.mu.Lock()
		if places = append(places, g.young.Place(h.hash)); g.frozen != nil {
			places = append(places, g.older.Place(h.hash))
		}
		g.mu.Unlock()
		questions = append(questions, runs.Question{Group: g.id, Slot: h.slot})
	}
	for _, place := range places { // together, since a lock would wait for each
		prefetch.Start(place, 1)
	}
	version := hints[0].group.store.tables.Screen(questions)
	for i := range hints {
		if !questions[i].MayContain {
			hints[i].absentIn = version
		}
	}
}

// usualHints are handled without an allocation.
const usualHints = 24

// absence is a slot of which one version of the tables has no record.
type absence struct {
	version uint64
	length  uint8
	name    [119]byte
}

// screen asks the filters about one slot of each group, and notes the absent ones for [Group.tablesMayContain].
func screen(hints []Hint) {
	asked, questions := hints[:0], make([]runs.Question, 0, usualHints)
	for _, h := range hints {
		if len(h.slot) <= len(absence{}.name) && !slices.ContainsFunc(asked, func(other Hint) bool { return other.group == h.group }) {
			asked, questions = append(asked, h), append(questions, runs.Question{Group: h.group.id, Slot: h.slot})
		}
	}
	if len(asked) == 0 {
		return
	}
	version := asked[0].group.store.tables.Screen(questions)
	for i, h := range asked {
		if g := h.group; !questions[i].MayContain {
			g.mu.Lock()
			g.absent.version, g.absent.length = version, uint8(copy(g.absent.name[:], h.slot))
			g.mu.Unlock()
		}
	}
}

// tablesMayContain is runs.Set.MayContain, unless Warm or WarmNew has had the answer from the very same tables. The caller holds g.mu.
func (g *Group) tablesMayContain(h *Hint) bool {
	a, tables := &g.absent, g.store.tables
	if version := tables.Version(); h.absentIn == version || a.version == version && string(a.name[:a.length]) == h.slot {
		return false
	}
	return tables.MayContain(g.id, h.slot)
}

// warmWrites is about how many writes are prepared at once, so that all that they need stays in the nearest cache.
const warmWrites = 48

// warm is Warm for encoding the first few of some updates, and returns how many. The caller holds store.writing.
func (f *draft) warm(updates []Update) (count int) {
	for writes := 0; count < len(updates) && writes < warmWrites; count++ {
		u := &updates[count]
		prefetch.Start(u.Group, groupFront)
		prefetch.Start(unsafe.SliceData(u.Batch.Writes), uintptr(len(u.Batch.Writes))*unsafe.Sizeof(replica.Write{}))
		prefetch.Start(unsafe.SliceData(u.Batch.InRuns), uintptr(len(u.Batch.InRuns))*unsafe.Sizeof(replica.RunWrite{}))
		writes += len(u.Batch.Writes) + len(u.Batch.InRuns)
	}
	for _, u := range updates[:count] {
		u.Group.young.WarmFront()
		for _, w := range u.Batch.InRuns {
			prefetch.Start(w.Slot, unsafe.Sizeof(*w.Slot))
		}
		for i := range u.Batch.Writes {
			w := &u.Batch.Writes[i]
			prefetch.Start(unsafe.StringData(w.Slot), uintptr(len(w.Slot)))
			prefetch.Start(unsafe.StringData(w.Now.Proposal.Value), 1)
		}
	}
	for _, u := range updates[:count] {
		for _, w := range u.Batch.InRuns {
			prefetch.Start(unsafe.StringData(w.Slot.LentName()), uintptr(w.Slot.Size()))
		}
	}
	hints := make([]Hint, 0, warmWrites)
	for _, u := range updates[:count] {
		for i := range u.Batch.Writes {
			if w := &u.Batch.Writes[i]; w.Was.HasVote() {
				hints = append(hints, Hint{group: u.Group, hash: recent.HashOf(w.Slot)})
			}
		}
	}
	for depth := range 3 {
		for _, h := range hints {
			h.group.young.Warm(h.hash, depth)
		}
	}
	return count
}

// warmParts prefetches what applying the first few parts of a commit will touch, and returns how many. The sync has emptied
// the cache. The caller holds store.writing.
func warmParts(parts []part, hints []recent.Hint) (count int) {
	for ; count < len(parts) && parts[count].first-parts[0].first < warmWrites; count++ {
		prefetch.ToWrite(parts[count].group, groupFront)
	}
	for _, p := range parts[:count] {
		p.group.young.WarmFront()
	}
	for i, p := range parts[:count] {
		own := hints[p.first:]
		if i+1 < len(parts) {
			own = hints[p.first:parts[i+1].first]
		}
		p.group.young.WarmWrites(own[:min(len(own), warmWrites)])
	}
	return count
}
