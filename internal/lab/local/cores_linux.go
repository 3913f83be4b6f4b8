package local

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// SetAsideCores takes n of the cores that this process may use, for Config.Cores,
// and confines the process to the rest.
func SetAsideCores(n int) ([]int, error) {
	var rest unix.CPUSet
	if err := unix.SchedGetaffinity(0, &rest); err != nil {
		return nil, err
	}
	if rest.Count() <= n {
		return nil, fmt.Errorf("%d cores for the nodes and one for the load are more than the %d here", n, rest.Count())
	}
	var cores []int
	for core := 0; len(cores) < n; core++ {
		if rest.IsSet(core) {
			rest.Clear(core)
			cores = append(cores, core)
		}
	}
	runtime.GOMAXPROCS(rest.Count())
	// A thread inherits its cores, so the second pass finds any that began during the first.
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return nil, err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &rest); err != nil && err != unix.ESRCH {
				return nil, err
			}
		}
	}
	return cores, nil
}

// onCores runs start with the calling thread confined to some cores, if any are
// given, so that a child which it starts is confined from its first instruction.
func onCores(cores []int, start func() error) error {
	if len(cores) == 0 {
		return start()
	}
	var before, during unix.CPUSet
	for _, core := range cores {
		during.Set(core)
	}
	if err := unix.SchedGetaffinity(0, &before); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, &during); err != nil {
		return err
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &before))
}
