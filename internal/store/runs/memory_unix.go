//go:build unix

package runs

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugePages is Linux's MADV_HUGEPAGE.
const adviseHugePages = 14

func mapMemory(size int) ([]byte, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil && runtime.GOOS == "linux" {
		_ = unix.Madvise(b, adviseHugePages) // small pages are only slower
	}
	return b, err
}

func unmapMemory(b []byte) { _ = unix.Munmap(b) } // it fails only for bytes that mapMemory did not return
