package host

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"github.com/verdict-project/verdict/internal/core/byslot"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/node/mesh"
	"github.com/verdict-project/verdict/internal/store"
	"github.com/verdict-project/verdict/internal/store/prefetch"
)

// The events of a batch are for many groups, and most of the time that each takes is spent waiting for its group's
// memory. So they are taken a Run at a time, and all that a run will read is prefetched first.

const (
	// Run is as many events as have room in the processor's nearest cache.
	Run = 24
	// leastRun is the fewest for which prefetching pays.
	leastRun = 4
	// A Replica and a Shorthand begin with the fields that every event uses, which take about so many bytes.
	replicaFront, shorthandFront = 576, 136
)

// warmGroups prefetches what every event reads of its group, which may be nil.
func warmGroups(groups []*group) {
	for _, g := range groups {
		if g != nil {
			prefetch.Start(g, unsafe.Offsetof(g.shorthand)+shorthandFront)
		}
	}
	for _, g := range groups {
		if g != nil {
			prefetch.Start(g.replica, replicaFront)
			prefetch.Start(g.memory, unsafe.Sizeof(*g.memory))
		}
	}
}

// warmFor prefetches the tables that a kind of message uses. A request uses the same as a vote.
func (g *group) warmFor(kind replica.Kind) {
	const fewEntries = 96
	var m replica.Memory
	g.mu.Lock()
	defer g.mu.Unlock()
	g.replica.Memory(&m)
	if kind == replica.Accept || kind == replica.Mark || kind == replica.Accepted {
		prefetch.Start(m.Waiting.Tags, 1)
		prefetch.Start(m.Waiting.Next, 24)
		prefetch.Start(m.NextWrite, unsafe.Sizeof(*m.NextWrite))
	}
	if kind == replica.Mark && len(g.flushing.Writes) > 0 { // the slowest two replicas hear the decision while their votes are at the disk
		prefetch.Start(m.Flushing.Tags, 1)
		prefetch.Start(m.Flushing.First, 24)
	}
	if homes := g.rivals.homes; kind == replica.Accept && len(homes) > 0 {
		prefetch.Start(&homes[len(homes)-1], 2*unsafe.Sizeof(homes[0]))
	}
	if kind == replica.Accepted || kind == replica.NoVote {
		for _, table := range [...]byslot.Memory{m.Questions, g.open.Memory()} {
			prefetch.Start(table.Tags, 1)
			prefetch.Start(table.First, fewEntries)
		}
		if len(g.asks.places) > 0 {
			prefetch.Start(g.asks.place(g.asks.last), 2*unsafe.Sizeof(ask{}))
		}
	}
}

// warmOpenSlot follows warmFor, and prefetches what a reply reads if its slot is still open.
func (g *group) warmOpenSlot(name []byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open.Len() == 0 {
		return
	}
	tag := byslot.Tag(unsafe.String(unsafe.SliceData(name), len(name)))
	if slot, question := g.replica.QuestionMemory(tag); question != nil {
		_, open := g.open.Guess(tag)
		prefetch.Start(unsafe.StringData(slot), uintptr(len(slot)))
		prefetch.Start(question, unsafe.Sizeof(*question)+unsafe.Sizeof(Request{}))
		prefetch.Start(open, unsafe.Sizeof(*open))
	}
}

// warmFlushing prefetches the batch whose flush has ended.
func (g *group) warmFlushing() {
	const most, entryBytes = 8, 24
	var m replica.Memory
	g.mu.Lock()
	defer g.mu.Unlock()
	if n := uintptr(min(len(g.flushing.Writes), most)); n > 0 {
		g.replica.Memory(&m)
		prefetch.Start(m.Flushing.First, n*entryBytes)
		prefetch.Start(&g.flushing.Writes[0], n*unsafe.Sizeof(replica.Write{}))
	}
}

// Warm prepares for a run of messages from another node, with their tags.
func (rs *Replicas) Warm(messages [][]byte) {
	if len(messages) < leastRun {
		return
	}
	var groups [Run]*group
	for i, b := range messages {
		if len(b) > groupBytes && b[0] == mesh.TagReplica {
			groups[i] = rs.group(uint32(binary.LittleEndian.Uint16(b[1:])))
		}
	}
	warmGroups(groups[:])
	hints := make([]store.Hint, 0, Run)
	var replies [Run][]byte // the slots that they are about
	for i, g := range groups {
		if g == nil {
			continue
		}
		kind, slot := replica.Peek(messages[i][1+groupBytes:])
		if g.warmFor(kind); kind == replica.Accept || kind == replica.Mark || kind == replica.Query {
			hints = append(hints, g.disk.HintBytes(slot))
		} else if kind == replica.Accepted || kind == replica.NoVote {
			replies[i] = slot
		}
	}
	store.Warm(hints)
	for i, slot := range &replies {
		if slot != nil {
			groups[i].warmOpenSlot(slot)
		}
	}
}

// warmed is the groups of a Run of slots, and the hints for those of the slots that are expected to be new.
type warmed struct {
	groups [Run]*group
	hints  [Run]*store.Hint
	room   [Run]store.Hint
}

var spareWarmed = sync.Pool{New: func() any { return new(warmed) }}

func (w *warmed) release() {
	*w = warmed{}
	spareWarmed.Put(w)
}

// warmNew fills in the hints of the first n slots, but for those whose names are given as empty.
func (w *warmed) warmNew(n int, name func(i int) string) {
	hints := w.room[:0]
	for i, g := range w.groups[:n] {
		if w.hints[i] = nil; g != nil && n >= leastRun && name(i) != "" {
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
	groups := w.groups[:len(slots)]
	if warmGroups(groups); kind == replica.Accept {
		w.warmNew(len(slots), func(i int) string { return slots[i].Name() })
	}
}

// warmAsks prepares for some requests.
func (w *warmed) warmAsks(h *host, asks []Ask) {
	for i := range asks {
		w.groups[i] = h.group(asks[i].Group)
	}
	groups, reads := w.groups[:len(asks)], make([]store.Hint, 0, Run)
	warmGroups(groups)
	for i, g := range groups {
		switch {
		case g == nil || len(asks) < leastRun:
		case asks[i].Propose:
			g.copying.Warm() // see mayUse
		default:
			g.warmFor(replica.Accepted)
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
