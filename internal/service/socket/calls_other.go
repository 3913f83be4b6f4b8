//go:build !linux || race

package socket

import "syscall"

// Other systems have no stable raw calls, and the race detector learns from the
// ordinary ones that a read follows its write.

func read(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

func write(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

func accept(listener uintptr) (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, _, err := syscall.Accept(int(listener))
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	return fd, err
}

func discard(fd uintptr, b []byte) { syscall.Recvfrom(int(fd), b, syscall.MSG_DONTWAIT) }

func hangUp(fd uintptr) { syscall.Close(int(fd)) }
