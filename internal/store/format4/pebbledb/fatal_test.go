package pebbledb

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
	"github.com/verdict-project/verdict/internal/vfs/pebblefs"
)

func TestABrokenInvariantIsNotedAndEndsTheProcess(t *testing.T) {
	const variable = "FAILSTOP_TEST_DATABASE"
	if path := os.Getenv(variable); path != "" {
		logger{fuse: failstop.NewFuse(vfs.Default, path, failstop.Database{FS: vfs.Default, Path: path}.NoteFailure)}.Fatalf("level %d is not sorted", 3)
		return
	}
	database := failstop.Database{FS: vfs.Default, Path: t.TempDir()}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), variable+"="+database.Path)
	if said, _ := child.CombinedOutput(); child.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "level 3 is not sorted") {
		t.Errorf("the process ends with %v: %s", child.ProcessState, said)
	}
	if err := database.ReadNotes(); !errors.Is(err, failstop.ErrDamaged) {
		t.Errorf("the next start finds %v", err)
	}
}

func TestAFailureThatPebbleReportsAgainLeavesTheProcessRunning(t *testing.T) {
	fuse := failstop.NewFuse(pebblefs.NewMem(), "db", func(err error) error { return err })
	fuse.Blow(syscall.EIO)
	if (logger{fuse: fuse}).Fatalf("%v", syscall.EIO); !errors.Is(fuse.Err(), syscall.EIO) {
		t.Errorf("the failure has become %v", fuse.Err())
	}
}
