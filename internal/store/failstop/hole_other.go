//go:build !linux

package failstop

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func punchHole(vfs.File, int64, int64) error { return errors.ErrUnsupported }
