package host

import (
	"sync"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// The slots of a run or of a burst are of many groups, and most of the time that each takes is spent waiting for its group's
// memory. So they are taken a few at a time, and all that those will read is prefetched first. No group is locked for that.

const (
	// Run is as many events as have room in the processor's nearest cache.
	Run = 24
	// leastRun is the fewest for which it pays to prefetch records in the store.
	leastRun = 2
	// A Replica, a Shorthand and a byslot.Table begin with the fields that every event uses, which take about so many bytes.
	replicaFront, shorthandFront, tableFront = 336, 16, 24
	// A group has seldom more slots in runs, or writes of those in one flush, than take so many bytes.
	slotsFront, writesFront = 192, 64
)

// warmGroups prefetches what every event reads of its group, which may be nil.
func warmGroups(groups []*group) {
	for _, g := range groups {
		prefetch.ToWrite(g, unsafe.Offsetof(g.open)+tableFront)
	}
	for _, g := range groups {
		if g != nil {
			prefetch.ToWrite(g.replica, replicaFront)
			prefetch.ToWrite(g.runSlots.Load(), slotsFront)
			prefetch.ToWrite(g.runKeys.Load(), 1)
		}
	}
}

// warmFlushes is warmGroups for the beginning or the end of a flush.
func warmFlushes(groups []*group) {
	warmGroups(groups)
	for _, g := range groups {
		prefetch.ToWrite(&g.flushing, unsafe.Sizeof(g.flushing))
		prefetch.ToWrite(g.memory, unsafe.Sizeof(*g.memory))
		prefetch.ToWrite(g.runWrites.Load(), writesFront)
	}
}

// warmWritten follows warmFlushes at the end of a flush. Only the flusher changes what it reads.
func warmWritten(groups []*group) {
	for _, g := range groups {
		for _, w := range g.flushing.InRuns {
			prefetch.Start(w.Slot, 1)
		}
	}
}

// noteRunMemory notes the addresses that those need. The group must be entered.
func (g *group) noteRunMemory() {
	if slots, keys, writes := g.replica.RunMemory(); slots != g.runSlots.Load() || keys != g.runKeys.Load() || writes != g.runWrites.Load() {
		g.runSlots.Store(slots)
		g.runKeys.Store(keys)
		g.runWrites.Store(writes)
	}
}

// warmed is the groups of a Run of slots, and the hints for those of the slots that are expected to be new.
type warmed struct {
	groups [Run]*group
	hints  [Run]*store.Hint
	room   [Run]store.Hint
	used   int
	slots  []*replica.RunSlot // those of a whole message
}

var spareWarmed = sync.Pool{New: func() any { return new(warmed) }}

func (w *warmed) release() {
	clear(w.groups[:w.used])
	clear(w.hints[:w.used])
	clear(w.room[:w.used])
	clear(w.slots)
	w.used, w.slots = 0, w.slots[:0]
	spareWarmed.Put(w)
}

// warmNew fills in the hints of the first n slots, but for those whose names are given as empty.
func (w *warmed) warmNew(n int, name func(i int) string) {
	hints := w.room[:0]
	for i, g := range w.groups[:n] {
		if w.hints[i] = nil; g != nil && name(i) != "" {
			prefetch.ToWrite(g.memory, 1)
			hints = append(hints, g.disk.Hint(name(i)))
			w.hints[i] = &hints[len(hints)-1]
		}
	}
	store.WarmNew(hints)
}

// warmRun prepares for what a message says of some slots of a run.
func (w *warmed) warmRun(h *host, kind replica.Kind, slots []*replica.RunSlot) {
	for i, s := range slots {
		w.groups[i] = h.group(s.Group())
	}
	w.used = max(w.used, len(slots))
	if warmGroups(w.groups[:len(slots)]); kind == replica.Accept {
		w.warmNew(len(slots), func(i int) string { return slots[i].LentName() })
	}
}

// warmAsks prepares for some requests. The reads are expected to find records.
func (w *warmed) warmAsks(h *host, asks []Ask) {
	for i := range asks {
		w.groups[i] = h.group(asks[i].Group)
	}
	w.used = max(w.used, len(asks))
	groups, reads := w.groups[:len(asks)], make([]store.Hint, 0, Run)
	warmGroups(groups)
	for i, g := range groups {
		switch {
		case g == nil:
		case asks[i].Propose: // see mayUse
			prefetch.Start(&g.shorthand, shorthandFront)
			prefetch.Start(g.replica.Epoch(), unsafe.Sizeof(replica.Epoch{}))
			g.copying.Warm()
		case len(asks) >= leastRun:
			reads = append(reads, g.disk.Hint(asks[i].Slot))
		}
	}
	store.Warm(reads)
	w.warmNew(len(asks), func(i int) string {
		if asks[i].Propose {
			return asks[i].Slot
		}
		return ""
	})
}

// GroupSlot is a slot with its group.
type GroupSlot struct {
	Group uint32
	Slot  string
}

// WarmRecords prepares for a run of calls to AskIfDecided.
func (rs *Replicas) WarmRecords(slots []GroupSlot) {
	if len(slots) < leastRun {
		return
	}
	var groups [Run]*group
	hints := make([]store.Hint, 0, Run)
	for i, s := range slots {
		groups[i] = rs.group(s.Group)
	}
	warmGroups(groups[:])
	for i, g := range groups {
		if g != nil {
			hints = append(hints, g.disk.Hint(slots[i].Slot))
		}
	}
	store.Warm(hints)
}
