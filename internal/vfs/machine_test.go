package vfs_test

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/verdict-project/verdict/internal/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCreateLeavesAFilesOtherNameAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, []byte("kept"), 0o600))
	must(t, os.Link(path, path+".link"))
	file, err := vfs.Default.Create(path)
	must(t, err)
	_, err = file.Write([]byte("new"))
	must(t, errors.Join(err, file.Preallocate(0, 1<<20), file.SyncData(), file.Close()))
	for name, want := range map[string]string{path: "new", path + ".link": "kept"} {
		if got, err := os.ReadFile(name); string(got) != want {
			t.Errorf("%s holds %q, want %q: %v", name, got, want, err)
		}
	}
}

// Callers tell a lock that is held from a file that cannot be made, by whether the error names a path.
func isHeld(err error) bool { return err != nil && !errors.As(err, new(*fs.PathError)) }

func TestALockKeepsOutThisProcessAndOthersUntilItIsClosed(t *testing.T) {
	const variable = "VFS_TEST_LOCK"
	if path := os.Getenv(variable); path != "" {
		if _, err := vfs.Default.Lock(path); isHeld(err) {
			os.Exit(3)
		}
		return
	}
	path := filepath.Join(t.TempDir(), "lock")
	keepsOthersOut := func() bool {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), variable+"="+path)
		_ = child.Run()
		return child.ProcessState.ExitCode() == 3
	}
	for range 2 {
		lock, err := vfs.Default.Lock(path)
		must(t, err)
		if _, err := vfs.Default.Lock(path); !isHeld(err) || !keepsOthersOut() {
			t.Fatalf("a lock that is held can be taken again: %v", err)
		}
		if must(t, lock.Close()); keepsOthersOut() {
			t.Fatal("a lock outlasts Close")
		}
	}
}
