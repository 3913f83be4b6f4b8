package process

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// runToCompletion gives the process the scheduling policy SCHED_BATCH, under which a thread that
// wakes takes an idle core but does not preempt a running thread. On a small machine a node's threads
// would otherwise interrupt each other at every hand-off. This way each finishes its work, and the next
// finds all that has queued meanwhile. A policy that the operator has chosen is left alone.
func runToCompletion() {
	// A thread inherits its policy, so the second pass finds any that began during the first.
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				if X("NORMAL") == 0 {
					attr.Policy = unix.SCHED_BATCH
				}
				if X("SLICE") > 0 {
					attr.Runtime = uint64(X("SLICE")) * 1000
				}
				_ = unix.SchedSetAttr(id, attr, 0) // where it is forbidden, the node is only slower
			}
		}
	}
}
