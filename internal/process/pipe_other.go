//go:build !linux

package process

import "io"

// PipeBacklog finds none, since only Linux is known to tell a pipe's writer how much is unread.
func PipeBacklog(io.Writer) (unread int, abandoned bool) { return 0, false }
