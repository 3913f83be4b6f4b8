package process

import "github.com/KimMachineGun/automemlimit/memlimit"

// baseMemory is the most that a node uses besides its store's filters and indexes.
const baseMemory = 1 << 30

// FilterMemory returns how much the store's filters and indexes may take, by the limit of the process's cgroup and the
// machine's memory. It is 0 if neither is known.
func FilterMemory() int64 {
	limit, _ := memlimit.FromSystem() // 0 if it cannot tell
	if cgroup, err := memlimit.FromCgroup(); err == nil && (cgroup < limit || limit == 0) {
		limit = cgroup
	}
	return filterMemoryWithin(int64(limit))
}

// filterMemoryWithin leaves even a small container some filters, since a node seldom uses all of baseMemory.
func filterMemoryWithin(limit int64) int64 { return max((limit-baseMemory)/8*7, limit/8) }
