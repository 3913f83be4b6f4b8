package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// warmBytes bounds what is read ahead at a start. It is a few million records.
	warmBytes = 512 << 20
	// warmStep is about the most that a disk counts as one operation.
	warmStep = 1 << 20
)

// warm reads the newest tables into the system's cache, which a reboot empties.
// Left to itself, Pebble would fetch them a block at a time with a caller waiting
// for each, and rented disks ration operations more tightly than bytes.
func (s *Store) warm() {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.usable() != nil {
		return
	}
	levels, _ := s.db.SSTables() // here and below, whoever needs the data will meet the failure
	buffer, left := make([]byte, warmStep), warmBytes
	for _, level := range levels {
		slices.SortFunc(level, func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.LargestSeqNum, a.LargestSeqNum) })
		for _, table := range level {
			file, err := s.dir.fs.Open(s.pathOf(table))
			if err != nil {
				continue
			}
			for n := 0; err == nil && left > 0 && s.usable() == nil; left -= n {
				n, err = file.Read(buffer)
			}
			if file.Close(); err == nil {
				return // before the table's end
			}
		}
	}
}
