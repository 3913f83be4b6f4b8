package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// delay is a task whose read takes so long.
type delay time.Duration

func (d delay) read()             { time.Sleep(time.Duration(d)) }
func (delay) finish(*OutputBatch) {}

func TestALongQueueIsTurnedAwaySoonOnlyIfTheDiskIsWhatItWaitsFor(t *testing.T) {
	h := loneReplica(t, vfs.Default).host
	for _, c := range []struct {
		disk   string
		read   time.Duration
		behind bool
	}{{"quick", quickRead / 2, false}, {"slow", 5 * quickRead, true}, {"hung", time.Minute, true}} {
		synctest.Test(t, func(t *testing.T) {
			const backlog = 2 * Deadline
			r := newReader(h, 2, recordPatience)
			r.lastRead = time.Now()
			for range 2*backlog/c.read + 3 {
				r.add(delay(c.read))
			}
			time.Sleep(2 * recordPatience)
			if got := r.behind(); got != c.behind {
				t.Errorf("after half a second, behind is %v for a %s disk", got, c.disk)
			}
			if time.Sleep(Deadline); !r.behind() {
				t.Errorf("a %s disk takes on more, though its queue is older than any call", c.disk)
			}
			time.Sleep(time.Hour)
		})
	}
}
