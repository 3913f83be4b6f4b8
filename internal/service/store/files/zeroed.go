package files

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ZeroedLogs writes zeros ahead of the end of each of Pebble's logs.
//
// A sync that makes a file longer, or first fills a block that was merely
// allocated, must also write the file system's own records, and wait for its
// journal. Pebble avoids that by recycling logs, but has none to recycle
// until it has filled a few, which at a modest load takes minutes.
type ZeroedLogs struct{ vfs.FS }

func (fs ZeroedLogs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !IsLog(name) {
		return file, err
	}
	return &zeroedLog{File: file}, nil
}

func (fs ZeroedLogs) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	if err != nil {
		return nil, err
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
}

// zeroStep is the most that a log grows by at once. A short log only doubles.
const zeroStep = 512 << 10

func (f *zeroedLog) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	if f.written += int64(n); err == nil && f.written > f.size {
		zeros := make([]byte, min(f.written, zeroStep))
		_, err = f.WriteAt(zeros, f.written)
		f.size = f.written + int64(len(zeros))
	}
	return n, err
}
