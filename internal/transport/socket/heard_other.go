//go:build !linux

package socket

import "time"

func lastHeard(uintptr) (silence time.Duration, closed bool) { return 0, false }
