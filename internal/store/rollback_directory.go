package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// prepareDir returns the directory for the rollback counter, once it exists and can be trusted.
func prepareDir(opts RollbackOptions, dataDir string) (string, error) {
	if opts.Sync && opts.Dir == "" {
		return "", errors.New("a synced rollback counter needs a directory: name one, best on another device than the data")
	}
	dir := cmp.Or(opts.Dir, defaultCounterDir())
	if err := checkApart(dataDir, dir); err != nil {
		return "", err
	}
	if err := MakeDir(vfs.Default, dir); err != nil {
		return "", counterError(err)
	}
	if opts.Dir == "" {
		return dir, checkPrivate(dir)
	}
	return dir, nil
}

// sharedMemory is a variable so that tests can stand in for other users.
var sharedMemory = "/dev/shm"

func defaultCounterDir() string {
	base := sharedMemory
	if _, err := os.Stat(base); err != nil {
		base = os.TempDir()
	}
	return filepath.Join(base, fmt.Sprintf("verdict-%d", os.Getuid()))
}

// checkPrivate is for the default directory, which any user of the machine could
// have made first. Whoever can replace a rollback counter can make an old disk pass for current.
func checkPrivate(dir string) error {
	info, err := os.Lstat(dir)
	if err != nil {
		return counterError(err)
	}
	if owner := ownerOf(info); !info.IsDir() || owner != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("%s (%v, of user %d) is not a directory that only this user can write, so a rollback counter in it proves nothing: remove it, or name another rollback counter directory", dir, info.Mode(), owner)
	}
	return nil
}

// checkApart fails if the way to the rollback counter leads through the data directory, under whatever name.
func checkApart(dataDir, counterDir string) error {
	data, _ := os.Stat(dataDir)
	for _, dir := range LockHolders([]string{filepath.Join(counterDir, "counter")}) {
		if info, _ := os.Stat(dir); dir == dataDir || os.SameFile(info, data) {
			return fmt.Errorf("the rollback counter directory %s is inside the data directory, and would be restored with it: choose one outside", counterDir)
		}
	}
	return nil
}
