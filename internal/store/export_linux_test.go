package store

// TellsCopies reports whether the store's file system has inodes that last.
func (s *Store) TellsCopies() bool {
	facts, _ := s.dir.factsAbout(s.path)
	return facts.Inode != 0
}

// How disks are told apart.
var SerialsOf, OtherDevices = serialsOf, otherDevices
