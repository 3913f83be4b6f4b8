package store

import (
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	yieldBytes = 16 << 10 // of a table between pauses
	hurryBytes = 32 << 10 // a commit this large means that there is no time to pause
)

// yieldingTables makes flushes and compactions give way on a machine with one
// core, where Go would let them run for 10 ms at a time. They sleep rather than
// call Gosched, which would not make the scheduler look at the network.
type yieldingTables struct {
	vfs.FS
	hurry *atomic.Bool
}

func (fs yieldingTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !isTable(name) || runtime.GOMAXPROCS(0) > 1 {
		return file, err
	}
	return &yieldingTable{File: file, hurry: fs.hurry}, nil
}

func (fs yieldingTables) Unwrap() vfs.FS { return fs.FS }

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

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
