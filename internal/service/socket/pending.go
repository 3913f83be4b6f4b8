package socket

import (
	"net"
	"os"
	"time"
)

// Pending is a connection that has been taken from a listener's backlog, and no more.
// It is unknown to the runtime and has no buffers.
type Pending uintptr

// TakeBacklog appends up to limit of the connections that wait at listener. On a busy machine that is several
// times faster than Accept, which makes eight system calls for each and may lose its thread in any of them.
func TakeBacklog(taken []Pending, listener net.Listener, limit int) []Pending {
	tcp, ok := listener.(*net.TCPListener)
	if !ok {
		return taken
	}
	raw, _ := tcp.SyscallConn()
	// Whatever fails here, the listener's next Accept reports.
	_ = raw.Control(func(fd uintptr) {
		for range limit {
			conn, err := accept(fd)
			if err != nil {
				return
			}
			taken = append(taken, Pending(conn))
		}
	})
	return taken
}

// Gone reports whether the other end has closed.
func (p Pending) Gone() bool {
	_, closed := lastHeard(uintptr(p))
	return closed
}

// Close ends the connection.
func (p Pending) Close() { hangUp(uintptr(p)) }

// Dismiss ends the connection so that its client is sure to learn of it. Closed with its
// first bytes unread it would be reset, and TCP does not repeat a reset that is lost.
func (p Pending) Dismiss() {
	var unread [4 << 10]byte
	discard(uintptr(p), unread[:])
	p.Close()
}

// Open returns the connection as Accept would have. Even if it fails, p is used up.
func (p Pending) Open() (net.Conn, error) {
	file := os.NewFile(uintptr(p), "client")
	defer file.Close()
	return net.FileConn(file)
}

// LastHeard returns how long ago the last data reached this machine, whether or not it
// has been read, and whether the other end has closed since. Only Linux tells.
func LastHeard(conn net.Conn) (silence time.Duration, closed bool) {
	if c, ok := conn.(*Conn); ok && c.raw.Control(func(fd uintptr) { silence, closed = lastHeard(fd) }) != nil {
		return 0, true
	}
	return silence, closed
}
