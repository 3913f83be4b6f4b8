//go:build !linux

package failstop

import (
	"github.com/verdict-project/verdict/internal/vfs"
)

func DropCached(vfs.File) {}

func setDirect(vfs.File, bool) bool { return false }

func readOnce(vfs.File, []byte, int64) (int, error) { return -1, nil }
