//go:build !linux

package failstop

import (
	"errors"

	"github.com/verdict-project/verdict/internal/vfs"
)

func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }

// TryHole makes a hole only on Linux.
func TryHole(vfs.File, int64, int64) (bool, error) { return false, nil }

// Seek is for a file in which TryHole has succeeded.
func Seek(vfs.File, int64) error { return errors.ErrUnsupported }
