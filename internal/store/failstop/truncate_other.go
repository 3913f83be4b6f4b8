//go:build !unix

package failstop

import "github.com/cockroachdb/pebble/v2/vfs"

func TryTruncate(vfs.File, int64) {}
