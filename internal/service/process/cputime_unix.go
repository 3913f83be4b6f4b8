//go:build unix

package process

import (
	"syscall"
	"time"
)

// cpuTime returns the processor time that this process has used, in user space and in the kernel.
func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
