//go:build !linux

package background

// yieldCore is not needed here, since a thread that wakes preempts the others.
func yieldCore() {}
