package crosscheck

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
)

// Each of the many small searches allocates tables fit for a large one, and almost nothing
// stays live. At its usual pace the collector would run all the time, and keep the cores idle.
func TestMain(m *testing.M) {
	debug.SetGCPercent(2000)
	debug.SetMemoryLimit(int64(max(runtime.GOMAXPROCS(0), 8)) * 128 << 20)
	os.Exit(m.Run())
}
