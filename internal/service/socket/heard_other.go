//go:build !linux

package socket

import (
	"net"
	"time"
)

// LastHeard knows nothing on this system.
func LastHeard(net.Conn) (silence time.Duration, closed bool) { return 0, false }
