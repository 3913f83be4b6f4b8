//go:build !linux

package socket

// Elsewhere there are no loops, and each connection keeps its goroutine.
type poller struct{}

func (poller) open() bool                                   { return false }
func (poller) close()                                       {}
func (poller) add(uintptr) bool                             { return false }
func (poller) remove(uintptr)                               {}
func (poller) collect(*[roundConns]int32, bool) (int, bool) { return 0, false }

func duplicate(uintptr) (uintptr, bool) { return 0, false }
