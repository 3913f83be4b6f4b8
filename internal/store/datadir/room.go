package datadir

import (
	"fmt"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

// Free space that is reserved for checkpoints, and for the work that frees room. On a small disk both reserves are scaled down,
// so that ReserveBytes is at most a quarter of the disk.
const (
	ReserveBytes     = 256 << 20 // longer logs, checkpoints, markers, and a table that is written again
	OpenReserveBytes = 32 << 20  // the table that the logs become
)

// CheckRoom returns failstop.ErrFull unless size bytes are free beyond a reserve.
func (d *Dir) CheckRoom(reserve, size uint64) error {
	usage, err := d.FS.GetDiskUsage(d.Path)
	if err != nil || usage.TotalBytes == 0 {
		return nil // not every file system can tell, and the fuse is still there
	}
	if need := min(reserve, usage.TotalBytes/(4*ReserveBytes/reserve)) + size; usage.AvailBytes < need {
		return fmt.Errorf("%w: %s has %d MiB free and needs %d MiB; make room, and writing resumes",
			failstop.ErrFull, d.Path, usage.AvailBytes>>20, need>>20+1)
	}
	return nil
}

// ShrinkReserve returns a reserve that leaves at least a quarter of what is free to be used, as far as OpenReserveBytes allows.
func (d *Dir) ShrinkReserve(reserve uint64) uint64 {
	for reserve > OpenReserveBytes && d.CheckRoom(reserve*4/3, 0) != nil {
		reserve = reserve * 3 / 4
	}
	return max(reserve, OpenReserveBytes)
}
