//go:build !linux

package files

import "io/fs"

func identityOf(fs.FileInfo) Identity { return Unidentified }
