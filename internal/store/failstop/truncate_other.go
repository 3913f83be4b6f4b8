//go:build !unix

package failstop

import (
	"github.com/verdict-project/verdict/internal/vfs"
)

func TryTruncate(vfs.File, int64) {}

// RemoveSlowly is Remove here.
func (f *Fuse) RemoveSlowly(path string, _ func()) error { return f.Remove(path) }
