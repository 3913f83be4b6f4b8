package pinned

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASyncThatTellsTheSchedulerStillTellsOfItsFailure(t *testing.T) {
	path := t.TempDir()
	dir, err := Pin(vfs.Default, path)
	if err = errors.Join(err, syscall.Mkfifo(filepath.Join(path, "pipe"), 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = dir.Close() })
	for name, want := range map[string]error{"log": nil, "pipe": syscall.EINVAL} {
		file, err := dir.OpenReadWrite(filepath.Join(path, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, tells := file.(waitingFile); !tells || file.SyncData() != want {
			t.Errorf("the %s is a %T, and its sync returns %v", name, file, file.SyncData())
		}
	}
}
