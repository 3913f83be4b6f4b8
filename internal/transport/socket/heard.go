package socket

import (
	"net"
	"time"
)

// LastHeard returns how long ago the last data reached this machine, whether or not it
// has been read, and whether the other end has closed since. Only Linux tells.
func LastHeard(conn net.Conn) (silence time.Duration, closed bool) {
	if c, ok := conn.(*Conn); ok && c.raw.Control(func(fd uintptr) { silence, closed = lastHeard(fd) }) != nil {
		return 0, true
	}
	return silence, closed
}
