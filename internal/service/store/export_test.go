package store

import "testing"

// Shrink makes change logs and pages so short that a few writes overflow them.
func (s *Store) Shrink() {
	s.limits = limits{logChanges: 6, chunkChanges: 4, journalEntries: 3, pageEntries: 2, pageBytes: 1000}
}

// FlushTables moves what is in memory to a table.
func (s *Store) FlushTables() error { return s.db.Flush() }

// Busy reports whether a flush or a compaction is in progress.
func (s *Store) Busy() bool {
	m := s.db.Metrics()
	return m.Compact.NumInProgress+m.Flush.NumInProgress > 0
}

// Reboot changes the kernel's boot id for the rest of a test that is not parallel.
func Reboot(t *testing.T) {
	was := currentBoot
	currentBoot = func() string { return was() + " again" }
	t.Cleanup(func() { currentBoot = was })
}
