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

// workClock leaves out the waits for the disk. During one it reads zero, which is before any flush began.
func (f *flusher) workClock() time.Duration {
	now := pace.Now()
	if synced, syncing := f.host.store.TotalSyncTime(); !syncing {
		return now - synced
	}
	return 0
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

func (s *strain) at(work, now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flushing {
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
	return h.flusher.strain.at(h.flusher.workClock(), pace.Now())
}
