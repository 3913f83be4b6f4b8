package load

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps to within tens of microseconds, without spinning.
//
// time.Sleep cannot: an idle Go program waits in epoll_wait, whose timeout is in
// milliseconds, and that lateness would be counted in every wait. A timerfd
// wakes the same epoll_wait on time.
//
// The timer is never read, since setting it clears it too. An ordinary system call would wake Go's monitor thread each time.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// sleep needs a d above 0. It may return early.
func (a *alarm) sleep(d time.Duration) error {
	set, failed := false, error(nil)
	err := a.raw.Read(func(fd uintptr) (finished bool) {
		if set {
			return true
		}
		set, failed = true, unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
		return failed != nil
	})
	return errors.Join(err, os.NewSyscallError("timerfd_settime", failed))
}

func (a *alarm) close() { a.file.Close() }
