package main

import (
	"os"
	"runtime"
)

const (
	// minThreads is how many goroutines may run at once, however few the cores.
	// With one, a compaction or a system call keeps every request waiting until Go
	// takes the thread back. With several, the kernel chooses among them.
	minThreads = 4

	// garbageRoom is how much more garbage may pile up between collections. A
	// node's heap is small, so Go would collect every second, and that is often
	// enough to show in the 99th percentile. A higher GOGC would do the same, but
	// would also multiply the heap when it is large.
	garbageRoom = 64 << 20
)

// tuneRuntime sets Go's runtime up for a node, unless the environment does.
// journal/runtime-settings.md has the measurements.
//
// The caller keeps the ballast alive. It counts as live heap, but is never
// touched and so takes no memory.
func tuneRuntime() (ballast []byte) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minThreads {
		runtime.GOMAXPROCS(minThreads)
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, garbageRoom)
	}
	return ballast
}
