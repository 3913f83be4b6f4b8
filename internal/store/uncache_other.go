//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

func dropCached(vfs.File) {}
