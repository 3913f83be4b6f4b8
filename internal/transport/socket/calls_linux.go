//go:build !race

package socket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCall keeps each call short, since the collector cannot stop the world during one.
const maxCall = 256 << 10

func read(fd uintptr, b []byte) (int, error) { return call(unix.SYS_RECVFROM, fd, b, 0) }

func write(fd uintptr, b []byte) (int, error) { return call(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL) }

// call uses the calls for sockets, which pass by the checks that read and write make of a file.
func call(trap, fd uintptr, b []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(min(len(b), maxCall)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
