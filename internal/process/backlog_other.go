//go:build !linux

package process

import "io"

// Backlog finds none, since only Linux is known to tell a pipe's writer how much is unread.
func Backlog(io.Writer) (unread int64, abandoned bool) { return 0, false }
