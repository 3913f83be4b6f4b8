package mark

import (
	"os"
	"strings"
	"testing"
)

func TestADefaultDirectoryThatOthersCouldWriteIsRefused(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	defer func(was string) { sharedMemory = was }(sharedMemory)
	sharedMemory = t.TempDir()
	dir, opts := defaultMarkDir(), Options{DataDir: t.TempDir()}
	refused := func(what string) {
		t.Helper()
		if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), "only this user") {
			t.Fatalf("%s: got %v", what, err)
		}
		must(os.Remove(dir))
	}
	must(os.Symlink(t.TempDir(), dir))
	refused("a link")

	must(os.Mkdir(dir, 0o700))
	must(os.Chmod(dir, 0o777))
	refused("open to all")

	if os.Geteuid() == 0 { // only root can give a directory away
		must(os.Mkdir(dir, 0o700))
		must(os.Chown(dir, 1, 1))
		refused("another user's")
	}
	file, err := Open(opts)
	must(err)
	must(file.Close())
}
