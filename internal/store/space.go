package store

import (
	"fmt"

	"github.com/verdict-project/verdict/internal/core/paxos"
)

// Room that is left for Pebble's own work. On a small disk each is scaled down,
// so that the larger is a quarter of it.
const (
	reserveBytes     = 256 << 20 // new logs, flushes and the compactions in progress
	openReserveBytes = 32 << 20  // the table that the logs become
)

// checkRoom refuses a write of about size bytes before the disk would.
func (s *Store) checkRoom(size int) error {
	if err := s.usable(); err != nil {
		return err
	}
	if s.fuse.Waiting() {
		return fmt.Errorf("%w: make room for %s", ErrFull, s.dir.path)
	}
	return s.dir.checkRoom(reserveBytes, 2*uint64(size)) // a write goes to the log, and later to a table
}

func (d *directory) checkRoom(reserve, size uint64) error {
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil {
		return nil // not every file system can tell, and the fuse is still there
	}
	if need := min(reserve, usage.TotalBytes/(4*reserveBytes/reserve)) + size; usage.AvailBytes < need {
		return fmt.Errorf("%w: %s has %d MiB free and needs %d MiB; make room, and writing resumes",
			ErrFull, d.path, usage.AvailBytes>>20, need>>20+1)
	}
	return nil
}

func sizeOf(updates []Update) (size int) {
	for _, u := range updates {
		for i := range u.Batch.Writes {
			size += sizeOfRecord(u.Batch.Writes[i].Slot, u.Batch.Writes[i].Now)
		}
	}
	return size
}

// sizeOfRecord is a little more than a record takes with its slot, ballots included.
func sizeOfRecord(slot string, r paxos.Record) int {
	return len(slot) + len(r.Proposal.Key) + len(r.Proposal.Value) + len(r.Dispute) + 48
}
