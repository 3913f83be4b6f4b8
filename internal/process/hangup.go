//go:build linux || darwin

package process

import "golang.org/x/sys/unix"

// hungUp reports whether the last reader of a pipe or a socket has gone.
func hungUp(fd uintptr) bool {
	for state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}; ; {
		if _, err := unix.Poll(state, 0); err != unix.EINTR {
			return state[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
		}
	}
}
