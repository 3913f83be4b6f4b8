package silence

import (
	"cmp"
	"slices"
)

// A keeper's room is bounded, and anybody's beats can fill it. What it has forgotten counts as heard at the latest moment at which it
// may have come. A flood would move that moment on for ever. So a number that has been asked about is watched: it has a time of its
// own, in room that no beat can take. A flood thus delays a finding by one limit at most, from the first question.

const (
	// A heartbeat's earlier beats tell when it let go of a number. They are kept up to both of these limits.
	maxBeats, maxHistoryBytes = 64, 1 << 20
	// entryBytes is about what a beat or a watch takes, without its numbers and its id.
	entryBytes = 256
)

// Range is the numbers from First to Last.
type Range struct{ First, Last uint64 }

// Numbers is a set, as ranges that are in order and apart.
type Numbers []Range

// NumbersOf returns the numbers in any ranges, which it overwrites.
func NumbersOf(ranges []Range) Numbers {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	set := ranges[:0]
	for _, r := range ranges {
		if last := len(set) - 1; last >= 0 && r.First <= set[last].Last {
			set[last].Last = max(set[last].Last, r.Last)
		} else {
			set = append(set, r)
		}
	}
	return slices.Clone(set)
}

func (ns Numbers) has(n uint64) bool {
	i, _ := slices.BinarySearchFunc(ns, n, func(r Range, n uint64) int { return cmp.Compare(r.Last, n) })
	return i < len(ns) && ns[i].First <= n
}

// generations is a map that keeps what was put last. When the young half is full, the old one is dropped.
type generations[K comparable, V any] struct {
	young, old map[K]V
	used, room int // of the young half
}

func newGenerations[K comparable, V any](room int) generations[K, V] {
	return generations[K, V]{young: map[K]V{}, room: room / 2}
}

// put makes the young half larger by so many bytes, and reports whether that has become the old one.
func (g *generations[K, V]) put(key K, value V, growth int) (aged bool) {
	if g.young[key], g.used = value, g.used+growth; g.used <= g.room {
		return false
	}
	g.young, g.old, g.used = map[K]V{}, g.young, 0
	return true
}

// Memory is what one keeper has heard.
type Memory struct {
	histories generations[string, history]
	aged      Time // when histories last did
	since     Time // a heartbeat without a history has not beaten since

	watches generations[string, []watch] // in the order of their numbers
}

// history is the beats of one heartbeat, the latest last. Of equal ones in a row it has only the last.
type history struct {
	beats []beat
	since Time // none that is missing has come later
}

type beat struct {
	at   Time
	held Numbers
}

func (h history) bytes() (sum int) {
	for _, b := range h.beats {
		sum += entryBytes + 16*len(b.held)
	}
	return sum
}

type watch struct {
	number uint64
	since  Time
	heard  bool
}

func search(watches []watch, number uint64) (int, bool) {
	return slices.BinarySearchFunc(watches, number, func(w watch, n uint64) int { return cmp.Compare(w.number, n) })
}

// NewMemory returns that of a keeper which starts now. It has so many bytes for beats, and so many for watches.
func NewMemory(now Time, beatRoom, watchRoom int) *Memory {
	return &Memory{histories: newGenerations[string, history](beatRoom), aged: now, since: now, watches: newGenerations[string, []watch](watchRoom)}
}

// Beat notes that a heartbeat holds some numbers. It says nothing of any other.
func (m *Memory) Beat(id string, held Numbers, now Time) {
	for _, watches := range [][]watch{m.watches.young[id], m.watches.old[id]} {
		for _, r := range held {
			for i, _ := search(watches, r.First); i < len(watches) && watches[i].number <= r.Last; i++ {
				watches[i].since, watches[i].heard = now, true
			}
		}
	}
	h, counted := m.historyOf(id), m.histories.young[id].bytes()
	delete(m.histories.old, id)
	if last := len(h.beats) - 1; last >= 0 && slices.Equal(h.beats[last].held, held) {
		h.beats = h.beats[:last]
	}
	for h.beats = append(h.beats, beat{now, held}); len(h.beats) > maxBeats || h.bytes() > min(maxHistoryBytes, m.histories.room); {
		h.since = h.beats[0].at
		h.beats = slices.Delete(h.beats, 0, 1)
	}
	if m.histories.put(id, h, h.bytes()-counted) {
		m.since, m.aged = m.aged, now
	}
}

func (m *Memory) historyOf(id string) history {
	if h, known := m.histories.young[id]; known {
		return h
	} else if h, known := m.histories.old[id]; known {
		return h
	}
	return history{since: m.since}
}

// Ask reports on a number, and watches it from now on.
func (m *Memory) Ask(id string, number uint64, now Time) Report {
	watches := m.watches.young[id]
	i, watched := search(watches, number)
	if !watched {
		watches = slices.Insert(watches, i, m.recall(id, number))
		m.watches.put(id, watches, entryBytes+len(id))
	}
	return Report{now.Since(watches[i].since), watches[i].heard}
}

func (m *Memory) recall(id string, number uint64) watch {
	if i, watched := search(m.watches.old[id], number); watched {
		return m.watches.old[id][i]
	}
	h := m.historyOf(id)
	for _, b := range slices.Backward(h.beats) {
		if b.held.has(number) {
			return watch{number, b.at, true}
		}
	}
	return watch{number, h.since, false}
}
