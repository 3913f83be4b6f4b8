package access

import (
	"errors"
	"os"
	"path/filepath"
)

// FORMERLY package durable puts files in place so that a loss of power does not take them back.

// RenameDurably gives a file that has been synced its final name, and syncs that too.
func RenameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
