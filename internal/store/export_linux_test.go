package store

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// TellsCopies reports whether the store's file system has inodes that last.
func (s *Store) TellsCopies() bool {
	facts, _ := s.dir.factsAbout(s.path)
	return facts.Inode != 0
}

// How disks are told apart.
var SerialsOf, OtherDevices = serialsOf, otherDevices

// CloseAsIfKilled leaves the seal as it is while the store runs.
func (s *Store) CloseAsIfKilled() error {
	s.sealNumber = 0
	return s.Close()
}

// CloseUnsealed leaves no seal and no record of one, as release 0.1.0 does.
func (s *Store) CloseUnsealed() error {
	s.writing.Lock()
	s.unrecorded = nil
	err := s.write(func(st *stager) { _ = st.batch.Delete(metaKey(sealKey), nil) })
	s.writing.Unlock()
	return errors.Join(err, s.dir.fs.Remove(s.sealPath(s.sealNumber)), s.dir.fs.Remove(s.progress.path), s.CloseAsIfKilled())
}

// TellsBirths reports whether the kernel says when a file was made.
func TellsBirths(path string) bool {
	born, _ := originOf(path)
	return born != 0
}

// OutwaitProgressName has the next commit rename the progress file.
func (s *Store) OutwaitProgressName() { s.progress.named = time.Now().Add(-progressNameLife) }

// TruncatingFreesReserve reports whether a file that is truncated to its own length loses what was reserved beyond it.
func TruncatingFreesReserve(dir string) bool {
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return false
	}
	defer os.Remove(file.Name())
	defer file.Close()
	file.WriteString("text")
	err = errors.Join(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, sealReserve), file.Sync(), file.Truncate(4))
	info, failure := file.Stat()
	return err == nil && failure == nil && !factsOf(file.Name(), info).Reserved
}

// RecallAncestry returns what puts back, in a later lineage, the keys that release 0.1.0 leaves as they are.
func (s *Store) RecallAncestry() func(later *Store) error {
	ancestry, marked := s.ancestry.append(nil), walOrder.AppendUint64(nil, s.position.lineage)
	accounted, partings, own := s.accounted.append(nil), s.partings.append(nil), s.position.stamp.append(nil)
	return func(later *Store) error {
		later.writing.Lock()
		defer later.writing.Unlock()
		return later.write(func(st *stager) {
			set(st.batch, ancestryKey, ancestry)
			set(st.batch, accountedKey, accounted)
			set(st.batch, markedKey, marked)
			set(st.batch, partingsKey, partings)
			set(st.batch, ownCommitKey, own)
		})
	}
}
