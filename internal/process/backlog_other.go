//go:build !linux && !darwin

package process

import (
	"io"
	"os"
)

// Backlog finds none: see [HidesBacklog].
func Backlog(io.Writer) (unread int64, abandoned bool) { return 0, false }

func showsBacklog(*os.File) bool { return false }
