//go:build unix

package local

import "syscall"

const sigstop, sigcont = syscall.SIGSTOP, syscall.SIGCONT
