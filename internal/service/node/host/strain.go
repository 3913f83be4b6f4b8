package host

import (
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// maxStrain keeps one pause of the whole process from counting for as long as it lasted.
const maxStrain = 200 * time.Millisecond

// strain is how long flushes compute, as opposed to waiting for the disk. A flush takes all
// that has piled up, for any node's calls, so this grows with the queue for the processor.
// Neither distance nor slow disks lengthen it much.
type strain struct {
	mu       sync.Mutex
	flushing bool
	began    time.Duration // by the work clock
	// fades is when the flushes that have ended no longer count. Long and short
	// ones alternate, so each counts for as long as it took, and ever less.
	fades time.Duration
}

// workClock stands still while the store waits for its disk.
func (f *flusher) workClock() time.Duration {
	synced, _ := f.host.store.TotalSyncTime()
	return pace.Now() - synced
}

func (s *strain) begin(work time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushing, s.began = true, work
}

func (s *strain) end(work, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushing, s.fades = false, max(s.fades, now+min(work-s.began, maxStrain))
}

// at leaves out a flush that waits for the disk, or one hiccup would count throughout a long sync.
func (s *strain) at(work, now time.Duration, syncing bool) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushing && !syncing {
		return max(s.fades-now, min(work-s.began, maxStrain), 0)
	}
	return max(s.fades-now, 0)
}

// Strain returns how long the node's flushes have lately spent computing.
func (rs *Replicas) Strain() time.Duration {
	h := rs.host.Load()
	if h == nil || h.flusher.full.Load() {
		return 0
	}
	now := pace.Now()
	synced, syncing := h.store.TotalSyncTime()
	return h.flusher.strain.at(now-synced, now, syncing)
}
