package socket

import (
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll descriptor that tells of input for as long as any is unread.
type poller struct {
	mu     sync.Mutex
	epoll  int
	closed bool
	// waiter is a duplicate in Go's poller. There is none while the loop ticks, since each packet would wake a thread.
	waiter *os.File
	raw    syscall.RawConn

	// Only the loop's goroutine uses these.
	events [roundConns]unix.EpollEvent
	n      int
	step   func(epoll uintptr) (finished bool)
}

func (p *poller) open() bool {
	var err error
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return false
	}
	_ = unix.SetNonblock(p.epoll, true) // without it, collect goes by ticks
	p.step = func(epoll uintptr) bool {
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&p.events)), roundConns, 0, 0, 0)
		p.n = max(int(n), 0)
		return p.n > 0
	}
	return true
}

func (p *poller) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.dropWaiter()
	_ = unix.Close(p.epoll)
}

func (p *poller) dropWaiter() {
	if p.waiter != nil {
		_ = p.waiter.Close()
		p.waiter, p.raw = nil, nil
	}
}

func (p *poller) add(fd uintptr) bool { return p.change(unix.EPOLL_CTL_ADD, fd) }

func (p *poller) remove(fd uintptr) { p.change(unix.EPOLL_CTL_DEL, fd) }

func (p *poller) change(how int, fd uintptr) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.closed && unix.EpollCtl(p.epoll, how, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}) == nil
}

// collect lists descriptors that have input. If it is to wait for one and cannot, it waits for a tick.
func (p *poller) collect(ready *[roundConns]int32, wait bool) (n int, open bool) {
	p.mu.Lock()
	if p.closed {
		p.mu.Unlock()
		return 0, false
	}
	if p.n = 0; !wait {
		p.dropWaiter()
	} else if p.waiter == nil {
		if fd, ok := duplicate(uintptr(p.epoll)); ok {
			p.waiter = os.NewFile(fd, "epoll")
			p.raw, _ = p.waiter.SyscallConn()
		}
	}
	raw := p.raw
	if raw == nil {
		p.step(uintptr(p.epoll))
	}
	if p.mu.Unlock(); wait && (raw == nil || raw.Read(p.step) != nil) && p.n == 0 {
		time.Sleep(Tick)
	}
	for i, event := range p.events[:p.n] {
		ready[i] = event.Fd
	}
	return p.n, true
}

func duplicate(fd uintptr) (uintptr, bool) {
	other, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
	return uintptr(other), err == nil
}
