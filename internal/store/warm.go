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

// warm reads tables into the system's cache, which a reboot empties.
// Left to itself, Pebble would fetch them a block at a time with a caller waiting
// for each, and rented disks ration operations more tightly than bytes.
func (s *Store) warm() {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.usable() != nil {
		return
	}
	buffer, left := make([]byte, warmStep), warmBytes
	for _, table := range s.tablesByNeed() {
		file, err := s.dir.fs.Open(s.pathOf(table))
		if err != nil {
			continue // here and below, whoever needs the data will meet the failure
		}
		for n := 0; err == nil && left > 0 && s.usable() == nil; left -= n {
			n, err = file.Read(buffer)
		}
		if file.Close(); err == nil {
			return // before the table's end
		}
	}
}

// tablesByNeed returns the tables that Open reads, and then those that hold only records, each with the newest first.
func (s *Store) tablesByNeed() []pebble.SSTableInfo {
	levels, _ := s.db.SSTables()
	var first, later []pebble.SSTableInfo
	for _, level := range levels {
		slices.SortFunc(level, func(a, b pebble.SSTableInfo) int { return cmp.Compare(b.LargestSeqNum, a.LargestSeqNum) })
		for _, table := range level {
			if table.Smallest.UserKey[0] == recordSpace && table.Largest.UserKey[0] == recordSpace {
				later = append(later, table)
			} else {
				first = append(first, table)
			}
		}
	}
	return append(first, later...)
}
