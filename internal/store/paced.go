package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// paceBytes is how much of a table is written between pauses of a millisecond.
	paceBytes = 8 << 10
	// tableLead is how many times as fast as the commits a table is written, at least.
	// That is more than compaction needs to keep up.
	tableLead = 8
)

// PacedTables spreads the writing of Pebble's tables over time. In one piece a table takes half
// of a core for a tenth of a second, and on a small machine every request of that time queues.
// There is no pause while nothing is committed, as at a start, or while the commits are fast.
type PacedTables struct {
	vfs.FS
	Committed *atomic.Int64 // the bytes of all commits so far
}

func (fs PacedTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !IsTable(name) {
		return file, err
	}
	return &pacedTable{File: file, committed: fs.Committed, seen: fs.Committed.Load()}, nil
}

func (fs PacedTables) Unwrap() vfs.FS { return fs.FS }

type pacedTable struct {
	vfs.File
	committed *atomic.Int64
	seen      int64 // committed, when it was last read
	credit    int64 // how much may be written before the next pause
}

func (f *pacedTable) Write(p []byte) (int, error) {
	if f.credit -= int64(len(p)); f.credit < 0 {
		committed := f.committed.Load()
		if committed != f.seen {
			time.Sleep(time.Millisecond)
		}
		f.credit, f.seen = max(paceBytes, tableLead*(committed-f.seen)), committed
	}
	return f.File.Write(p)
}
