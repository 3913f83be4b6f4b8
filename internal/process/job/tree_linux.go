package job

import (
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// ownProgram is still this release after an upgrade has replaced its file.
func ownProgram() (string, error) { return "/proc/self/exe", nil }

// commandAttributes end the command if the runner and the keeper are killed together.
func commandAttributes(ownGroup bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: ownGroup, Pdeathsig: syscall.SIGKILL}
}

func descendants(root int, spared []process) []process {
	children := map[int][]process{}
	all, _ := procfs.AllProcs() // /proc is there, or no keeper would have started
	for _, p := range all {
		stat, err := p.Stat() // which fails for one that has just gone
		if err == nil && !slices.ContainsFunc(spared, func(other process) bool { return other.pid == p.PID }) {
			children[stat.PPID] = append(children[stat.PPID], process{p.PID, stat.State == "Z"})
		}
	}
	found := children[root]
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i].pid]...)
		delete(children, found[i].pid)
	}
	return found
}
