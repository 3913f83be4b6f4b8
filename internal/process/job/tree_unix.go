//go:build unix

package job

import (
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// tree is the processes of a job: the descendants of root, but for the spared ones and theirs.
type tree struct {
	root, command int
	ownGroup      bool
	exited        *atomic.Bool // the command has, so its id may be another's
	spared        []process
	empty         <-chan struct{} // unless nil, it is closed once none is left
}

type process struct {
	pid   int // or minus the id of a group
	ended bool
}

// members names the command, or its group, if it is not found among the descendants. Other systems show none, and /proc may hide one
// that has a file capability.
func (t tree) members() []process {
	found := descendants(t.root, t.spared)
	switch {
	case t.command == 0 || slices.ContainsFunc(found, func(p process) bool { return p.pid == t.command }):
	case t.ownGroup:
		found = append(found, process{pid: -t.command})
	case !t.exited.Load():
		found = append(found, process{pid: t.command})
	}
	return found
}

// signal reports whether it has reached any process that has not ended.
func (t tree) signal(signals ...syscall.Signal) (reached bool) {
	select {
	case <-t.empty: // and root may be another process by now
		return false
	default:
	}
	for _, p := range t.members() {
		for _, s := range signals {
			reached = syscall.Kill(p.pid, s) == nil && !p.ended || reached
		}
	}
	return reached
}

// end reports whether there was any process to end. It gives up on those that it may not kill, as under sudo, and on those that
// the kernel holds, which run no more of their own code.
func (t tree) end(grace time.Duration) (found bool) {
	const look, idleLooks, mostLooks = 10 * time.Millisecond, 3, 200
	pause := time.Duration(0)
	if grace > 0 {
		if found = t.signal(syscall.SIGTERM, syscall.SIGCONT); found {
			pause = grace
		}
	}
	// A process may start another between a look and its death.
	for looks, idle := 0, 0; looks < mostLooks && idle < idleLooks; looks, pause = looks+1, look {
		select {
		case <-t.empty:
			return found
		case <-time.After(pause):
		}
		if idle++; t.signal(syscall.SIGKILL) {
			found, idle = true, 0
		}
	}
	return found
}
