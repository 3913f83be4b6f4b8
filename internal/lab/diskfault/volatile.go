package diskfault

import (
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// volatileFS puts a cache in front of each write-ahead log. Logs are enough:
// they alone stand between a write and its reply, and they are written in order.
type volatileFS struct {
	vfs.FS
	disk *Disk
}

func (fs volatileFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.cache(name, file), err
}

func (fs volatileFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, opts...)
	return fs.cache(name, file), err
}

func (fs volatileFS) cache(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(name, ".log") {
		return file
	}
	return &cachedFile{File: file, disk: fs.disk}
}

type cachedFile struct {
	vfs.File
	disk *Disk

	mu     sync.Mutex
	cached []byte
}

func (f *cachedFile) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.cached) == 0 && !f.disk.condition.Load().Volatile {
		return f.File.Write(p)
	}
	f.cached = append(f.cached, p...)
	return len(p), nil
}

func (f *cachedFile) Sync() error     { return errors.Join(f.writeBack(), f.File.Sync()) }
func (f *cachedFile) SyncData() error { return errors.Join(f.writeBack(), f.File.SyncData()) }
func (f *cachedFile) Close() error    { return errors.Join(f.writeBack(), f.File.Close()) }

func (f *cachedFile) writeBack() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.cached) == 0 {
		return nil
	}
	_, err := f.File.Write(f.cached)
	f.cached = nil
	return err
}
