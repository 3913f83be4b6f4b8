package heartbeat

import (
	"cmp"
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/cluster/topology"
)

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
