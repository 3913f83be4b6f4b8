package job

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// If the runner and the keeper are killed together, only the kernel is left to end the job. It does so by tripwires. Each is a pipe that the
// keeper alone holds, and whose ends are set to send SIGKILL to a process or a group as the other end closes. A wire names the process
// itself, so it never hits another that has got the same id.
//
// A wire for a group covers each new member from its birth. The runner's own group holds strangers, so its members need a wire each,
// and have none until the keeper's next look.
const (
	lookGap = 50 * time.Millisecond
	// lookShare spaces out the looks at a job with many threads.
	lookShare = 200
	// maxTripwires leaves the keeper descriptors with which to end the job itself.
	maxTripwires = 400
)

type tripwire [2]int

// newTripwire takes the id of a process, or minus that of a group.
func newTripwire(target int) (w tripwire, err error) {
	if err := unix.Pipe2(w[:], unix.O_CLOEXEC); err != nil {
		return w, err
	}
	for _, end := range w {
		for _, setting := range [][2]int{{unix.F_SETOWN, target}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(end), setting[0], setting[1]); err != nil {
				w.remove()
				return w, err
			}
		}
	}
	return w, nil
}

func (w tripwire) remove() {
	for _, end := range w {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, 0) // which cannot fail
	}
	_, _ = unix.Close(w[0]), unix.Close(w[1]) // nothing was written
}

// tripwires are by their targets.
type tripwires map[int]tripwire

// update gives each of the keeper's descendants a wire, and returns when to look again.
func (wires tripwires) update() time.Duration {
	began := time.Now()
	for target, w := range wires {
		if syscall.Kill(target, 0) == syscall.ESRCH {
			w.remove()
			delete(wires, target)
		}
	}
	for found := childrenOf(os.Getpid()); len(found) > 0 && len(wires) < maxTripwires; found = append(found[1:], childrenOf(found[0])...) {
		target := found[0]
		group, err := syscall.Getpgid(target)
		if _, isCovered := wires[-group]; isCovered || err != nil {
			continue
		} else if group == target {
			target = -group
		}
		if _, has := wires[target]; !has {
			if w, err := newTripwire(target); err == nil { // or else it has just gone
				wires[target] = w
			}
		}
	}
	return max(lookGap, lookShare*min(time.Since(began), 5*time.Millisecond))
}

func (wires tripwires) removeAll() {
	for _, w := range wires {
		w.remove()
	}
}

// childrenOf is cheap beside [descendants], which reads all of the machine's processes, but may miss some.
func childrenOf(pid int) (children []int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // it may have gone
	for _, thread := range threads {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", pid, thread.Name()))
		for word := range strings.FieldsSeq(string(list)) {
			if child, err := strconv.Atoi(word); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}
