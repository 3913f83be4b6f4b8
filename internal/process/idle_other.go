//go:build !linux

package process

// Idle is known only on Linux.
func Idle() (idle, stolen, all uint64) { return 0, 0, 0 }
