package local

import "syscall"

// Windows cannot freeze a process, and sending either of these fails.
const sigstop, sigcont = syscall.Signal(-1), syscall.Signal(-2)
