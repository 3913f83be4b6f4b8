//go:build !linux

package pinned

import "io/fs"

func sizeIfSame(string, fs.FileInfo) (size int64, same bool) { return 0, false }
