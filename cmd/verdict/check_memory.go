package main

import (
	"fmt"
	"os"
	"runtime/debug"
)

// defaultSearchGiB is three quarters of the machine's memory, up to what the
// largest search in docs/checker.md needs.
func defaultSearchGiB() float64 {
	const most, ifUnknown = 22, 12
	var totalKiB int
	meminfo, _ := os.ReadFile("/proc/meminfo") // only Linux has it
	if _, err := fmt.Sscanf(string(meminfo), "MemTotal: %d", &totalKiB); err != nil {
		return ifUnknown
	}
	return float64(min(max(totalKiB*3/4>>20, 1), most))
}

// tuneForSearch trades memory for fewer collections, up to the limit, and returns
// the live heap at which a search should give up.
func tuneForSearch(memoryGiB float64) uint64 {
	limit := memoryGiB * (1 << 30)
	debug.SetGCPercent(150)
	debug.SetMemoryLimit(int64(limit))
	return uint64(0.85 * limit)
}
