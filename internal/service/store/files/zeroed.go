package files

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
	// zeroStep is what a log grows by on a quick disk. A short log only doubles.
	zeroStep = 512 << 10
	// A disk that is slow to sync is most likely short of operations, not of bytes. There a
	// log grows by what any disk writes in the time of a sync, up to slowZeroStep.
	bytesPerMillisecond = 32 << 10
	slowZeroStep        = 4 << 20
)

func (f *zeroedLog) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.written += int64(n); err == nil && f.written > f.size {
		zeros := make([]byte, max(min(f.written, zeroStep), min(f.syncTook.Milliseconds()*bytesPerMillisecond, slowZeroStep)))
		_, err = f.WriteAt(zeros, f.written)
		f.size = f.written + int64(len(zeros))
	}
	return n, err
}

func (f *zeroedLog) SyncData() error {
	began := time.Now()
	err := f.File.SyncData()
	f.syncTook = time.Since(began)
	return err
}
