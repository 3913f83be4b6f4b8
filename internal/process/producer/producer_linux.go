package producer

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// exitLag is how long after the end of its output a producer may take to exit.
const exitLag = 250 * time.Millisecond

type producer struct {
	procfs.Proc
	name   string
	parent int
	handle int // a pidfd
}

// Watch finds the processes whose standard output is the pipe that is standard input. Call failure once, at the end of the input.
// It knows nothing of a producer that had ended before Watch, or is another user's. Before Linux 6.15 it loses most to their shell.
func Watch() (failure func() error) {
	var found []producer
	if pipe, _ := os.Readlink("/proc/self/fd/0"); strings.HasPrefix(pipe, "pipe:") {
		all, _ := procfs.AllProcs() // /proc is there
		for _, p := range all {
			if output, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/1", p.PID)); output != pipe {
			} else if stat, err := p.Stat(); err != nil {
			} else if handle, err := unix.PidfdOpen(p.PID, 0); err == nil {
				found = append(found, producer{p, stat.Comm, stat.PPID, handle})
			}
		}
	}
	return func() (err error) {
		until := time.Now().Add(exitLag)
		for _, p := range found {
			// It is for a script to judge its steps.
			if !slices.ContainsFunc(found, func(other producer) bool { return other.PID == p.parent }) {
				err = errors.Join(err, p.failure(until))
			}
			_ = unix.Close(p.handle) // nothing was written
		}
		return err
	}
}

func (p producer) failure(until time.Time) error {
	for exit := []unix.PollFd{{Fd: int32(p.handle), Events: unix.POLLIN}}; ; {
		if n, err := unix.Poll(exit, int(max(0, time.Until(until).Milliseconds()))); n == 1 {
			break
		} else if err != unix.EINTR {
			return nil // it has closed its output, and goes on
		}
	}
	switch status := p.status(); {
	case status.Signaled():
		return fmt.Errorf("%q has ended with the signal %q", p.name, status.Signal())
	case status.ExitStatus() != 0:
		return fmt.Errorf("%q has exited with %d", p.name, status.ExitStatus())
	}
	return nil
}

// status is in /proc until the parent has collected it, and with the handle from then on.
func (p producer) status() (status syscall.WaitStatus) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID))
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(p.handle, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		return syscall.WaitStatus(info.Exit_code)
	}
	const exitCode = 49 // among the fields after the name
	if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > exitCode {
		_, _ = fmt.Sscan(fields[exitCode], &status) // it is a number
	}
	return status
}
