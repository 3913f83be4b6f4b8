package tables

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/verdict-project/verdict/internal/store/failstop"
)

const (
	// paceBytes is how much of a table is written between pauses of a millisecond.
	paceBytes = 4 << 10
	// flushLead and compactionLead are the least ratios of the rate at which a table is written to the rate of
	// commits. Each exceeds its write amplification, so Pebble keeps up.
	flushLead, compactionLead = 2, 8
	// commitsPause is how long after the last commit the pauses end. It must outlast the gaps between commits: on
	// one core, a table that is written without pauses keeps away the very commit that would bring them back.
	commitsPause = 20 * time.Millisecond
)

// Paced spreads the writing of Pebble's tables over time. In one piece a table takes half
// of a core for a tenth of a second, and on a small machine every request of that time queues.
// There is no pause while nothing is committed, as at a start, or while the commits are fast.
type Paced struct {
	vfs.FS
	Committed *atomic.Int64 // the bytes of all commits so far
}

func (fs Paced) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !failstop.IsTable(name) {
		return file, err
	}
	table := &pacedTable{File: file, committed: fs.Committed, seen: fs.Committed.Load(), lead: compactionLead}
	if category == "pebble-memtable-flush" {
		table.lead = flushLead
	}
	return table, nil
}

func (fs Paced) Unwrap() vfs.FS { return fs.FS }

type pacedTable struct {
	vfs.File
	committed *atomic.Int64
	lead      int64
	seen      int64     // committed, when it was last read
	grewAt    time.Time // when that had last changed
	credit    int64     // how much may be written before the next pause
}

func (f *pacedTable) Write(p []byte) (int, error) {
	if f.credit -= int64(len(p)); f.credit < 0 {
		committed := f.committed.Load()
		if committed != f.seen {
			f.grewAt = time.Now()
		}
		if time.Since(f.grewAt) < commitsPause {
			time.Sleep(time.Millisecond)
		}
		f.credit, f.seen = max(paceBytes, f.lead*(committed-f.seen)), committed
	}
	return f.File.Write(p)
}
