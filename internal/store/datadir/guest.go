package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/vfs"
)

// Admit prepares the data directory at path for a file that the node writes before its store opens, if that lies within
// it. The directory would otherwise be missing, or be refused for holding that file. One that holds others' files stays refused.
func Admit(path, file string) error {
	locate := resolve
	if _, err := os.Stat(file); err == nil {
		locate = absolute // so a restart with the file elsewhere does not wait here for a data disk that hangs
	}
	below, err := filepath.Rel(locate(path), locate(file))
	if err != nil || !filepath.IsLocal(below) {
		return nil
	}
	entry, _, _ := strings.Cut(below, string(filepath.Separator))
	if err := failstop.MakeDir(vfs.Default, path); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	names, err := vfs.Default.List(path)
	if err != nil {
		return err
	}
	isOthers := func(name string) bool { return isForeign(name) && !strings.HasPrefix(name, entry) } // rotation adds to a name
	if !slices.Contains(names, LockName) {
		if slices.ContainsFunc(names, isOthers) {
			return nil
		}
		lock, err := os.OpenFile(filepath.Join(path, LockName), os.O_WRONLY|os.O_CREATE, 0o666)
		if err != nil {
			return err
		}
		if err := errors.Join(lock.Close(), vfs.SyncDir(vfs.Default, path)); err != nil {
			return err
		}
	}
	return failstop.MakeDir(vfs.Default, filepath.Dir(file))
}

func absolute(path string) string {
	path, _ = filepath.Abs(path) // without a working directory, nothing relative can be opened either
	return path
}

// resolve makes a path absolute, and follows the links in the part of it that exists.
func resolve(path string) string {
	path = absolute(path)
	if real, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return real
	}
	return filepath.Join(resolve(filepath.Dir(path)), filepath.Base(path))
}

// isForeign reports whether a name that is not Verdict's shows the directory to be in other use.
func isForeign(name string) bool { return name != "lost+found" && !strings.HasPrefix(name, ".") }
