package store

import (
	"errors"
	"fmt"

	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/failstop"
	"github.com/verdict-project/verdict/internal/store/fallback"
	"github.com/verdict-project/verdict/internal/store/wal"
)

// save is for the Close of a displaced store.
func (s *Store) save() {
	s.dir.Log.Warn("saving what the store holds, which needs room on its disk; do not kill the node", "dir", s.dir.Path)
	var err error
	if s.place.dir.AwaitRest(); s.fuse.Err() == nil && !s.place.dir.IsDeleted() {
		err = s.rescue()
	}
	if s.place.dir.IsDeleted() || s.fuse.Err() != nil && s.hasLostALog() {
		err = s.rebuild()
	}
	if err != nil {
		s.dir.Log.Error("cannot save what the store holds", "dir", s.dir.Path, "cause", err)
	}
}

// rescue makes the database of a displaced store whole again, in the directory that it opened: see place.go. All that
// the logs and the manifest held is in memory, and a deleted table can be read for as long as it is open.
// It is for Close, when there are no commits. If it fails, the next start finds the files damaged or behind.
func (s *Store) rescue() error {
	if !s.place.dir.HasMoved() {
		fallback.AwaitRoom(s.place.dir, datadir.OpenReserveBytes, 0, s.dir.Log)
		s.fuse.WaitForRoom(nil)
	}
	if s.hasForeignFiles() {
		return s.rescueAside()
	}
	if err := s.copyDeletedTables(s.path); err != nil {
		return err
	}
	// The checkpoint comes first, or a crash would leave logs that look whole and lack commits.
	s.marked = storedMarkers{} // so that their second copy is written too
	if err := s.checkpointNow(); err != nil || s.place.dir.HasMoved() {
		return err // an identity is made of what the kernel says of the paths, so a store that has moved keeps its own
	}
	s.identity.Close()
	if err := s.log.Close(); err != nil {
		return err
	}
	return s.renewIdentity()
}

// renewIdentity has the next start take the files, as they are now, for the original.
func (s *Store) renewIdentity() error {
	next := s.position.Flushes + 1
	if err := s.identity.Renew(next); err != nil {
		return err
	}
	s.noteOwnLineage()
	if err := s.beginLog(func(*draft) {}); err != nil {
		return err
	}
	return s.identity.Recorded(next)
}

// rescueAside leaves the directory to the store whose files were put there. It keeps its own beside it, for a salvage.
func (s *Store) rescueAside() error {
	found, err := s.dir.Survey()
	if err != nil || s.place.dir.HasMoved() {
		return err
	}
	aside := s.dir.Damaged(found.LastDamaged + 1)
	if err := failstop.MakeDir(s.dir.FS, aside); err != nil {
		return err
	}
	err = failstop.Note(s.dir.FS, aside, fmt.Sprintf(datadir.LineageNote, s.position.Lineage))
	for i, log := range s.place.logs {
		err = errors.Join(err, s.fuse.ReplaceFile(aside, wal.Names[i], log))
	}
	return errors.Join(err, s.copyDeletedTables(aside))
}

func (s *Store) copyDeletedTables(to string) error {
	return fallback.CopyHeld(s.place.dir, s.missingTables(), s.fuse, to, s.dir.Log)
}
