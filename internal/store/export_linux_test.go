package store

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
