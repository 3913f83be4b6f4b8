package failstop

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DeferredDeletes puts off every removal until the database is known to be whole.
// Pebble's Open would otherwise delete the tables that a damaged manifest no longer names.
type DeferredDeletes struct {
	vfs.FS

	mu       sync.Mutex
	released bool
	doomed   []string
}

func (fs *DeferredDeletes) Remove(name string) error {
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

// Release carries out the removals so far, and lets later ones through.
func (fs *DeferredDeletes) Release() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, name := range fs.doomed {
		_ = fs.FS.Remove(name) // the next Open tries again
	}
	fs.released, fs.doomed = true, nil
}

func (fs *DeferredDeletes) Unwrap() vfs.FS { return fs.FS }
