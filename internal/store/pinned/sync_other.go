//go:build !linux

package pinned

import "github.com/cockroachdb/pebble/v2/vfs"

func withWaitingSync(file vfs.File) vfs.File { return file }
