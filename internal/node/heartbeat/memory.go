package heartbeat

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

const (
	// maxBytes bounds what a node keeps of all heartbeats.
	maxBytes = 64 << 20
	// A heartbeat's earlier beats tell when it let go of a number. They are kept up to both of these limits.
	maxBeats, maxHistoryBytes = 64, 1 << 20
)

// memory holds the beats that a node has heard.
type memory struct {
	mu          sync.Mutex
	byID        map[string]history
	bytes, room int
	since       time.Time // a heartbeat that is not here has not beaten since
}

// history is the beats of one heartbeat, the latest last. Of equal ones in a row it has only the last.
type history struct {
	beats []beat
	since time.Time // that of the memory, when this began
}

type beat struct {
	at   time.Time
	held stream.Numbers
}

func (h history) bytes() (sum int) {
	for _, b := range h.beats {
		sum += 256 + 16*len(b.held)
	}
	return sum
}

func (h history) latest() time.Time { return h.beats[len(h.beats)-1].at }

func (m *memory) note(id string, held stream.Numbers, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h, known := m.byID[id]
	if m.bytes -= h.bytes(); !known {
		h.since = m.since
	} else if last := len(h.beats) - 1; slices.Equal(h.beats[last].held, held) {
		h.beats = h.beats[:last]
	}
	for h.beats = append(h.beats, beat{now, held}); len(h.beats) > maxBeats || h.bytes() > maxHistoryBytes; {
		h.beats = slices.Delete(h.beats, 0, 1)
	}
	if m.byID == nil {
		m.byID = map[string]history{}
	}
	if m.byID[id], m.bytes = h, m.bytes+h.bytes(); m.bytes > m.room {
		m.forgetOlderHalf()
	}
}

func (m *memory) forgetOlderHalf() {
	ages := make([]time.Duration, 0, len(m.byID)) // every beat waits for this, and plain numbers are the quickest to sort
	now := time.Now()
	for _, h := range m.byID {
		ages = append(ages, now.Sub(h.latest()))
	}
	slices.Sort(ages)
	m.since = now.Add(-ages[len(ages)/2])
	for id, h := range m.byID {
		if !h.latest().After(m.since) {
			m.bytes -= h.bytes()
			delete(m.byID, id)
		}
	}
}

// lastHeard returns the time of the last beat that had a number, or else the time since which none has had it.
// A number that its client let go of very many beats ago counts as never heard.
func (m *memory) lastHeard(id string, number uint64) (at time.Time, heard bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h, known := m.byID[id]
	if !known {
		return m.since, false
	}
	for _, b := range slices.Backward(h.beats) {
		if b.held.Has(number) {
			return b.at, true
		}
	}
	return h.since, false
}

// seats knows since when a node has been in each of its groups. Before that, beats went to others.
type seats struct {
	mu     sync.Mutex
	layout *topology.Map
	since  map[uint32]time.Time
}

func (s *seats) follow(layout *topology.Map, self uint32, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if layout == s.layout {
		return
	}
	since := map[uint32]time.Time{}
	for group, holders := range layout.Groups {
		for _, holder := range holders {
			if holder.Node == self {
				since[uint32(group)] = cmp.Or(s.since[uint32(group)], now)
			}
		}
	}
	s.layout, s.since = layout, since
}

func (s *seats) heldSince(group uint32, now time.Time) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.since[group], now)
}
