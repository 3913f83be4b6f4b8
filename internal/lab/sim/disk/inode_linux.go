package disk

import (
	"syscall"
)

// Sys has what the store tells a file from its copies by.
func (i info) Sys() any {
	changed := syscall.NsecToTimespec(int64(i.changed))
	return &syscall.Stat_t{Ino: i.number, Size: i.size, Ctim: changed, Mtim: changed}
}
