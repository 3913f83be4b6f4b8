package socket

import (
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// watcher tells of input on connections that no goroutine reads. Its own descriptor waits in Go's network poller.
type watcher struct {
	epoll int

	mu    sync.Mutex
	conns map[int32]*Conn // by descriptor: those that epoll knows
}

// theWatcher is nil if the process had no descriptor to spare.
var theWatcher = sync.OnceValue(func() *watcher {
	epoll, err := syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)
	if err != nil || syscall.SetNonblock(epoll, true) != nil {
		return nil
	}
	raw, err := os.NewFile(uintptr(epoll), "epoll").SyscallConn()
	if err != nil {
		return nil
	}
	w := &watcher{epoll: epoll, conns: map[int32]*Conn{}}
	go func() { panic(raw.Read(w.collect)) }() // which returns only if the connections would never be read again
	return w
})

// collect wakes every connection that has input.
func (w *watcher) collect(epoll uintptr) (finished bool) {
	var events [64]syscall.EpollEvent
	for {
		n, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
		if errno != 0 { // without a wait, it is never interrupted
			return true
		}
		for _, event := range events[:n] {
			w.mu.Lock()
			c := w.conns[event.Fd]
			if w.mu.Unlock(); c != nil {
				c.wake()
			}
		}
		if int(n) < len(events) {
			return false
		}
	}
}

// watch reports whether the connection will be woken once it has input.
func (c *Conn) watch() (ok bool) {
	w := theWatcher()
	return w != nil && c.raw.Control(func(fd uintptr) {
		change := syscall.EPOLL_CTL_MOD
		if w.mu.Lock(); w.conns[int32(fd)] != c {
			w.conns[int32(fd)], change = c, syscall.EPOLL_CTL_ADD
			c.watched.Store(new(int32(fd)))
		}
		w.mu.Unlock()
		ok = syscall.EpollCtl(w.epoll, change, int(fd), &syscall.EpollEvent{Events: syscall.EPOLLIN | syscall.EPOLLONESHOT, Fd: int32(fd)}) == nil
	}) == nil && ok
}

// unwatch is for a connection that has been closed, and whose descriptor may be another's by now.
func (c *Conn) unwatch() {
	if fd := c.watched.Load(); fd != nil {
		w := theWatcher()
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.conns[*fd] == c {
			delete(w.conns, *fd)
		}
	}
}
