package background

import "golang.org/x/sys/unix"

// yieldCore is no raw call, so that Go may give this thread's goroutines to another meanwhile.
func yieldCore() { unix.SyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
