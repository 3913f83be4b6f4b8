package process

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"time"
)

func X(n string) int { v, _ := strconv.Atoi(os.Getenv("X_" + n)); return v }

var xFile = sync.OnceValue(func() *os.File {
	if os.Getenv("X_DIR") == "" {
		return nil
	}
	f, _ := os.OpenFile(os.Getenv("X_DIR")+"/ev", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	return f
})

func XLog(k string, at time.Time, d time.Duration) {
	if f := xFile(); f != nil {
		fmt.Fprintln(f, k, at.UnixMicro(), d.Microseconds())
	}
}
func XGC(k string) {
	runtime.SetFinalizer(new([4]*int), func(*[4]*int) {
		var s debug.GCStats
		debug.ReadGCStats(&s)
		XLog(k, s.LastGC.Add(-8*time.Millisecond), 12*time.Millisecond)
		XGC(k)
	})
}

var xSink []byte

func XTouch(n int) {
	if n > 0 {
		xSink = make([]byte, n<<20)
		for i := 0; i < len(xSink); i += 4096 {
			xSink[i] = 1
		}
		xSink = nil
		runtime.GC()
	}
}
func xTune() {
	XGC("gc")
	if X("P") > 0 {
		runtime.GOMAXPROCS(X("P"))
	}
	if X("NOGC") > 0 {
		debug.SetGCPercent(-1)
	}
}
