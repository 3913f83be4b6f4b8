package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// keptFiles puts off every removal until the database is known to be whole.
// Pebble's Open would otherwise delete the tables that a damaged manifest no
// longer names, and a log that it could read only half of.
type keptFiles struct {
	vfs.FS

	mu       sync.Mutex
	released bool
	doomed   []string
}

func (fs *keptFiles) Remove(name string) error {
	fs.mu.Lock()
	released := fs.released
	if !released {
		fs.doomed = append(fs.doomed, name)
	}
	fs.mu.Unlock()
	if released {
		return fs.FS.Remove(name)
	}
	return nil
}

func (fs *keptFiles) release() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, name := range fs.doomed {
		_ = fs.FS.Remove(name) // the next Open tries again
	}
	fs.released, fs.doomed = true, nil
}

func (fs *keptFiles) Unwrap() vfs.FS { return fs.FS }
