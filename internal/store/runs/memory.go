package runs

import (
	"slices"
	"sync"
)

// memory holds a filter or an index. Nothing may use the bytes after free.
//
// It lies outside Go's heap, because the garbage collector lets the heap grow to a multiple of what is live. It is cut
// from large arenas, because the kernel can back those with huge pages, which takes a third off a look-up.
type memory struct {
	bytes []byte
	arena *arena // nil if the bytes are on the heap after all
	at    int
}

const (
	arenaBytes = 64 << 20
	// leastMapped spares a store with only tiny tables its first huge page.
	leastMapped = 4 << 10
)

type arena struct {
	bytes []byte
	gaps  []gap // in order, and never adjacent
}

type gap struct{ from, to int }

var arenas struct {
	sync.Mutex
	all []*arena
}

// allocate takes the first gap that fits, so that the pages in use stay together. The bytes are not zeroed.
func allocate(size int64) memory {
	if size < leastMapped || size > arenaBytes {
		return memory{bytes: make([]byte, size)}
	}
	arenas.Lock()
	defer arenas.Unlock()
	for _, a := range arenas.all {
		if m := a.take(int(size)); m.bytes != nil {
			return m
		}
	}
	mapped, err := mapMemory(arenaBytes)
	if err != nil {
		return memory{bytes: make([]byte, size)}
	}
	a := &arena{mapped, []gap{{0, arenaBytes}}}
	arenas.all = append(arenas.all, a)
	return a.take(int(size))
}

func (a *arena) take(size int) memory {
	room := (size + lineBytes - 1) &^ (lineBytes - 1) // so that each line of a bloom is one of the cache
	i := slices.IndexFunc(a.gaps, func(g gap) bool { return g.to-g.from >= room })
	if i < 0 {
		return memory{}
	}
	at := a.gaps[i].from
	if a.gaps[i].from += room; a.gaps[i].from == a.gaps[i].to {
		a.gaps = slices.Delete(a.gaps, i, i+1)
	}
	return memory{a.bytes[at : at+size : at+room], a, at}
}

func (m memory) free() {
	a := m.arena
	if a == nil {
		return
	}
	arenas.Lock()
	defer arenas.Unlock()
	freed := gap{m.at, m.at + cap(m.bytes)}
	i, _ := slices.BinarySearchFunc(a.gaps, m.at, func(g gap, at int) int { return g.from - at })
	end := i
	if end < len(a.gaps) && a.gaps[end].from == freed.to {
		freed.to, end = a.gaps[end].to, end+1
	}
	if i > 0 && a.gaps[i-1].to == freed.from {
		freed.from, i = a.gaps[i-1].from, i-1
	}
	if a.gaps = slices.Replace(a.gaps, i, end, freed); freed == (gap{0, arenaBytes}) {
		arenas.all = slices.DeleteFunc(arenas.all, func(other *arena) bool { return other == a })
		unmapMemory(a.bytes)
	}
}

// keep copies a block into memory of its own, and returns its content there.
func (m *memory) keep(block []byte) []byte {
	*m = allocate(int64(len(block)))
	copy(m.bytes, block)
	return m.bytes[headerBytes:]
}
