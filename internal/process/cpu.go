package process

import (
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// Cores is how many cores the process may use, by its affinity and its container's limit.
// It is read before TuneRuntime raises GOMAXPROCS.
var Cores = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// cpuPeriod is ten of the units in which Linux reports processor time.
const cpuPeriod = 100 * time.Millisecond

// A CPUMeter measures how much of the processor time that the process could have is taken, by itself or by others.
type CPUMeter struct {
	mu    sync.Mutex
	began time.Time // the current period
	then  cpuTimes
	share float64 // in the period before
}

// Share is about 1 if no time was left in the last period, which ends with the first call after cpuPeriod.
// It is 0 on systems without /proc.
func (m *CPUMeter) Share() float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if period := time.Since(m.began); period >= cpuPeriod {
		now := readCPUTimes()
		m.share = (now.own - m.then.own) / period.Seconds() / float64(Cores) // a container's limit may be spent on an idle machine
		if all := now.busy + now.free - m.then.busy - m.then.free; all > 0 {
			m.share = max(m.share, (now.busy-m.then.busy)/all)
		}
		m.began, m.then = time.Now(), now
	}
	return m.share
}

// cpuTimes are seconds: of this process, and of the cores that it may run on.
type cpuTimes struct{ own, busy, free float64 }

func readCPUTimes() (t cpuTimes) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return t
	}
	// What cannot be read stays zero.
	self, _ := fs.Self()
	process, _ := self.Stat()
	status, _ := self.NewStatus()
	machine, _ := fs.Stat()
	t.own = process.CPUTime()
	for _, id := range status.CpusAllowedList {
		core := machine.CPU[int64(id)]
		t.busy += core.User + core.System + core.IRQ + core.SoftIRQ + core.Steal
		t.free += core.Idle + core.Iowait + core.Nice // work of a low priority gives way
	}
	return t
}
