package store

import "testing"

// ShortenLog makes the store prune its change logs after a few writes.
func (s *Store) ShortenLog() { s.retention = retention{atLeast: 6, pruneEvery: 3} }

// FlushTables moves what is in memory to a table.
func (s *Store) FlushTables() error { return s.db.Flush() }

// Reboot changes the kernel's boot id for the rest of a test that is not parallel.
func Reboot(t *testing.T) {
	was := currentBoot
	currentBoot = func() string { return was() + " again" }
	t.Cleanup(func() { currentBoot = was })
}
