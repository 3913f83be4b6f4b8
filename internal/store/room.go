package store

import (
	"math"

	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/recent"
)

// A copy for a new seat leaves this much beyond the store's reserve, or one part in votingShare of a small disk. The node's
// other groups go on voting in that room.
const votingBytes, votingShare = 1 << 30, 8

// RoomToLearn returns how many bytes the copies for new seats may still take.
func (s *Store) RoomToLearn() uint64 {
	usage, err := s.dir.FS.GetDiskUsage(s.dir.Path)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxUint64 // not every file system can tell
	}
	kept := datadir.ScaleReserve(datadir.ReserveBytes, usage.TotalBytes) + min(votingBytes, usage.TotalBytes/votingShare)
	return usage.AvailBytes - min(usage.AvailBytes, kept)
}

// GroupBytes returns about how much room the records of each group take. It does not wait for the disk.
func (s *Store) GroupBytes() map[uint32]uint64 {
	bytes := s.tables.GroupBytes()
	var held []recent.Held
	for _, g := range s.allGroups() {
		g.mu.Lock()
		held = g.young.AppendHeld(held[:0], "")
		if g.frozen != nil {
			held = g.older.AppendHeld(held, "")
		}
		g.mu.Unlock()
		for _, h := range held {
			bytes[g.id] += uint64(len(h.Slot) + len(h.Stored))
		}
	}
	return bytes
}
