package process

import (
	"bytes"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// heapReach is how far from any object of the heap the rest of it may lie.
	heapReach = 1 << 36
	// hugePause follows each new huge page, since the threads that use its memory wait while it is copied.
	hugePause = 20 * time.Millisecond
)

// useHugePages asks the kernel to back those parts of the heap with huge pages that are in memory anyway. A request on a quiet
// connection touches some hundred pages that no recent one has, and on a virtual machine each costs a long walk of the page tables
// (journal/quiet-connections.md). Marking the whole heap for huge pages would also fill the ballast, and all that Go has given back.
func useHugePages() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps()
	resident := make([]byte, hugePage/unix.Getpagesize())
	heap := uintptr(unsafe.Pointer(&resident[0]))
	for _, m := range mappings {
		if !m.Perms.Write || m.Inode != 0 || uint64(max(m.StartAddr, heap)-min(m.StartAddr, heap)) > heapReach {
			continue
		}
		for at := (m.StartAddr + hugePage - 1) &^ (hugePage - 1); at+hugePage <= m.EndAddr; at += hugePage {
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&resident[0])))
			if errno != 0 || bytes.Count(resident, []byte{1}) < len(resident)/4*3 {
				continue
			}
			began := time.Now()
			_, _, errno = unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
			if errno == unix.EINVAL || errno == unix.ENOMEM { // the kernel has no huge pages, or none to spare
				return
			}
			if time.Since(began) > hugePause/200 {
				time.Sleep(hugePause)
			}
		}
	}
}
