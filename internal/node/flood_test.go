package node_test

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/heavy"
	"github.com/verdict-project/verdict/internal/vfs"
)

// pacedDisk takes time for each byte of its logs. On a simulated clock it stands for a processor that large values fill,
// while the links have room.
type pacedDisk struct {
	vfs.FS
	perSecond *atomic.Int64 // bytes, or 0 for no limit
}

func (d pacedDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	return d.pace(name, f), err
}

func (d pacedDisk) OpenReadWrite(name string) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name)
	return d.pace(name, f), err
}

func (d pacedDisk) pace(name string, f vfs.File) vfs.File {
	if f == nil || !strings.HasSuffix(name, ".log") {
		return f
	}
	return pacedLog{f, d.perSecond}
}

type pacedLog struct {
	vfs.File
	perSecond *atomic.Int64
}

func (f pacedLog) Write(b []byte) (int, error) {
	if rate := f.perSecond.Load(); rate > 0 {
		time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(rate))
	}
	return f.File.Write(b)
}

// A load balancer sends a value again if it hears nothing for a second, so every call must end sooner than that.
func TestAnOverloadOfLargeValuesDoesNotFeedItself(t *testing.T) {
	heavy.Skip(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // the places and the capacity are those of a node with one core
	onWires(t, 3, 7, func(t *testing.T, w *wired) {
		const capacity, seconds = 280, 2
		var speed atomic.Int64
		w.stop(w.all()...)
		for _, m := range w.members {
			m.fs = pacedDisk{m.fs, &speed}
		}
		w.start(w.all()...)
		w.ready(w.all()...)
		time.Sleep(time.Second)
		speed.Store(capacity * largest)

		got := w.offer(4*capacity, seconds*time.Second, []int{0}, values(largest))()
		if got.answered < seconds*capacity || got.failed > 0 || max(got.longestAnswer, got.longestRefusal) >= time.Second {
			t.Errorf("at four times a capacity of %d a second: %v", capacity, got)
		}
		got = w.offer(capacity/4, time.Second/2, []int{0}, values(largest))()
		if got.shed+got.failed > 0 || got.longestAnswer > time.Second/2 {
			t.Errorf("right afterwards: %v", got)
		}
		speed.Store(0)
		time.Sleep(time.Second) // no write may sleep while a node stops, since the clock stands while that waits for a lock
	})
}
