//go:build !linux

package failstop

import "github.com/cockroachdb/pebble/v2/vfs"

func DropCached(vfs.File) {}
