//go:build linux && (amd64 || arm64) && !race

package ladder

import (
	"runtime"
	"runtime/debug"
	"syscall"
)

// preferHugePages asks for so many bytes of the heap to be in huge pages, which Linux often gives only on request. A search
// reads all over its heap, and they save it a sixth of its time (journal/five-by-three.md).
//
// Go has no such setting. But it never unmaps its heap, so the advice for a block outlasts the block. Nothing writes to
// this one, so it takes no real memory.
func preferHugePages(bytes int) {
	var heap runtime.MemStats
	if runtime.ReadMemStats(&heap); heap.HeapSys > uint64(len(ballast))+64<<20 {
		return // the block might begin in memory that has been used, and Go would then clear all of it
	}
	probe, err := syscall.Mmap(-1, 0, 2*bytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil || syscall.Munmap(probe) != nil {
		return // addresses are rationed here, and Go would end the process for lack of them
	}
	_ = syscall.Madvise(make([]byte, bytes), syscall.MADV_HUGEPAGE) // the kernel may have none
	debug.FreeOSMemory()
}
