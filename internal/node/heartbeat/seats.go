package heartbeat

import (
	"sync"

	"github.com/verdict-project/verdict/internal/cluster/topology"
	"github.com/verdict-project/verdict/internal/core/silence"
)

// seats knows since when a node has been in each of its groups. Before that, beats went to others.
type seats struct {
	mu     sync.Mutex
	layout *topology.Map
	since  map[uint32]silence.Time
}

func (s *seats) follow(layout *topology.Map, self uint32, now silence.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if layout == s.layout {
		return
	}
	since := map[uint32]silence.Time{}
	for group, holders := range layout.Groups {
		for _, holder := range holders {
			if holder.Node == self {
				since[uint32(group)] = s.sinceOr(uint32(group), now)
			}
		}
	}
	s.layout, s.since = layout, since
}

func (s *seats) heldSince(group uint32, now silence.Time) silence.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sinceOr(group, now)
}

func (s *seats) sinceOr(group uint32, now silence.Time) silence.Time {
	if since, seated := s.since[group]; seated {
		return since
	}
	return now
}
