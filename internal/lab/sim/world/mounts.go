package main

import (
	"math/rand/v2"
	"path"
	"strings"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/sim/disk"
)

// Each machine has three devices. Nothing real is at these paths, for the few calls that go around vfs.
const (
	dataDir    = "/simulated-data/verdict"
	counterDir = "/simulated-counter/verdict"
	stateDir   = "/simulated-system/verdict"
)

// mounts is the world as its devices see it.
type mounts struct{ *world }

func (w mounts) Inspecting() bool   { return w.inspecting() }
func (w mounts) Random() *rand.Rand { return w.random }

func (w mounts) DeviceOf(name string) *disk.Device {
	m := w.caller().machine
	d := m.data
	if strings.HasPrefix(name, path.Dir(counterDir)) {
		d = m.counter
	} else if strings.HasPrefix(name, path.Dir(stateDir)) {
		d = m.system
	}
	return d
}

func (w mounts) Delay(kind disk.Call, condition local.DiskCondition) {
	if kind == disk.Syncing {
		w.delayCatchUp(w.caller().machine, condition.Flush)
		time.Sleep(condition.Flush + w.setup.Sync/2 + time.Duration(w.random.Int64N(int64(w.setup.Sync))))
	} else if kind == disk.Reading && condition.Read+w.setup.Read > 0 {
		time.Sleep(condition.Read + time.Duration(w.random.Int64N(int64(w.setup.Read)+1)))
	}
}
