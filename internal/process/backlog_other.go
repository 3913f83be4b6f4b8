//go:build !linux && !darwin

package process

import "io"

// Backlog finds none: see [HidesBacklog].
func Backlog(io.Writer) (unread int64, abandoned bool) { return 0, false }
