package host

import (
	"sync"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/pace"
)

// maxStrain keeps a pause of the whole process from being remembered for as long as it lasted.
const maxStrain = 400 * time.Millisecond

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

// workClock stands still while a flush waits for the disk.
func (f *flusher) workClock() time.Duration { return pace.Now() - f.host.store.TotalSyncTime() }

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
		return max(s.fades-now, work-s.began, 0)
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
