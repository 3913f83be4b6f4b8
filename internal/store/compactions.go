package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction that a loss of power has cut short is due again the moment that Pebble opens. It
// reads and writes hundreds of megabytes, and on a disk that rations operations each
// of Open's own waits its turn among those. Nothing needs it so soon.

const (
	// compactionPause leaves the disk and the processors to Open, and then to the callers that have waited for it.
	compactionPause = 10 * time.Second
	// deepLevel0 ends the pause, since that many tables slow every read. It is twice as many as make a
	// compaction due. Only a flood of writes gets there in that time, or one restart after another.
	deepLevel0 = 16
)

// compactions tells Pebble when to compact: whenever it wants to, once the pause is over.
// It is a [pebble.CompactionScheduler], and the handle of each compaction that it allows.
type compactions struct {
	db      pebble.DBForCompaction
	level0  atomic.Int32 // its depth, for as long as the pause lasts
	resumed atomic.Bool
	running atomic.Int32

	changed, stop chan struct{}
	stopping      sync.Once
	granting      sync.WaitGroup
}

func newCompactions() *compactions {
	return &compactions{changed: make(chan struct{}, 1), stop: make(chan struct{})}
}

// begin starts the pause of a database that has opened.
func (c *compactions) begin(db *pebble.DB) {
	c.deepen(db.Metrics().Levels[0].Sublevels)
	c.granting.Go(func() {
		defer time.AfterFunc(compactionPause, c.resume).Stop()
		for {
			select {
			case <-c.stop:
				return
			case <-c.changed:
				c.grant()
			}
		}
	})
}

// deepen counts tables that have been added to level 0.
func (c *compactions) deepen(tables int32) {
	if c.level0.Add(tables) >= deepLevel0 {
		c.resume()
	}
}

// resume ends the pause.
func (c *compactions) resume() {
	c.resumed.Store(true)
	c.wake()
}

func (c *compactions) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *compactions) grant() {
	for c.resumed.Load() && int(c.running.Load()) < c.db.GetAllowedWithoutPermission() {
		if waiting, _ := c.db.GetWaitingCompaction(); !waiting || !c.db.Schedule(c) {
			return
		}
		c.running.Add(1)
	}
}

// end returns once no more compactions will be started.
func (c *compactions) end() {
	c.stopping.Do(func() { close(c.stop) })
	c.granting.Wait()
}

// The rest is for Pebble to call, which may hold its lock meanwhile.

func (c *compactions) Register(_ int, db pebble.DBForCompaction) { c.db = db }

func (c *compactions) Unregister() { c.end() }

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.wake()
	return false, nil
}

func (c *compactions) UpdateGetAllowedWithoutPermission() { c.wake() }

func (c *compactions) Done() {
	c.running.Add(-1)
	c.wake()
}

func (*compactions) Started()                                          {}
func (*compactions) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactions) CumulativeStats(pebble.CompactionGrantHandleStats) {}
