package socket

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An Alarm sleeps to within tens of microseconds, without spinning. One goroutine may sleep at a time.
//
// time.Sleep cannot: an idle Go program waits in epoll_wait, whose timeout is in milliseconds, and begins that wait anew after
// anything else that it does. A timerfd wakes the same epoll_wait on time.
//
// The timer is never read, since setting it clears it too. An ordinary system call would wake Go's monitor thread each time.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn

	// These are the sleep in progress, kept here because a closure for each would allocate.
	unset time.Duration // zero once the timer has it
	err   error
	step  func(fd uintptr) (finished bool)
}

// NewAlarm takes a descriptor.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.raw, _ = a.file.SyscallConn() // it fails only for a nil file
	a.step = a.set
	return a, nil
}

// Sleep may return early, and fails once the alarm is closed.
func (a *Alarm) Sleep(d time.Duration) error {
	a.unset, a.err = d, nil
	err := a.raw.Read(a.step)
	return errors.Join(err, os.NewSyscallError("timerfd_settime", a.err))
}

func (a *Alarm) set(fd uintptr) (finished bool) {
	if a.unset <= 0 {
		return true
	}
	a.unset, a.err = 0, unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(a.unset))}, nil)
	return a.err != nil
}

// Close ends any sleep.
func (a *Alarm) Close() { a.file.Close() }
