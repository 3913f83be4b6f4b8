package turn

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWritesGrowDearOnlyOnABusyMachineWithMessagesToMerge(t *testing.T) {
	for _, c := range []struct {
		name      string
		idle      float64
		known     bool
		perSecond int // messages
		want      time.Duration
	}{
		{"a busy machine", 0.2, true, 16_000, time.Millisecond},
		{"one with a core to spare", 1, true, 16_000, 0},
		{"one that keeps no account", 0, false, 16_000, 0},
		{"one that is busy with other work", 0, true, 1000, 0},
		{"one whose writes are full already", 0, true, 1_000_000, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := &budget{queueing: func() time.Duration { return 0 }, least: 100 * time.Microsecond}
			var now time.Duration
			run := func(length time.Duration, idle float64) {
				b.idle = func() (float64, bool) { return idle, c.known }
				for end := now + length; now < end; synctest.Wait() {
					now += reviewPeriod
					b.count(now, c.perSecond/int(time.Second/reviewPeriod))
				}
			}
			if run(time.Second, c.idle); b.cost() != max(c.want, b.least) {
				t.Errorf("on %s a write costs %v", c.name, b.cost())
			}
			if run(2*time.Second, 1); b.cost() != b.least {
				t.Errorf("on %s a write still costs %v, two seconds after a core fell idle", c.name, b.cost())
			}
		})
	}
}
