package store

import (
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

func identityOf(info fs.FileInfo) fileIdentity {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return unidentified
	}
	// The device's number is left out, since a reboot may change it.
	return fileIdentity(xxhash.Sum64(fmt.Append(nil, stat.Ino, stat.Ctim.Nano(), stat.Size)))
}
