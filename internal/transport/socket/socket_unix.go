//go:build unix

package socket

import "golang.org/x/sys/unix"

// maxRoom is more descriptors than a node has memory to serve well.
const maxRoom = 1 << 16

// MakeRoom readies the process for many connections, and returns how many
// descriptors it should use at most.
//
// Linux doubles a process's table of descriptors as it fills, and meanwhile blocks every thread that opens one,
// for 15 ms or more. That would happen just when a rush of requests opens more connections, so MakeRoom grows the
// table in advance.
func MakeRoom() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return maxRoom
	}
	room := int(min(limit.Cur, maxRoom))
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, room-1); err == nil {
		_ = unix.Close(last)
	}
	return room
}

func shutdown(fd uintptr) error { return unix.Shutdown(int(fd), unix.SHUT_WR) }
