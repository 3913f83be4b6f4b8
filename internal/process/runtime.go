// Package process sets up what a node shares with its whole process: Go's runtime
// (runtime.go), and a log that cannot hold it up (log.go).
package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minThreads is how many goroutines may run at once, however few the cores.
	// With one, a merge of tables or a system call keeps every request waiting until Go
	// takes the thread back. With two, the kernel chooses. More than that, on fewer
	// cores, and it often sets aside one that holds a lock which the others need.
	minThreads = 2

	// garbageRoom is how much more garbage may pile up between collections. A
	// node's heap is small, so Go would collect every second, and that is often
	// enough to show in the 99th percentile. A higher GOGC would do the same, but
	// would also multiply the heap when it is large.
	garbageRoom = 64 << 20

	// A node that allocates less than littleGarbage in restPeriod is at rest.
	littleGarbage = 1 << 20
	restPeriod    = 5 * time.Second
	fewGoroutines = 16
)

// Cores is how many cores the process may use, by its affinity and its container's limit.
// It is read before TuneRuntime raises GOMAXPROCS.
var Cores = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// TuneRuntime sets Go's runtime up for a node, unless the environment does.
// journal/runtime-settings.md has the measurements. It returns a [Ballast].
//
// GOMAXPROCS, GOGC and GOMEMLIMIT are unset by default, and each turns a part of this off. GOGC=400 took a decision from 165
// µs of processor to 149, but multiplies a heap that is large just when the node is in trouble. Set GOMEMLIMIT to keep to
// another bound than that of [LimitMemory], and the others only to measure.
func TuneRuntime() (ballast []byte) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < minThreads {
		runtime.GOMAXPROCS(minThreads)
	}
	runToCompletion()
	LimitMemory()
	return Ballast()
}

// Ballast makes collections rarer for as long as the caller keeps it alive, unless the environment
// tunes them. It counts as live heap, but is never touched and so takes no memory. That holds only before
// the first collection, which reading a large cluster file brings on: Go then clears what it reuses.
func Ballast() []byte {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	return make([]byte, Fit(garbageRoom))
}

// WarmBallast is Ballast for a load generator, and also touches the room for garbage. On a virtual machine the first use of
// a page can take 15 µs. A fast generator would stall on that at its start, and count the stall as the cluster's wait.
func WarmBallast() []byte {
	ballast := Ballast()
	warmRoom(len(ballast) * 3 / 2)
	return ballast
}

// warmRoom touches so much memory, and leaves it to the heap.
func warmRoom(bytes int) {
	const piece = 1 << 20
	var room [][]byte
	for range bytes / piece {
		b := make([]byte, piece)
		for i := 0; i < piece; i += os.Getpagesize() {
			b[i] = 1
		}
		room = append(room, b)
	}
	runtime.KeepAlive(room)
	runtime.GC()
}

// CollectSeldom is for a load generator that stands for thousands of programs. Each of those would collect a small heap by
// itself, but one collection of them all stops every caller for up to a second. So it collects now, and then as seldom as half
// of the memory allows. It also touches the room for the garbage that it expects, as WarmBallast does.
func CollectSeldom(garbage int64) {
	if found := findMemory(); found > 0 && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(found) / 2)
		debug.SetGCPercent(1000)
		runtime.GC()
		warmRoom(int(min(garbage, int64(found)/4, 4<<30)))
	}
}

// ShrinkAtRest gives memory back whenever the node comes to rest, until ctx ends.
// With so much room for garbage, a quiet node would otherwise keep all that its
// start and its last busy spell had left, and that grows with the cluster.
func ShrinkAtRest(ctx context.Context) {
	var before, shrunk usage
	for ticks := time.Tick(restPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		now := readUsage()
		if now.callsForShrinking(before, shrunk) {
			runtime.GC() // pools take two collections to empty
			debug.FreeOSMemory()
			shrunk = now
		}
		before = now
	}
}

type usage struct {
	allocated  uint64 // bytes, since the start
	goroutines int
}

// callsForShrinking compares u with the usage a period before, and with that at the last shrinking.
func (u usage) callsForShrinking(before, shrunk usage) bool {
	atRest := u.allocated-before.allocated < littleGarbage
	// Connections that close leave garbage without allocating any.
	littered := u.allocated-shrunk.allocated >= littleGarbage || u.goroutines+fewGoroutines <= shrunk.goroutines
	return atRest && littered
}

func readUsage() usage {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return usage{sample[0].Value.Uint64(), runtime.NumGoroutine()}
}
