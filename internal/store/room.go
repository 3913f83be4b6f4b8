package store

import (
	"math"

	"github.com/verdict-project/verdict/internal/store/datadir"
)

// FreeBytes returns what the disk has free beyond the store's reserve.
func (s *Store) FreeBytes() uint64 {
	usage, err := s.dir.FS.GetDiskUsage(s.dir.Path)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxUint64 // not every file system can tell
	}
	return usage.AvailBytes - min(usage.AvailBytes, datadir.ScaleReserve(datadir.ReserveBytes, usage.TotalBytes))
}
