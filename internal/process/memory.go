package process

import (
	"os"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// A process divides the memory of its container, or else of its machine. The first GiB is for its ordinary work. Of the rest, a
// quarter is for a crowd of connections, and three quarters for the store's filters. With less than a GiB, all limits shrink together.

const (
	// baseMemory is the most that a node uses besides its store's filters and a crowd of connections.
	baseMemory = 1 << 30
	// MemoryLimit keeps it within that, with room for the binary and for what Go overshoots.
	// Near it Go collects garbage sooner, and the server closes the connections that hold most.
	MemoryLimit = baseMemory / 4 * 3
	// connBytes is what a connection holds between requests in HTTP/1.1, which is the dearest kind.
	connBytes = 32 << 10
	// crowd is how many connections make collections long.
	crowd = 1000
)

// memory is the bytes that a process may use. It is 0 if they are not known.
type memory int64

// granted is set by LimitMemory. limits says that the runtime's limit is this package's to change.
var (
	granted memory = baseMemory
	limits  bool
)

func findMemory() memory {
	limit, _ := memlimit.FromSystem() // 0 if it cannot tell
	if cgroup, err := memlimit.FromCgroup(); err == nil && (cgroup < limit || limit == 0) {
		limit = cgroup
	}
	return memory(limit)
}

// LimitMemory fits the process to its container or machine, and must be called before it serves. GOMEMLIMIT replaces the runtime's limit.
func LimitMemory() {
	if found := findMemory(); found > 0 {
		granted = found
	}
	limits = os.Getenv("GOMEMLIMIT") == ""
	AllowFor(0)
}

// Fit returns so many bytes, or a share of them if the process has less than a GiB.
func Fit(bytes int64) int64 { return granted.fit(bytes) }

func (m memory) fit(bytes int64) int64 {
	return bytes * int64(min(m, baseMemory)>>20) / (baseMemory >> 20)
}

func (m memory) forCrowd() int64 { return max(int64(m)-baseMemory, 0) / 4 }

// AllowFor sets the runtime's limit for so many connections of known callers. Strangers get no more room, however many they are.
// Call it every second or so, since it also fits the room for garbage to what is live.
func AllowFor(conns int) {
	if !limits {
		return
	}
	limit := granted.limitFor(conns)
	if debug.SetMemoryLimit(limit); os.Getenv("GOGC") == "" {
		scanned := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
		metrics.Read(scanned)
		debug.SetGCPercent(garbagePercent(conns, int64(scanned[0].Value.Uint64()+scanned[1].Value.Uint64()), limit))
	}
}

// garbagePercent is the runtime's GOGC. A collection visits some fifty objects for each connection, so with a crowd it lasts long enough
// to set the 99th percentile (journal/waits-that-a-node-adds.md). Garbage may then fill three quarters of the limit. The last quarter is kept
// free, since a node that reaches its limit closes connections.
func garbagePercent(conns int, live, limit int64) int {
	const usual, most = 100, 400
	if conns < crowd || live == 0 {
		return usual
	}
	return int(min(max(100*(limit/4*3-live)/live, usual), most))
}

// limitFor lets connections have a quarter of the usual limit. It adds a third to the rest, since live memory may fill only three quarters of a limit.
func (m memory) limitFor(conns int) int64 {
	usual := m.fit(MemoryLimit)
	return usual + min(max(int64(conns)*connBytes-usual/4, 0)/3*4, m.forCrowd())
}

// MaxConns returns for how many connections there is memory.
func MaxConns() int { return granted.maxConns() }

func (m memory) maxConns() int { return int((m.fit(MemoryLimit)/2 + m.forCrowd()/4*3) / connBytes) }

// FilterMemory returns how much the store's filters and indexes may take. It is 0 if the memory is not known.
func FilterMemory() int64 { return findMemory().forFilters() }

// forFilters leaves even a small container some filters, since a node seldom uses all of baseMemory.
func (m memory) forFilters() int64 { return max(3*m.forCrowd(), int64(m)/8) }
