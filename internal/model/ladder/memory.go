package ladder

import (
	"fmt"
	"os"
	"runtime/debug"
)

// DefaultSearchGiB is three quarters of the machine's memory, up to what the
// largest search in CI needs.
func DefaultSearchGiB() float64 {
	const most, ifUnknown = 22, 12
	var totalKiB int
	meminfo, _ := os.ReadFile("/proc/meminfo") // only Linux has it
	if _, err := fmt.Sscanf(string(meminfo), "MemTotal: %d", &totalKiB); err != nil {
		return ifUnknown
	}
	return float64(min(max(totalKiB*3/4>>20, 1), most))
}

// ballast makes a small heap look large to the garbage collector, which would otherwise run all
// the time: a small search allocates gigabytes, and keeps a few megabytes. Nothing writes
// to the ballast, so it takes no real memory.
var ballast []byte

// TuneForSearch trades memory for fewer collections, up to the limit, and returns
// the live heap at which a search should give up.
func TuneForSearch(memoryGiB float64) uint64 {
	limit := memoryGiB * (1 << 30)
	ballast = make([]byte, 256<<20)
	preferHugePages(int(min(memoryGiB, DefaultSearchGiB()) * (1 << 30)))
	debug.SetGCPercent(150)
	debug.SetMemoryLimit(int64(limit) + int64(len(ballast)))
	return uint64(0.85*limit) + uint64(len(ballast))
}
