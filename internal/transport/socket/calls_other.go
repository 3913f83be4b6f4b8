//go:build unix && (!linux || race)

package socket

import "syscall"

// These are ordinary system calls. Systems other than Linux have no stable interface for raw ones, and the race
// detector relies on the ordinary ones to see that a read happens after its write.

func read(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

func write(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
