package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// LastHeard returns how long ago the last data reached this machine, whether or not
// it has been read, and whether the other end has closed since.
func LastHeard(conn net.Conn) (silence time.Duration, closed bool) {
	c, ok := conn.(*Conn)
	if !ok {
		return 0, false
	}
	err := c.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			silence, closed = time.Duration(info.Last_data_recv)*time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
		}
	})
	return silence, closed || err != nil
}
