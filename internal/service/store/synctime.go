package store

import (
	"sync"
	"time"
)

// syncTimes tells the time that commits wait for the disk from the time that they compute.
type syncTimes struct {
	mu    sync.Mutex
	began time.Time // zero between syncs
	last  time.Duration
}

func (t *syncTimes) begin() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began = time.Now()
}

func (t *syncTimes) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last = time.Since(t.began)
	t.began = time.Time{}
}

// SyncTime returns how long the last commit waited for the disk, or the present one if that is longer.
func (s *Store) SyncTime() time.Duration {
	t := &s.syncs
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.began.IsZero() {
		return t.last
	}
	return max(t.last, time.Since(t.began))
}
