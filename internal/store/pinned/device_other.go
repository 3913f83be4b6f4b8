//go:build !unix

package pinned

import "io/fs"

func sameDevice(_, _ fs.FileInfo) bool { return false }
