package store_test

import (
	"log"
	"os"
	"runtime"
	"syscall"
	"testing"
)

// TestMain moves the tests to a mount namespace of their own, if it may. Any other process that made one would otherwise
// inherit their mounted images, which would outlast umount: their data would not be flushed, and XFS would refuse to mount a copy.
func TestMain(m *testing.M) {
	const moved = "STORE_TEST_HAS_OWN_MOUNTS"
	runtime.LockOSThread() // only this thread moves, and Exec makes it the whole process
	if os.Getenv(moved) == "" && syscall.Unshare(syscall.CLONE_NEWNS) == nil {
		_ = syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, "") // a sandbox may refuse every mount
		self, err := os.Executable()
		if err == nil {
			err = syscall.Exec(self, os.Args, append(os.Environ(), moved+"=1"))
		}
		log.Fatal(err)
	}
	runtime.UnlockOSThread()
	m.Run()
}
