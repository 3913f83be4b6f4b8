//go:build !race

package socket

import (
	"syscall"
	"unsafe"
)

// maxCall keeps each call short, since the collector cannot stop the world during one.
const maxCall = 256 << 10

func read(fd uintptr, b []byte) (int, error) { return call(syscall.SYS_READ, fd, b) }

func write(fd uintptr, b []byte) (int, error) { return call(syscall.SYS_WRITE, fd, b) }

func call(trap, fd uintptr, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(min(len(b), maxCall)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
