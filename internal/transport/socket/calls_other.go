//go:build unix && (!linux || race)

package socket

import "syscall"

// Other systems have no stable raw calls, and the race detector learns from the
// ordinary ones that a read follows its write.

func read(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

func write(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
