package server

import (
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strconv"
	"sync/atomic"
	"time"
)

func env(k string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(k)); err == nil {
		return v
	}
	return d
}

var xH=float64(env("XH",0))/100
var xY=env("XY",0)
var xP=env("XP",4)
var xHS, xOver atomic.Int64

func xLog(l *handshakeLimit) {
	if os.Getenv("XLOG") == "" {
		return
	}
	f, err := os.OpenFile(os.Getenv("XLOG")+"."+strconv.Itoa(os.Getpid()), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return
	}
	go func() {
		if os.Getenv("XPROF") == "" {
			return
		}
		time.Sleep(3 * time.Second)
		g, _ := os.Create(os.Getenv("XPROF") + ".cpu")
		pprof.StartCPUProfile(g)
		time.Sleep(4 * time.Second)
		pprof.StopCPUProfile()
		runtime.GC()
		g, _ = os.Create(os.Getenv("XPROF") + ".heap")
		pprof.Lookup("allocs").WriteTo(g, 0)
	}()
	go func() {
		t0 := time.Now()
		var last int64
		for range time.Tick(250 * time.Millisecond) {
			r := l.pools.requests.Load()
			fmt.Fprintf(f, "%.2f hs %d req/s %d gap %v wait %d over %d H %d\n", time.Since(t0).Seconds(), xHS.Load(), 4*(r-last), l.pools.gap().Round(10*time.Microsecond), len(l.waiting), xOver.Load(),r-l.pools.answers.Load())
			last = r
		}
	}()
}
