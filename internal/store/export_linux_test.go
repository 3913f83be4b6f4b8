package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/verdict-project/verdict/internal/store/evidence"
	"github.com/verdict-project/verdict/internal/store/wal"
)

// TellsCopies reports whether the store's file system has inodes that last.
func (s *Store) TellsCopies() bool {
	return len(s.identityFiles()) > 0
}

func (s *Store) identityFiles() []string {
	paths, _ := filepath.Glob(s.path + "/SEAL-*")
	return paths
}

// CloseAsIfKilled leaves the identity file as it is while the store runs.
func (s *Store) CloseAsIfKilled() error {
	s.identity.Close()
	s.identity = evidence.NewIdentity(s.dir.FS, s.fuse, s.path, wal.Names, currentBoot(), s.dir.Log) // which knows of no file to rename
	return s.Close()
}

// TellsBirths reports whether the kernel says when a file was made.
func TellsBirths(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) == nil && stat.Mask&unix.STATX_BTIME != 0 && stat.Btime.Sec != 0
}

// OutwaitProgressName renames the progress file, as the last commit would have if it had come a minute later.
func (s *Store) OutwaitProgressName() {
	s.identity.NoteProgress(s.position.Flushes, time.Now().Add(time.Minute))
}

// TruncatingFreesReserve reports whether a file that is truncated to its own length loses what was reserved beyond it.
func TruncatingFreesReserve(dir string) bool {
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return false
	}
	defer os.Remove(file.Name())
	defer file.Close()
	const reserve = 128 << 10
	_, err = file.WriteString("text")
	err = errors.Join(err, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, reserve), file.Sync(), file.Truncate(4))
	info, failure := file.Stat()
	return err == nil && failure == nil && info.Sys().(*syscall.Stat_t).Blocks*512 < reserve
}

// Flushes returns the number of the last commit.
func (s *Store) Flushes() uint64 {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.position.Flushes
}

// AcceptChanges does now what the store does once a second.
func (s *Store) AcceptChanges() { s.acceptChanges(s.write) }

// BeforeProgressIsNoted calls f as if in the midst of a commit.
func (s *Store) BeforeProgressIsNoted(f func()) {
	s.writing.Lock()
	defer s.writing.Unlock()
	f()
	s.identity.NoteProgress(s.position.Flushes, time.Now())
}

// Crash drops every later write.
func (s *Store) Crash() { s.fuse.Blow(errors.New("a crash")) }

// CloseWithoutAWrite leaves all the files as they are.
func (s *Store) CloseWithoutAWrite() error {
	s.Crash()
	return s.Close()
}

// KeepsTruncationMarks reports whether a directory is on ext4 or XFS.
func KeepsTruncationMarks(dir string) bool {
	var system unix.Statfs_t
	return unix.Statfs(dir, &system) == nil && (system.Type == unix.EXT4_SUPER_MAGIC || system.Type == unix.XFS_SUPER_MAGIC)
}
