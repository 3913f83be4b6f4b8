package store_test

import (
	"os"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/service/store"
)

func TestADefaultMarkDirectoryThatOthersCouldWriteIsRefused(t *testing.T) {
	dir, n := store.MoveDefaultMarkDir(t), newNodeIn(t, "")
	refused := func(what string) {
		t.Helper()
		if err := n.tryOpen(); err == nil || !strings.Contains(err.Error(), "only this user") {
			t.Fatalf("%s: got %v", what, err)
		}
		must(t, os.Remove(dir))
	}
	must(t, os.Symlink(t.TempDir(), dir))
	refused("a link")

	must(t, os.Mkdir(dir, 0o700))
	must(t, os.Chmod(dir, 0o777))
	refused("open to all")

	if os.Geteuid() == 0 { // only root can give a directory away
		must(t, os.Mkdir(dir, 0o700))
		must(t, os.Chown(dir, 1, 1))
		refused("another user's")
	}
	n.open()
}
