package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// SyncDir makes a directory's entries durable.
func SyncDir(disk FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// RenameDurably gives a file of this machine, which has been synced, its final name, and syncs that too.
func RenameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(machine{}, filepath.Dir(to))
}

// Publish writes a file of this machine so that readers, and a start after a loss of power, find all of it or none. The last step is
// name: os.Rename to replace a file, or os.Link to fail if there is one.
func Publish(path string, content []byte, mode fs.FileMode, name func(from, to string) error) error {
	draft, err := os.CreateTemp(filepath.Dir(path), ".new-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(draft.Name()) }() // a draft that is left does no harm
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Chmod(mode), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := name(draft.Name(), path); err != nil {
		return err
	}
	return SyncDir(machine{}, filepath.Dir(path))
}
