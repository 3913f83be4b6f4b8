package files

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// yieldBytes is how much of a table is written between pauses.
const yieldBytes = 16 << 10

// YieldingTables makes flushes and compactions give way on a machine with one
// core, where Go would let them run for 10 ms at a time. They sleep rather than
// call Gosched, which would not make the scheduler look at the network.
type YieldingTables struct {
	vfs.FS
	Hurry *atomic.Bool // set while there is no time to pause
}

func (fs YieldingTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !IsTable(name) || runtime.GOMAXPROCS(0) > 1 {
		return file, err
	}
	return &yieldingTable{File: file, hurry: fs.Hurry}, nil
}

func (fs YieldingTables) Unwrap() vfs.FS { return fs.FS }

type yieldingTable struct {
	vfs.File
	hurry      *atomic.Bool
	sincePause int
}

func (f *yieldingTable) Write(p []byte) (int, error) {
	if f.sincePause += len(p); f.sincePause >= yieldBytes && !f.hurry.Load() {
		f.sincePause = 0
		time.Sleep(100 * time.Microsecond)
	}
	return f.File.Write(p)
}
