package node

import (
	"sync"
	"time"
)

// Once a majority has a load, it waits a little for the other holders, since one that misses it copies it later, many times more slowly.
// But a hung disk must not cost every load of a restore that wait. So how long it is depends on the holder's last load.
const (
	stragglerPatience = 2 * time.Second        // if it took that one
	strangerPatience  = 200 * time.Millisecond // if it has had none
)

// stragglers remembers whether each node has taken its last load from this one.
type stragglers struct{ took sync.Map }

func (s *stragglers) note(id uint32, took bool) { s.took.Store(id, took) }

// patience returns how long to wait for some holders, once a majority has needed so long.
func (s *stragglers) patience(holders []uint32, needed time.Duration) time.Duration {
	longest := needed / 2 // in which a node that is back can show that
	for _, id := range holders {
		if took, known := s.took.Load(id); !known {
			longest = max(longest, needed+strangerPatience)
		} else if took.(bool) {
			longest = max(longest, needed+stragglerPatience)
		}
	}
	return longest
}
