package main

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// coreSet holds the numbers of some cores.
type coreSet []int

// affinity returns the cores on which a thread may run. 0 is the caller.
func affinity(thread int) (cores coreSet, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(thread, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

func (c coreSet) without(taken coreSet) coreSet {
	return slices.DeleteFunc(slices.Clone(c), func(core int) bool { return slices.Contains(taken, core) })
}

// String returns the list that taskset takes.
func (c coreSet) String() string {
	numbers := make([]string, len(c))
	for i, core := range c {
		numbers[i] = strconv.Itoa(core)
	}
	return strings.Join(numbers, ",")
}

// isolate returns a command with its own network, which has only loopback, and its own /dev/shm. It takes root.
func isolate(command ...string) *exec.Cmd {
	const setUp = `ip link set lo up && mount -t tmpfs tmpfs /dev/shm && exec "$@"`
	return exec.Command("unshare", append([]string{"--net", "--mount", "sh", "-c", setUp, "sh"}, command...)...)
}

// numbered returns the entries of a folder in /proc that are numbers. A process that has ended has none.
func numbered(dir string) (ids []int) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if id, err := strconv.Atoi(entry.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// session is the id of a job's first process, and so names all the processes that descend from it.
type session int

func (s session) processes() []int {
	return slices.DeleteFunc(numbered("/proc"), func(pid int) bool {
		id, err := unix.Getsid(pid)
		return err != nil || session(id) != s
	})
}

// move can miss a thread that is being born, so the caller repeats it now and then.
func (s session) move(cores coreSet) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	for _, pid := range s.processes() {
		for _, thread := range numbered("/proc/" + strconv.Itoa(pid) + "/task") {
			_ = unix.SchedSetaffinity(thread, &set) // it may have ended
		}
	}
}

func (s session) signal(signal unix.Signal) {
	for _, pid := range s.processes() {
		_ = unix.Kill(pid, signal) // it may have ended
	}
}
