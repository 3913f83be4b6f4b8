package store

import (
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

func identityOf(info fs.FileInfo) Identity {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return Unidentified
	}
	// The device's number is left out, since a reboot may change it.
	return Identity(xxhash.Sum64(fmt.Append(nil, stat.Ino, stat.Ctim.Nano(), stat.Size)))
}
