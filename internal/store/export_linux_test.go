package store

import "errors"

// TellsCopies reports whether the store's file system has inodes that last.
func (s *Store) TellsCopies() bool {
	facts, _ := s.dir.factsAbout(s.path)
	return facts.Inode != 0
}

// How disks are told apart.
var SerialsOf, OtherDevices = serialsOf, otherDevices

// TellsSubvolumes reports whether the kernel says which subvolume a file is in.
func TellsSubvolumes(path string) bool {
	_, subvolume := originOf(path)
	return subvolume != 0
}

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
	return errors.Join(err, s.dir.fs.Remove(s.sealPath(s.sealNumber)), s.CloseAsIfKilled())
}

// TellsBirths reports whether the kernel says when a file was made.
func TellsBirths(path string) bool {
	born, _ := originOf(path)
	return born != 0
}
