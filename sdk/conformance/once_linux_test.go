package conformance

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAnOwnerWithoutAFreeDescriptorKeepsItsClaimAndRecordsItsResult(t *testing.T) {
	installed(t)
	t.Parallel()
	c := startPlain(t, 3)
	forEach(t, clients, func(t *testing.T, job string) {
		owner := startDriver(t, job, endpoints(c.Endpoints()...), c.pin())
		run := owner.leasing(job, 3*time.Second, patience).running(t, 1)
		var usual unix.Rlimit
		pid := owner.process.Process.Pid
		must(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual))
		must(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: usual.Max}, nil))
		c.awaitBeat(t, job, 5*time.Second)
		run.end("return", "first").result().is(t, "ran", "first", "1")
		must(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil))
	})
}
