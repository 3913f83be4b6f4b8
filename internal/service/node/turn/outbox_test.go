package turn_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/verdict-project/verdict/internal/service/node/turn"
)

// disk counts how often it is told to flush.
type disk struct{ flushes atomic.Int64 }

func (d *disk) Wake()        { d.flushes.Add(1) }
func (d *disk) Prompt() bool { return false }

// busy ends turns that each need a flush, and returns how many flushes they have had so far.
func busy(o *turn.Outbox, d *disk, turns int) int64 {
	for range turns {
		t := o.Begin()
		t.NeedFlush(d)
		t.End()
	}
	return d.flushes.Load()
}

func TestLightTrafficIsNeverHeldAndHeavyTrafficSharesItsFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, d := turn.NewOutbox(func() time.Duration { return 0 }), new(disk)
		time.Sleep(time.Second)
		if flushes := busy(o, d, 10); flushes != 10 {
			t.Errorf("10 turns had %d flushes at once", flushes)
		}
		flushes := busy(o, d, 1000)
		if flushes > 100 {
			t.Errorf("1,000 turns in one instant had %d flushes", flushes)
		}
		time.Sleep(5 * time.Millisecond)
		if later := d.flushes.Load() - flushes; later != 1 {
			t.Errorf("those that were held had %d flushes in 5 ms, want one for all", later)
		}
	})
}
