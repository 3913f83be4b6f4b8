package main

import (
	"os"
	"runtime"
)

// minThreads is how many goroutines may run at once, however few the cores. With
// a single one, a compaction or a system call keeps every request waiting until
// Go takes the thread back. With several, the kernel runs a woken request at once.
const minThreads = 4

// tuneRuntime sets Go's runtime up for a node, unless the environment does.
// journal/runtime-settings.md has the measurements.
func tuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minThreads {
		runtime.GOMAXPROCS(minThreads)
	}
}
