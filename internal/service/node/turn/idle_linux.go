package turn

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// idleMeter tells how many of the cores that this process may use were idle. It asks the kernel,
// because much of what a packet or a flush costs is spent outside the process.
type idleMeter struct {
	idle, total float64 // seconds, at the last reading
}

// read returns the mean since the last reading. Some sandboxes keep no such account.
func (m *idleMeter) read() (cores float64, known bool) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, false
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, false
	}
	last := *m
	*m = idleMeter{}
	for id, cpu := range stat.CPU {
		if allowed.IsSet(int(id)) {
			m.idle += cpu.Idle + cpu.Iowait
			m.total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
		}
	}
	if m.total <= last.total {
		return 0, false
	}
	return float64(allowed.Count()) * (m.idle - last.idle) / (m.total - last.total), true
}
