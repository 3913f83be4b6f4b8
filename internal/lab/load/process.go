package load

import (
	"syscall"
	"time"
)

// ballast is never touched, so it takes address space and no memory.
var ballast []byte

// SpareTheCollector makes garbage collections rare in this process. A program
// that measures should call it: the generator's live heap is a few megabytes,
// so that it would otherwise collect several times a second.
func SpareTheCollector() {
	if ballast == nil {
		ballast = make([]byte, 256<<20)
	}
}

// processTime returns the processor time that this process has used.
func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
