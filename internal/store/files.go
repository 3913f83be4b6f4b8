package store

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FORMERLY package files is what lies between Pebble and the real file system. Each layer is a
// [vfs.FS] that wraps the next, and knows nothing of what Pebble's files hold:
//
//	Fuse            stops all writing at the first failure
//	ZeroedLogs      makes the sync of a log cheap
//	PacedTables     keeps compactions from hogging a core
//	Kept            deletes nothing until the database is known to be whole
//
// It also has what Open needs to make a copied database durable: [Identify] and [Holders].

// errNoRoom marks an error that more room on the disk would cure.
var errNoRoom = errors.New("the disk is full")

// ExplainFull adds ErrFull to an error that calls for it.
func ExplainFull(err error) error {
	if outOfRoom(err) && !errors.Is(err, errNoRoom) {
		return fmt.Errorf("%w: %w", errNoRoom, err)
	}
	return err
}

func outOfRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsLog reports whether a file is a write-ahead log.
func IsLog(name string) bool { return strings.HasSuffix(name, ".log") }

// IsTable reports whether a file is one of Pebble's tables.
func IsTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// MakeDir creates path and its missing parents so that they survive a power loss.
func MakeDir(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := MakeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// SyncDir makes a directory's entries durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
