package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/verdict-project/verdict/internal/store/datadir"
	"github.com/verdict-project/verdict/internal/store/fallback"
)

// Nothing can be written into a deleted directory, nor through a blown fuse. But the manifest, the logs and the tables are
// still open, and are as a crash would have left them. So they are copied to a new directory, and replayed there.
//
// Why no stale copy votes. The copy is made among the damaged files, which only a recovery reads. It gets an identity and the
// live name only if it has the last commit that the counters name, and no other database has that name. The counters stay
// locked meanwhile, and the next start judges the copy by them, as it would have judged the original.

// rebuild is for the Close of a store whose files were deleted, if rescue cannot write them again.
func (s *Store) rebuild() error {
	data := *s.dir.Dir
	data.FS = s.place.dir.Unwrap()
	_ = s.lock.Close() // its file may have been deleted
	s.lock = io.NopCloser(nil)
	if s.log != nil {
		_ = s.log.Close() // which writes nothing, and lets the copy free that room
	}
	fallback.AwaitRoom(s.place.dir, datadir.LogReserveBytes, 0, s.dir.Log)
	to, lock, err := fallback.Claim(&data, s.dir.opts.StateDirs, s.place.dir)
	if err != nil {
		return err
	}
	s.lock = lock
	found, err := to.Survey()
	if err != nil {
		return err
	}
	saved := newStore(&Directory{to, s.dir.opts}, to.Damaged(found.LastDamaged+1))
	err = fallback.Copy(s.place.dir, s.place.logs[:], fmt.Sprintf(datadir.LineageNote, s.position.Lineage), saved.fuse, saved.path, s.dir.Log)
	if err == nil && to == &data && s.pathHasAnotherStore() {
		err = errors.New("another store has been put in its place")
	}
	if err == nil {
		fallback.AwaitRoom(s.place.dir, datadir.OpenReserveBytes, 0, s.dir.Log)
		err = saved.succeed(s)
	}
	if err = cmp.Or(err, saved.Close()); err == nil && found.Live {
		err = to.SetAside(errors.New("a saved store replaces them"))
	}
	if err == nil {
		err = to.Rename(saved.path, to.Live())
	}
	if err != nil {
		return fmt.Errorf("%w; what could be saved is in %s, for 'verdict recover' if the node cannot catch up", err, saved.path)
	}
	s.dir.Log.Warn("saved the deleted store; to empty a node, stop it first", "to", to.Live())
	if waits := fallback.CheckNoneWaits(&data, s.dir.opts.StateDirs); waits != nil {
		s.dir.Log.Error(waits.Error())
	}
	return nil
}

func (s *Store) pathHasAnotherStore() bool {
	names, _ := s.place.dir.Unwrap().List(s.path) // there may be no such directory
	return s.hasForeignFiles() || len(names) > 0 && s.place.dir.HasMoved()
}

// succeed replays a copy of a store's files, and makes it the original unless it lacks a commit.
func (s *Store) succeed(original *Store) error {
	if err := s.use(s.load); err != nil {
		return err
	}
	if last := original.counters.Last(); s.position.Lineage != last.Lineage || s.position.Flushes < last.Flushes {
		return fmt.Errorf("its files end at flush %d of %d", s.position.Flushes, last.Flushes)
	}
	defer s.identity.MarkStopped()
	return s.renewIdentity()
}
