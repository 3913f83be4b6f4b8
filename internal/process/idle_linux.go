package process

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Idle returns for how many of the kernel's ticks the cores that the process may use have been idle, for how many a virtual
// machine's host has taken them, and how many have passed on them. All are 0 if the system does not say.
func Idle() (idle, stolen, all uint64) {
	var cores unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil {
		return 0, 0, 0
	}
	return idleIn(string(stat), cores.IsSet)
}

func idleIn(stat string, counts func(core int) bool) (idle, stolen, all uint64) {
	const idleField, diskField, stolenField = 4, 5, 8 // the later ones repeat parts of these
	for line := range strings.Lines(stat) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !counts(core) {
			continue
		}
		for i := 1; i < len(fields) && i <= stolenField; i++ {
			ticks, _ := strconv.ParseUint(fields[i], 10, 64)
			if all += ticks; i == idleField || i == diskField {
				idle += ticks
			} else if i == stolenField {
				stolen += ticks
			}
		}
	}
	return idle, stolen, all
}
