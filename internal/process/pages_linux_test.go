package process

import (
	"os"
	"regexp"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func kibOf(t *testing.T, field string) int {
	text, _ := os.ReadFile("/proc/self/smaps_rollup")
	found := regexp.MustCompile(`\n` + field + `: +(\d+)`).FindSubmatch(text)
	if found == nil {
		t.Skip("this kernel does not tell")
	}
	kib, _ := strconv.Atoi(string(found[1]))
	return kib
}

func TestOnlyMemoryThatIsInUseGetsHugePages(t *testing.T) {
	const size = 32 << 20
	probe, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	clear(probe)
	if err = unix.Madvise(probe, unix.MADV_COLLAPSE); unix.Munmap(probe) != nil || err != nil {
		t.Skip("this kernel has no huge pages to give")
	}
	used, sparse := make([]byte, size), make([]byte, size)
	for i := 0; i < size; i += os.Getpagesize() {
		used[i], sparse[i&^(hugePage-1)] = 1, 1
	}
	before := kibOf(t, "Rss")
	useHugePages()
	if huge, grown := kibOf(t, "AnonHugePages"), kibOf(t, "Rss")-before; huge == 0 || grown > size/2>>10 {
		t.Errorf("%d KiB are in huge pages, and the process has grown by %d KiB", huge, grown)
	}
	runtime.KeepAlive([2][]byte{used, sparse})
}
