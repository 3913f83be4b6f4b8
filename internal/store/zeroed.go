package store

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ZeroedLogs writes zeros ahead of the end of each log.
//
// A sync that makes a file longer, or first fills a block that was merely
// allocated, must also write the file system's own records, and wait for its
// journal. A log is overwritten in the end, but its first pass takes
// minutes at a modest load.
type ZeroedLogs struct{ vfs.FS }

func (fs ZeroedLogs) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, opts...)
	if err != nil || !IsLog(name) {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &zeroedLog{File: file, size: info.Size()}, nil
}

func (fs ZeroedLogs) Unwrap() vfs.FS { return fs.FS }

type zeroedLog struct {
	vfs.File
	written, size int64
	syncTook      time.Duration
}

const (
	// slowSync is the sign of a disk that is short of operations.
	slowSync = 50 * time.Millisecond
	// The most that a log grows by at once, on a quick disk and on a slow one.
	quickStep = 512 << 10
	slowStep  = 4 << 20
)

func (f *zeroedLog) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.written += int64(n)
	f.size = max(f.size, f.written)
	if step := f.growth(); err == nil && step > 0 {
		_, err = f.WriteAt(make([]byte, step), f.size)
		f.size += step
	}
	return n, err
}

// growth returns how many zeros to add. A quick disk keeps the log half as long again as
// it need be, so that one which turns slow seldom has to grow it at all.
func (f *zeroedLog) growth() int64 {
	switch spare, slow := f.size-f.written, f.syncTook > slowSync; {
	case slow && spare == 0:
		return min(16*f.written, slowStep)
	case !slow && spare < f.written/2:
		return min(f.written/2, quickStep)
	}
	return 0
}

func (f *zeroedLog) SyncData() error {
	began := time.Now()
	err := f.File.SyncData()
	f.syncTook = time.Since(began)
	return err
}
