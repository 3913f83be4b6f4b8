package store

import "github.com/verdict-project/verdict/internal/store/probe"

// NewProbe returns a probe of the store's disk, which the caller must close.
func (s *Store) NewProbe() *probe.Probe {
	return probe.New(s.dir.Dir, func() error { return s.checkRoom(s.reserve.Left(s.dir.Dir), 0) }, s.syncLog)
}

// syncLog syncs the log, unless a commit is about to. A failure is the store's, as in a commit.
func (s *Store) syncLog() error {
	if !s.writing.TryLock() {
		return nil
	}
	defer s.writing.Unlock()
	return s.use(s.log.Probe)
}
